#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "model/schema_change.h"
#include "runtime/clock.h"

// Recognizes a DROP or TRUNCATE that the network has delayed until its client repeated it and wrote
// data: the object that it would discard was created by a later statement. The timestamps of one
// client are ordered whatever its clock error is.
namespace widecore::cluster {

// TCP ends a connection long before it has delayed a statement this long.
inline constexpr Duration kMaxStatementDelay = 1h;

// What the coordinator knows about the time at which a client sent a schema statement.
struct StatementOrigin {
  std::optional<int64_t> client_timestamp{};  // Unix microseconds.
  // The statement had reached this node by then. The default means that it arrives now.
  MonotonicTime arrival_time = kNoDeadline;
  // The age of its connection, which the network cannot have delayed it beyond.
  Duration max_delay = Duration::max();
  uint64_t connection_id = 0;  // Random. 0: the statement is a node's own.
  // Of a role statement without `client_timestamp`: the node's time, or a later one, so that it
  // ascends with the role statements of the connection.
  std::optional<int64_t> assigned_timestamp{};
};

// Returns `origin.arrival_time` as a Unix time by this node's clock.
int64_t get_arrival_microseconds(const StatementOrigin& origin);

// The log entry that created an object, or last emptied it.
struct Creation {
  MetadataEpoch epoch;  // 0 if the object is from before release 0.3.0.
  std::optional<int64_t> client_timestamp{};
  // The latest timestamps of each clock among the earlier statements for the same name or its
  // keyspace. They include a repetition whose object another client has created again.
  std::vector<int64_t> earlier_timestamps{};
  WIDECORE_FIELDS(epoch, client_timestamp, earlier_timestamps)
};

// Has an entry for each existing keyspace, table and added column, unless a release before 0.3.0
// created it. Only proposers read it, so it may differ between nodes.
class CreationIndex {
 public:
  static constexpr size_t kMaxTargetCount = 256;

  // Call for each applied `change`, with the schema from before it.
  void record_change(const Schema& old_schema, const SchemaChange& change, Creation creation);
  // Call instead for a logged DROP or TRUNCATE whose target does not exist.
  void record_statement(const SchemaChange& change, std::optional<int64_t> client_timestamp);

  // Whether `origin` has a timestamp that is no constant. It must have an arrival time.
  bool has_ordering_timestamp(const SchemaChange& change, const StatementOrigin& origin) const;
  // Whether a statement that its client sent no earlier than `change` has created an object that
  // `change` discards or its keyspace, or has preceded that creation. `recent_changes` are the
  // known entries for the target of `change`. They replace the earlier timestamps in an index that
  // a peer with release 0.3.0 has sent. Requires has_ordering_timestamp().
  bool is_superseded(const SchemaChange& change, const StatementOrigin& origin,
                     std::span<const Creation> recent_changes) const;
  // Returns the epoch of the last CREATE or TRUNCATE of `table`, or 0 if that is unknown.
  MetadataEpoch get_contents_epoch(const QualifiedName& table) const;
  // Returns a column that was added to the read table of `alias` before `epoch_limit`, and whose
  // dropped namesake may have left values in `other_table`, or nullptr. The log has no names of
  // dropped columns, so any earlier drop from the read table counts.
  const ColumnSchema* find_possibly_outdated_column(const TableSchema& alias,
                                                    const std::string& other_table,
                                                    MetadataEpoch epoch_limit) const;

  WIDECORE_FIELDS(keyspaces_, recent_targets_, evicted_timestamps_)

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

  struct Target {
    QualifiedName name;
    std::vector<int64_t> timestamps;
    WIDECORE_FIELDS(name, timestamps)
  };

  // Returns Creation::earlier_timestamps for a creation of `target`.
  std::vector<int64_t> collect_timestamps(const QualifiedName& target) const;
  const TableEntry* find_table(const QualifiedName& name) const;
  // Whether a statement with `client_timestamp` created the keyspace or the table of `change`, or
  // added a column to that table.
  bool is_created_at(const SchemaChange& change, int64_t client_timestamp) const;

  NameMap<KeyspaceEntry> keyspaces_;
  std::vector<Target> recent_targets_;       // They need not exist. The latest is last.
  std::vector<int64_t> evicted_timestamps_;  // These count for every name.
};

}  // namespace widecore::cluster
