# Snapshots of dropped and truncated tables

## Problem

`DROP` and `TRUNCATE` must be reversible for a stated time. Cassandra hard-links the table's SSTables,
but ours are overwritten when they are recycled, and a link would keep that from no one.

## Options

| Option | For | Against |
|---|---|---|
| Copy before the statement returns | Simple | The statement takes as long as a backup, and a node that is down never copies. |
| Keep the table in the stores until it expires | No I/O | Its indexes stay in memory for a day. Topology changes discard its ranges, and a change of core count must move it. Restore needs a second source. |
| Keep it in the stores until a background copy is complete (first choice, now for another filesystem) | The result is an ordinary snapshot, which can be moved and restored anywhere. | The table needs its space twice for a while. |
| Link the files, and never recycle one that has another link (chosen) | No copy and no space, at any size. | A second restore path. Corruption is found only by the restore. |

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

## Links

Keeping the files was first rejected because of recycling. But the copy wrote the whole table again, and never started on
a disk that was more than a quarter full of that table.

Renaming would need the core's manifest and the snapshot's to change together, and a list of linked files would need its own
recovery. The link count needs neither: the pool opens a free file before it reuses or truncates it, and only unlinks one that has
another name. A link is cut to the SSTable's end, because the rest of a recycled file has rows of other tables.

A restore merges the runs, since a tombstone and the row that it covers may be in different files. It opens one file of each run
at a time: all indexes of a 70 GB core would take 1 GB. The deletion of an expired snapshot is not paced.
