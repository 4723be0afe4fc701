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

## The end of the copy

One run had two bad seconds, with 43,000 rejected requests, when the copy of 500 MB ended. Two things happen
then on all nodes at once: each core syncs its whole snapshot file, and removes a file every 10 ms, on an ext4
that is mounted with `discard`. The snapshot is now synced every 8 MiB, and free files are truncated at 32 MiB/s
per core. **Which of the two caused it is not established**: a repetition on a busy machine did not show the
event above its noise. A probe of one reader and one syncing writer saw no effect of freeing 192 MB either
(3.1 ms for each 16 MiB, 1.4 ms for 4 MiB), or of syncing 190 MB.

Renaming the SSTables into the snapshot would save the copy, since a dropped table's files need not be recycled.
It was rejected without a trial: reads already held during the copy, the snapshot would need a second format and
restore path, and `snapshots` may be another filesystem. The deletion of an expired snapshot is not paced.
