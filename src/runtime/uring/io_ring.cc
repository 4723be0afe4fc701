#include "runtime/uring/io_ring.h"

#include <cstring>
#include <system_error>

#include "base/assert.h"
#include "runtime/uring/worker_thread.h"

namespace widecore {
namespace {

// Most receives fill only the start of a buffer. At a stride of a power of two, those lines would
// all compete for a few sets of the CPU caches.
constexpr size_t kReceiveBufferStride = IoRing::kReceiveBufferBytes + 320;

void check_enter_result(int result) {
  WIDECORE_ASSERT(
      result >= 0 || result == -EINTR || result == -ETIME || result == -EAGAIN || result == -EBUSY,
      "io_uring_enter: errno={}", -result);
}

std::unexpected<Error> make_setup_error(std::string_view step, int result) {
  return make_error(
      ErrorCode::io_error,
      "{}: {}; widecore needs Linux 6.1 or later, io_uring allowed by seccomp and "
      "kernel.io_uring_disabled, and 64 KiB of `ulimit -l` per core; Docker's default "
      "seccomp profile blocks io_uring, so pass one that allows io_uring_setup, "
      "io_uring_enter and io_uring_register with --security-opt seccomp=FILE",
      step, std::generic_category().message(-result));
}

}  // namespace

IoRing::~IoRing() {
  if (!is_initialized_) return;
  // The kernel tears a ring down asynchronously, and must not write to the buffers meanwhile.
  io_uring_unregister_buf_ring(&ring_, kReceiveBufferGroup);
  io_uring_queue_exit(&ring_);
}

Result<> IoRing::initialize(std::span<const int> worker_cpus) {
  io_uring_params parameters{};
  parameters.cq_entries = kCompletionEntries;
  parameters.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                     IORING_SETUP_TASKRUN_FLAG | IORING_SETUP_SUBMIT_ALL | IORING_SETUP_CQSIZE;
  if (const int result = io_uring_queue_init_params(kSubmissionEntries, &ring_, &parameters)) {
    return make_setup_error("io_uring_setup", result);
  }
  is_initialized_ = true;
  // Both only affect speed.
  io_uring_register_ring_fd(&ring_);
  const cpu_set_t cpu_set = make_cpu_set(worker_cpus);
  io_uring_register_iowq_aff(&ring_, sizeof(cpu_set), &cpu_set);

  const size_t page_bytes = sysconf(_SC_PAGESIZE);
  buffer_descriptors_ =
      AlignedBuffer(align_up(kReceiveBufferCount * sizeof(io_uring_buf), page_bytes), page_bytes);
  std::memset(buffer_descriptors_.data(), 0, buffer_descriptors_.size());
  receive_buffers_ =
      AlignedBuffer(align_up(kReceiveBufferCount * kReceiveBufferStride, page_bytes));
  io_uring_buf_reg registration{
      .ring_addr = reinterpret_cast<uintptr_t>(buffer_descriptors_.data()),
      .ring_entries = kReceiveBufferCount,
      .bgid = kReceiveBufferGroup};
  if (const int result = io_uring_register_buf_ring(&ring_, &registration, 0)) {
    return make_setup_error("registering receive buffers", result);
  }
  for (uint16_t index = 0; index < kReceiveBufferCount; ++index) provide_receive_buffer(index);
  return {};
}

char* IoRing::provide_receive_buffer(uint16_t index) {
  // liburing's io_uring_buf_ring_add() indexes a flexible array whose offset is wrong in C++ with
  // some kernel headers. The tail overlays the reserved field of the first descriptor.
  auto* const descriptors = reinterpret_cast<io_uring_buf*>(buffer_descriptors_.data());
  const uint16_t tail = descriptors[0].resv;
  char* const buffer = receive_buffers_.data() + index * kReceiveBufferStride;
  io_uring_buf& descriptor = descriptors[tail % kReceiveBufferCount];
  descriptor.addr = reinterpret_cast<uintptr_t>(buffer);
  descriptor.len = kReceiveBufferBytes;
  descriptor.bid = index;
  std::atomic_ref(descriptors[0].resv).store(tail + 1, std::memory_order_release);
  return buffer;
}

Bytes IoRing::take_receive_buffer(uint32_t completion_flags, size_t size) {
  // With DEFER_TASKRUN the kernel fills buffers only while this thread is in io_uring_enter.
  return {provide_receive_buffer(completion_flags >> IORING_CQE_BUFFER_SHIFT), size};
}

io_uring_sqe* IoRing::allocate_entry() {
  while (true) {
    if (io_uring_sqe* const entry = io_uring_get_sqe(&ring_)) return entry;
    enter_kernel();
  }
}

void IoRing::cancel_request(CompletionHandler& handler) {
  queue_request(nullptr, [&](io_uring_sqe* entry) { io_uring_prep_cancel(entry, &handler, 0); });
}

void IoRing::enter_kernel() {
  ++system_call_count_;
  check_enter_result(io_uring_submit_and_get_events(&ring_));
}

void IoRing::submit_requests() {
  if (io_uring_sq_ready(&ring_) > 0) enter_kernel();
}

size_t IoRing::handle_completions() {
  const bool has_deferred_work = needs_kernel_entry();
  if (has_deferred_work) enter_kernel();
  const unsigned count = io_uring_cq_ready(&ring_);
  has_stale_work_flag_ = has_deferred_work && count == 0 && needs_kernel_entry();
  const unsigned head = *ring_.cq.khead;
  for (unsigned index = 0; index < count; ++index) {
    const io_uring_cqe& entry = ring_.cq.cqes[(head + index) & ring_.cq.ring_mask];
    if (auto* const handler = static_cast<CompletionHandler*>(io_uring_cqe_get_data(&entry))) {
      handler->handle_completion(entry.res, entry.flags);
    }
  }
  io_uring_cq_advance(&ring_, count);
  return count;
}

void IoRing::wait_for_completion(Duration timeout) {
  __kernel_timespec time{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  io_uring_cqe* entry = nullptr;
  ++system_call_count_;
  check_enter_result(io_uring_submit_and_wait_timeout(&ring_, &entry, 1, &time, nullptr));
}

}  // namespace widecore
