# Snapshots of dropped and truncated tables

## Problem

`DROP` and `TRUNCATE` must be reversible for a stated time. Cassandra hard-links the table's SSTables,
but ours are overwritten when they are recycled, and a link would keep that from no one.

## Options

| Option | For | Against |
|---|---|---|
| Copy before the statement returns | Simple | The statement takes as long as a backup, and a node that is down never copies. |
| Keep the table in the stores until it expires | No I/O | Its indexes stay in memory for a day. Topology changes discard its ranges, and a change of core count must move it. Restore needs a second source. |
| Keep it in the stores until a background copy is complete (chosen) | The result is an ordinary snapshot, which can be moved and restored anywhere. | The table needs its space twice for a while. |

The copy waits until three times the table's size is free, since a `DROP` is often a reaction to a full
disk, and must not be what makes the node refuse writes. `delete-snapshot` discards a pending table.

The list of dropped tables is a local file and not part of the replicated schema. The file also holds
the last schema that was examined, so drops follow from a comparison: a crash between the metadata's
write and this file's loses nothing, and neither does a long downtime. Only this service tells the
stores what to discard.

`widecore bench --reload` would have copied its whole table during the next load, and kept it for a
day, so Cassandra's `allow_auto_snapshot` is honoured and the benchmark turns it off.
