#pragma once

#include <deque>
#include <map>
#include <vector>

#include "protocol/request.h"
#include "protocol/result_message.h"
#include "simulation/framework/coverage.h"
#include "simulation/framework/direct_request.h"
#include "simulation/framework/insert_history.h"
#include "simulation/framework/simulated_cluster.h"

namespace widecore::simulation {

// Besides its key (partition_key, id) and `padding`, it has the columns value0, value1 and so on.
struct InsertTable {
  std::string keyspace;
  std::string name;
  std::vector<std::string_view> column_types = {"bigint"};  // Or "double".
  // False if a schema change has left it unknown whether the table exists, or with which columns.
  bool is_defined = false;

  std::string format_name() const { return keyspace + "." + name; }
  std::string format_creation() const;
};

// Inserts rows with single statements and batches, reads them through chosen nodes, and checks the
// replies against an InsertHistory. Prepared statements keep their metadata as drivers do.
// Ownership: core 0 of the client machine, except for the start_ and get_ functions.
class InsertWorkload {
 public:
  // Its schema never changes.
  static constexpr size_t kStableTable = 0;

  InsertWorkload(SimulatedCluster& cluster, const Settings& settings, ClientEventCounts& events);

  Task<bool> create_stable_table();
  size_t add_table(InsertTable table);
  InsertTable& get_table(size_t table) { return tables_[table]; }
  InsertHistory& get_history() { return history_; }
  Task<DirectReply> execute_schema_statement(size_t node, std::string text);

  // Runs `task` on the client machine, and counts it as pending.
  void start_task(std::function<Task<>()> task);
  // Writes and reads of `table`. Batches also write to other tables.
  void start_requests(size_t node, size_t table, int request_count);
  // A write at ONE, which the final scan must return. The schema of `table` must be unchanged since
  // an acknowledged statement that needs all replicas.
  void start_write_at_one(size_t node, size_t table);
  // Logged batches that start within `window`, each on a random node.
  void start_logged_batches(int batch_count, Duration window);
  // Writes that together exceed the commit log's queue, and batches with one oversized part.
  void start_large_writes(size_t node);
  // So many writes that a core with a slow disk sheds some.
  void start_write_flood(size_t node);
  // Makes a partition hot, and then floods it with writes, also with batches.
  void start_hot_partition_writes(size_t node);

  // Writes a row and reads it, at QUORUM. Errors: those of the requests.
  Task<Result<>> write_and_read_row(size_t node);
  // Scans all tables at ALL. Errors: those of the requests, and of check_completion().
  Task<Result<>> check_all_tables();

  size_t draw_node() const;
  size_t get_pending_count() const { return pending_count_; }
  // The first violated promise.
  const Result<>& get_verdict() const { return verdict_; }

 private:
  enum class WriteKind : uint8_t { statement, unlogged_batch, logged_batch };
  struct WriteRequest {
    WriteKind kind = WriteKind::statement;
    std::vector<InsertedRow> rows;
    std::vector<size_t> padding_sizes = {};  // Of the first rows.
    bool is_prepared = false;
    ConsistencyLevel consistency = ConsistencyLevel::quorum;
  };
  struct ReadRequest {
    RowRead read;
    bool selects_all_columns = false;
    bool is_prepared = false;
    ConsistencyLevel consistency = ConsistencyLevel::quorum;
    int32_t page_size = 5000;
    Duration timeout{};
  };

  InsertedRow draw_row(size_t table);
  WriteRequest draw_write(size_t table, WriteKind kind);
  ReadRequest draw_read(size_t table);
  Task<> run_request(size_t node, size_t table);

  std::string format_insert(const InsertedRow& row, std::string_view values) const;
  // Encodes the rows with ids from `first_id` on.
  ByteBuffer encode_write(const WriteRequest& request, RowId first_id) const;
  // Sends `requests` on one connection. Returns the first error.
  Task<Result<>> run_writes(size_t node, std::vector<WriteRequest> requests);
  Task<Result<>> run_write(size_t node, WriteRequest request);
  void record_write_reply(size_t write, const WriteRequest& request, const DirectReply& reply);

  std::string format_select(const ReadRequest& request) const;
  Task<Result<RowRead>> run_read(size_t node, ReadRequest request);
  Task<Result<>> prepare_statement(size_t node, std::string text);

  void record_failure(const Error& error, bool may_be_invalid);
  void record_verdict(const Result<>& verdict);

  SimulatedCluster& cluster_;
  const Settings& settings_;
  ClientEventCounts& events_;
  InsertHistory history_;
  std::deque<InsertTable> tables_;
  std::map<std::string, protocol::PreparedResult> prepared_statements_;  // By text.
  int32_t next_partition_ = 0;
  std::optional<Duration> last_batch_rejection_time_;
  size_t pending_count_ = 0;
  Result<> verdict_;
};

}  // namespace widecore::simulation
