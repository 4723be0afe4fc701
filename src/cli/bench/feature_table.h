#pragma once

#include <array>

#include "cli/bench/answer_checker.h"
#include "client/session.h"

namespace widecore::cli::bench {

// The table of `dataset`, with its keyspace. Each variant of the dataset has a table of its own.
std::string format_table_name(const BenchOptions& options, const Dataset& dataset);

// One thread's access to the benchmark's table.
class FeatureTable {
 public:
  // Creates the keyspace and table if they are missing. With `options.reloads` it drops the table
  // first.
  static Task<Result<>> create_schema(const BenchOptions& options, const Dataset& dataset);
  static Task<Result<std::unique_ptr<FeatureTable>>> open(const BenchOptions& options,
                                                          const Dataset& dataset,
                                                          const WriteTracker& tracker);
  FeatureTable(const BenchOptions& options, const Dataset& dataset, const WriteTracker& tracker,
               std::unique_ptr<client::Session> session);

  client::Session& get_session() { return *session_; }
  Task<Result<client::ResultSet>> read_rows(ReadRequest request) {
    return send_read(request, request_options_);
  }
  // An unmeasured read, with retries and the long timeout of the load.
  Task<Result<client::ResultSet>> read_rows_for_setup(ReadRequest request);
  // Inserts the version, or deletes the feature if WriteTracker::is_deletion() says so.
  Task<Result<client::ResultSet>> write_row(UserId user, uint32_t feature, WriteVersion version);
  // Writes one loaded version of all features of `user` that have it.
  Task<Result<>> load_version(UserId user, uint32_t version);

  // A row outside the users' ids records how many users are completely loaded.
  Task<Result<uint32_t>> read_loaded_user_count();
  Task<Result<>> write_loaded_user_count(uint32_t user_count);

 private:
  Task<Result<client::ResultSet>> send_read(ReadRequest request, client::RequestOptions options);
  // `buffer` receives the bytes of the value columns.
  protocol::ValueList bind_insert(const UserKey& key, UserId user, uint32_t feature, EventTime time,
                                  ByteBuffer& buffer) const;
  client::RequestOptions order_write(client::RequestOptions options, int64_t sequence) const;

  const Dataset& dataset_;
  const WriteTracker& tracker_;
  const std::unique_ptr<client::Session> session_;
  const client::RequestOptions request_options_;
  const client::RequestOptions load_options_;
  client::PreparedStatement insert_;
  client::PreparedStatement expiring_insert_;
  client::PreparedStatement aged_insert_;
  client::PreparedStatement delete_;
  std::array<client::PreparedStatement, kReadKindCount> selects_;
};

}  // namespace widecore::cli::bench
