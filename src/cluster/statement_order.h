#pragma once

#include <optional>
#include <span>
#include <string>

#include "model/schema_change.h"
#include "runtime/clock.h"

// Recognizes a DROP or TRUNCATE that the network has delayed until its client repeated it and wrote
// data: the object that it would discard was created by a later statement. The timestamps of one
// client are ordered whatever its clock error is.
namespace widecore::cluster {

// What the coordinator knows about the time at which a client sent a schema statement.
struct StatementOrigin {
  std::optional<int64_t> client_timestamp{};  // Unix microseconds.
  // The statement had reached this node by then. The default means that it arrives now.
  MonotonicTime arrival_time = kNoDeadline;
};

// The log entry that created an object, or last emptied it.
struct Creation {
  uint64_t epoch = 0;  // If the entry is unknown, a lower bound.
  // If the entry is unknown, the time at which a node learned of the object.
  std::optional<int64_t> client_timestamp{};
  WIDECORE_FIELDS(epoch, client_timestamp)

  // Whether `client_timestamp` may be the time at which this process applied an entry. If so,
  // `recorded_timestamp` is its value without those estimates. Neither is serialized, because an
  // estimate of an earlier process precedes each statement that arrives without a delay.
  bool is_estimate = false;
  std::optional<int64_t> recorded_timestamp{};

  std::optional<int64_t> get_recorded_timestamp() const {
    return is_estimate ? recorded_timestamp : client_timestamp;
  }
};

// Has an entry for each existing keyspace, table and added column. It has only estimates for what
// an earlier version has applied. Only proposers read it, so it may differ between nodes.
class CreationIndex {
 public:
  // Call for each applied `change`, with the schema from before it.
  void record_change(const Schema& old_schema, const SchemaChange& change, Creation creation);

  // Adds what `older`, the index of `old_schema`, knows about the objects that `schema` has, and
  // estimates the other creations that this index lacks.
  void add_missing_entries(const CreationIndex& older, const Schema& old_schema,
                           const Schema& schema);
  // Dates each keyspace and table of `schema` whose creation is unknown at the current time.
  void estimate_missing_entries(const Schema& schema);

  // Whether a statement that its client sent no earlier than `change` has created an object that
  // `change` discards or its keyspace, or has preceded that creation. `recent_changes` are the
  // known entries for the target of `change`. They include a repetition whose object another client
  // has created again.
  bool is_superseded(const SchemaChange& change, int64_t client_timestamp,
                     MonotonicTime arrival_time, std::span<const Creation> recent_changes) const;
  // Returns the epoch of the last CREATE or TRUNCATE of `table`, or 0 if that is unknown.
  uint64_t get_contents_epoch(const QualifiedName& table) const;

  WIDECORE_FIELDS(keyspaces_)

 private:
  struct TableEntry {
    Creation table;
    Creation contents;  // The last CREATE or TRUNCATE.
    NameMap<Creation> added_columns{};
    WIDECORE_FIELDS(table, contents, added_columns)
  };
  struct KeyspaceEntry {
    Creation keyspace;
    NameMap<TableEntry> tables{};
    WIDECORE_FIELDS(keyspace, tables)
  };

  const TableEntry* find_table(const QualifiedName& name) const;
  // Whether a statement with `client_timestamp` created the keyspace or the table of `change`, or
  // added a column to that table.
  bool is_created_at(const SchemaChange& change, int64_t client_timestamp) const;

  NameMap<KeyspaceEntry> keyspaces_;
};

}  // namespace widecore::cluster
