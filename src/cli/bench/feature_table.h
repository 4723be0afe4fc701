#pragma once

#include <array>

#include "cli/bench/answer_checker.h"
#include "client/session.h"

namespace widecore::cli::bench {

// One thread's access to the benchmark's table.
class FeatureTable {
 public:
  // Creates the keyspace and table if they are missing. With `options.reloads` it drops the table
  // first.
  static Task<Result<>> create_schema(const BenchOptions& options);
  static Task<Result<std::unique_ptr<FeatureTable>>> open(const BenchOptions& options,
                                                          const Dataset& dataset);
  FeatureTable(const BenchOptions& options, const Dataset& dataset,
               std::unique_ptr<client::Session> session);

  const client::Session& get_session() const { return *session_; }
  Task<Result<client::ResultSet>> read_rows(ReadRequest request);
  Task<Result<client::ResultSet>> write_row(UserId user, uint32_t feature, EventTime time);
  // Writes one loaded version of all features of `user` that have it. Returns the row count.
  Task<Result<size_t>> load_version(UserId user, uint32_t version);

  // A row outside the users' ids records how many users are completely loaded.
  // Errors: invalid_argument: the table was loaded with other dataset options.
  Task<Result<uint32_t>> read_loaded_user_count();
  Task<Result<>> write_loaded_user_count(uint32_t user_count);

 private:
  std::string describe_dataset() const;

  const Dataset& dataset_;
  const std::unique_ptr<client::Session> session_;
  const client::RequestOptions request_options_;
  const client::RequestOptions load_options_;
  client::PreparedStatement insert_;
  std::array<client::PreparedStatement, kReadKindCount> selects_;
};

}  // namespace widecore::cli::bench
