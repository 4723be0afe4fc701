#pragma once

#include "cql/execution/bound_select.h"
#include "cql/request_listener.h"
#include "cql/session.h"
#include "replication/batched_read.h"

namespace widecore::cql {

// Reads the first page of one partition. If one read covers the page, it needs no PageReader.
class SinglePartitionSelect final : private replication::BatchedRead {
 public:
  SinglePartitionSelect(BoundSelect& select, Response& response)
      : select_(select), response_(response) {}

  static bool can_execute(const BoundSelect& select) {
    return select.is_single_partition() && !select.is_system_table() && select.legacy_keys.empty();
  }
  // Call one of these two, which are those of SelectExecution. Both require can_execute().
  Task<Result<>> read_page();
  std::optional<Task<Result<>>> start_page(RequestListener& listener);

 private:
  void prepare_read();
  void handle_result(ReadResult& result) override;
  void continue_read(Task<Result<ReadResult>> remainder) override;
  Task<Result<>> await_read(Task<Result<ReadResult>> read);
  // Returns the status of the page, or nothing if it needs continue_page().
  std::optional<Result<>> try_finish_page(const ReadResult& result);
  Task<Result<>> continue_page(ReadResult result);
  // Whether `result` cannot be added to the page as it is.
  bool is_incomplete(const ReadResult& result) const;

  BoundSelect& select_;
  Response& response_;
  RequestListener* listener_ = nullptr;
  // It exists only once there are rows, which keeps a waiting read small.
  std::unique_ptr<PageBuilder> page_;
};

}  // namespace widecore::cql
