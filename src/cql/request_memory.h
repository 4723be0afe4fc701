#pragma once

#include <algorithm>
#include <cstddef>

#include "base/bytes.h"
#include "base/result.h"

namespace widecore::cql {

// The memory that admission has reserved for one execution of a request, from an estimate. An
// execution reports a larger need before it suspends with that memory, and before it has any
// effect. See docs/internals/overload.md.
// Ownership: the core that has admitted the request.
class RequestMemory {
 public:
  // A result exists as disk blocks or a replica's message, as rows, as a response and as output.
  static constexpr size_t kResultCopyCount = 4;

  // The permit of a request.
  class Source {
   public:
    // Returns false, without waiting, unless the permit covers `bytes` afterwards.
    virtual bool try_grow_permit(size_t bytes) = 0;
    // Whether the request has the class of lookups, and could return to the queue.
    virtual bool can_leave_ordinary_class() const = 0;

   protected:
    ~Source() = default;
  };

  // Every reservation succeeds.
  RequestMemory() = default;
  RequestMemory(Source& source, size_t permit_bytes)
      : source_(&source), covered_bytes_(kMaxUnderestimate * permit_bytes + kToleranceBytes) {}

  // `argument_bytes` is the size of all keys, ranges and mutations that the request has computed,
  // and `result_bytes` that of a partition that it has read.
  // Errors: overloaded: the execution must end, and can be repeated with get_required_bytes().
  Result<> reserve_for_arguments(size_t argument_bytes) {
    argument_bytes_ = argument_bytes;
    return reserve_bytes(argument_bytes);
  }
  Result<> reserve_for_result(size_t result_bytes) {
    return reserve_bytes(argument_bytes_ + kResultCopyCount * result_bytes);
  }

  // For an execution that would hold its memory during a long wait. If this returns true, the
  // execution must fail without any effect, and is repeated in another class.
  bool try_leave_ordinary_class() {
    if (source_ == nullptr || !source_->can_leave_ordinary_class()) return false;
    required_bytes_ = std::max<size_t>(argument_bytes_, 1);
    return true;
  }

  // 0 unless the execution must be repeated.
  size_t get_required_bytes() const { return required_bytes_; }

 private:
  // Ordinary variations of a result do not reach the Source.
  static constexpr size_t kMaxUnderestimate = 2;
  static constexpr size_t kToleranceBytes = 32_KiB;

  Result<> reserve_bytes(size_t bytes) {
    if (bytes <= covered_bytes_) [[likely]]
      return {};
    if (source_->try_grow_permit(bytes)) {
      covered_bytes_ = kMaxUnderestimate * bytes;
      return {};
    }
    required_bytes_ = bytes;
    return make_error(ErrorCode::overloaded,
                      "the request was not executed: it needs {} bytes, and other requests hold "
                      "the memory of its class",
                      bytes);
  }

  Source* source_ = nullptr;
  size_t covered_bytes_ = SIZE_MAX;
  size_t argument_bytes_ = 0;
  size_t required_bytes_ = 0;
};

}  // namespace widecore::cql
