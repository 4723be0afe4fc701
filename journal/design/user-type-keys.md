# Renamed fields and legacy keys

## Renames

**Problem.** A driver encodes a field that the application's object lacks as null. After `ALTER TYPE ... RENAME`, a program with the old
attribute name therefore erased the field. Three rounds of patches (new statement ids, refusals of undefined fields, forced refreshes) each left a
sequence in which the bytes equal an explicit null. No server can tell the two apart.

**Decision.** A coordinator refuses the rename while a table uses the type, at any depth. The check is a precondition of the statement, and no rule of
the metadata log: the log must still apply the renames that 0.3.0 has committed, or proposes during an upgrade. For the same reason the driver
checks in `marker_refresh.cc` stay, and their tests now rename through the log, or through a node of 0.3.0.

**Cost.** A Cassandra statement is withdrawn. Users add a field with the new name instead.

## Legacy keys

**Problem.** Releases before 0.3.0 stored a Node.js key with an omitted field as a partition of its own. 0.3.0 kept both partitions, and merged them for requests
that bind the old form. A scan cannot merge them, because they have different tokens, so it returned rows twice, and `token(?)` had no stable value.

**Decision.** Each table from before the upgrade whose partition key contains a tuple or a user type passes once through the stages of `model/legacy_keys.h`.
The stage is part of the table's definition. So the check by which replicas refuse requests with an outdated definition is the only barrier that the move needs.

| Option | Why not |
|---|---|
| Refuse requests with omitted fields during the move | The move scans the table, so lookups would fail for hours |
| Write both keys from the first upgraded node on | Needs no barrier, but scans through 0.3.0 would return rows twice |
| Write only the normalized key while copying, under a purge hold | A second mechanism. Writing both keys keeps the source complete, so a copy at any time is right |
| Wait for a purge horizon as the barrier | Takes over ten minutes, and for data of 0.2.0 needs `confirm-clock` first |
| Each node searches its own store | Faster, but needs reports from all nodes, and rules for topology changes and recovering disks. A scan at `ALL` has those already |
| Hide the source without deleting it | `erase-deleted-data` would leave a deleted user's values on disk |

Three hazards shaped the rest:

- The tombstone that ends the source must never be copied. A delayed mover is refused for its outdated stage. A restore omits the legacy partitions of a snapshot
  from after the copy, and a snapshot or restore fails if the stage changes while it runs.
- A row can be missing from a backup whose snapshots lie on both sides of the move, so `check-restore` reports such a backup as incomplete.
- A paged scan can pass the new token before the copy and the old one after it. Its paging state has the stage, and the next page is refused.

**Costs.** Until the copy has ended, a scan that reaches rows under a legacy key fails. One core of one node scans each such table, twice if it has legacy keys, and
repeats the stage after a restart; that has not been timed on a large table. Separate scans of token ranges, some before the move and some after it, can miss or repeat a moved row,
as with any change of a key. A partition of over 256 KiB is copied in several writes, which a read with an explicit null can observe; before the move, that read saw none of its rows.
