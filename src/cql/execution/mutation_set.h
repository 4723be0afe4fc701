#pragma once

#include "cql/execution/alias_writes.h"
#include "cql/execution/execution_services.h"
#include "cql/session.h"
#include "protocol/error.h"
#include "replication/request_trace.h"

namespace widecore::cluster {
class ClusterMetadata;
}

namespace widecore::cql {

// Collects the mutations of one request, and then applies them. The constructor's arguments must
// outlive it.
class MutationSet {
 public:
  // The operation in `response` is the request's kind, and is set to the step that is running.
  MutationSet(ExecutionServices& services, ValueArena& arena, Response& response);

  size_t get_remaining_bytes() const { return remaining_bytes_; }
  // The bytes of `pending` must be in the arena. Errors: invalid_argument (max_write_bytes).
  Result<> add_mutation(const TableMutation& pending);

  // Call with the timestamp of each statement.
  void record_timestamp(Timestamp timestamp) {
    min_timestamp_ = std::min(min_timestamp_, timestamp);
  }
  // INSERT JSON also writes the columns that it does not name.
  void record_json_insert() { has_json_insert_ = true; }
  // Every later increment must find the deletion, so it needs a majority in each datacenter.
  void record_counter_deletion() { has_counter_deletion_ = true; }
  // The two keys are forms of one partition key; see cql/execution/legacy_keys.h. All legacy keys
  // are then written after the others.
  void record_key_forms(Bytes first, Bytes second) {
    key_forms_ = {std::string(first), std::string(second)};
  }

  // If a table changes after a part may have been stored, the mutations are converted to its new
  // definition. A mutation of an alias goes to each table of the alias's definition at its end.
  // Error::outcome covers all parts. With RetryAction::replan, no part was stored, or all tables
  // were dropped, or only the Response::applied_tables were written.
  Task<Result<>> apply_mutations(replication::RequestOptions options);

 private:
  enum class Progress : uint8_t { not_stored, unknown, applied };

  struct AliasState {
    AliasWrites writes;
    // The other mutations of the request. `mutations_` has them and the copies of `writes`.
    AliasWrites::MutationList direct_mutations;
    // The rows that the request has stored in batch logs, with any definition of its aliases.
    BatchLog::Record stored_rows;
  };

  // Adds the copies of the mutations of aliases, for the tables in `converted_metadata_`.
  Task<Result<>> expand_aliases();
  // Merges the items that override the late writes of aliases into their copies.
  // Errors: those of read_overriding_items() and Coordinator::validate_write().
  Task<Result<>> complete_late_writes();
  // Call after a successful write. Errors: those of AliasWrites::confirm_definitions().
  Task<Result<>> confirm_aliases();
  Task<> merge_mutations();
  Task<Result<>> validate_mutations() const;
  // Errors: invalid_argument: a value's timestamp is at or below the floor of its table.
  Task<Result<>> check_timestamp_floors() const;
  // Returns whether the mutations are for the two forms of one partition key, and one of them
  // contains the other. It then comes first.
  bool order_key_forms();
  Task<Result<>> write_logged_batch();
  Task<Result<>> write_all_mutations(replication::RequestOptions options);
  Task<Result<>> write_mutation(const TableMutation& pending, replication::RequestOptions options,
                                replication::RequestTrace& trace);
  Progress record_outcome(const TableMutation& pending, const Result<>& status);
  // Succeeds if the mutations were converted, and should be written again.
  Task<Result<>> recover_from_failure(Error error);
  // Whether the request is known to have started before any later change of `table` took effect.
  bool has_lease(const TableSchema& table) const;
  bool is_table_retired(const TableMutation& pending) const;
  Task<Result<>> convert_mutations();
  // Sets `applied_tables_`, if each table has either all of its mutations or none.
  bool try_list_applied_tables();

  ExecutionServices& services_;
  ValueArena& arena_;
  RequestMemory& memory_;
  replication::RequestTrace& trace_;
  protocol::OperationKind& operation_;
  std::vector<Uuid>& applied_tables_;
  size_t remaining_bytes_ = services_.options.max_write_bytes;
  replication::RequestOptions options_;
  absl::InlinedVector<TableMutation, 1> mutations_;
  std::unique_ptr<AliasState> aliases_;  // Null unless the request writes through an alias.
  // Owns the tables and the replica maps of converted mutations, and of the copies for aliases.
  std::shared_ptr<const cluster::ClusterMetadata> converted_metadata_;
  absl::InlinedVector<Uuid, 1> leased_tables_;
  // Of each of `mutations_`, over all calls of write_all_mutations().
  std::vector<Progress> progress_;
  std::vector<std::string> key_forms_;
  Timestamp min_timestamp_ = std::numeric_limits<Timestamp>::max();
  bool writes_in_order_ = false;
  WriteOutcome outcome_ = WriteOutcome::not_applied;  // Of all parts and attempts.
  bool has_json_insert_ = false;
  bool has_counter_deletion_ = false;
};

}  // namespace widecore::cql
