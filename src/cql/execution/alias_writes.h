#pragma once

#include "cql/execution/execution_services.h"
#include "cql/execution/late_write.h"

namespace widecore::cluster {
class ClusterMetadata;
}

namespace widecore::cql {

// Returns the least level that implies both `requested` and a QUORUM or LOCAL_QUORUM. The reads of
// a batch job or of a late write could miss a write that fewer replicas have.
ConsistencyLevel raise_alias_consistency(ConsistencyLevel requested, const ReplicaMap& replica_map,
                                         const cluster::ClusterMetadata& metadata);

// The mutations that one request writes through aliases. See docs/internals/aliases.md.
class AliasWrites {
 public:
  using MutationList = absl::InlinedVector<TableMutation, 1>;

  // The table of `mutation` is an alias, and must outlive this object.
  void add_mutation(const TableMutation& mutation) { mutations_.push_back(mutation); }
  bool has_one_partition() const;

  // Appends a copy of each mutation to `output`, for each table that its alias writes in
  // `metadata`. The copies point into `metadata` and `arena`. With `writes_all_columns`, as for
  // INSERT JSON, a column that was added since is a conflict. No statement has a timestamp below
  // `min_timestamp`.
  // Errors: conflict: an alias was dropped, or a mutation would have another meaning.
  Task<Result<>> append_copies(const cluster::ClusterMetadata& metadata, bool writes_all_columns,
                               Timestamp min_timestamp, ValueArena& arena, MutationList& output);
  // Call if the request is known to have started before any later change of the table that `alias`
  // reads took effect. A column that is added to that table is then no conflict.
  void record_lease(const TableSchema& alias);
  // The mutations of the last copies that a table may be unable to order against earlier writes.
  std::span<const LateWrite> get_late_writes() const { return late_writes_; }

  // Call when the last copies are stored. Succeeds if no change of their aliases was acknowledged
  // before that. Errors: those of Coordinator::confirm_definition().
  Task<Result<>> confirm_definitions(ExecutionServices& services,
                                     replication::RequestOptions options) const;

 private:
  MutationList mutations_;
  std::vector<LateWrite> late_writes_;
  // For each alias, one written key of the table that it reads.
  absl::InlinedVector<std::pair<PartitionKey, const ReplicaMap*>, 1> confirmation_keys_;
  absl::InlinedVector<Uuid, 1> leased_aliases_;
};

}  // namespace widecore::cql
