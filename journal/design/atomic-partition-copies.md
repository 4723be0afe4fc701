# Atomic repair of large partitions

## Problem

Release 0.3.0 read a partition above 256 KiB in chunks, at different moments, and stored each chunk as its own
mutations. A batch with rows in two chunks was half visible until the repair ended, and for longer after a crash. Repeated merges
hid this for partitions whose merge was small, but each review found another case that they missed ([earlier attempts](repair-isolation.md)).

## Decision

The destination pulls its difference from a snapshot of the source's partition, and installs it at once. Both states hold only whole
batches, so their union does too. The destination needs no snapshot, because its data only grows; the installation checks that
nothing was discarded or fenced meanwhile.

One run each: three one-core processes with 256 MiB, on a busy shared machine (a development build against the release).
One node missed a 1 GB partition, and a client read the two outermost rows, written by one batch, from that node at `ONE`.

| | 0.3.0 | Now |
|---|---|---|
| Reads with one of the two rows | 10,846 of 10,869 | 0 of 6,609 |
| Time until both rows were visible | 67 s | 42 s |
| Time until no replica was marked for repair | 85 s | 58 s |
| Bytes transferred | 1,004 MB | 1,005 MB |
| Bytes compared, on all nodes | 2.0 GB | 6.0 GB |
| Growth of the destination's peak resident memory | 0.7 MB | 0.7 MB |

The heap is allocated at the start, so the last row shows only that the copy fits in it.

## Options

None of the rejected options was built, so their costs are estimates.

| Question | Chosen | Rejected |
|---|---|---|
| Who runs the copy | The destination. It can drop received rows that it has overwritten, so writes in flight rarely cause an installation, and it checks its own purge epoch | The source: it would stage data that changes nothing |
| Largest logged difference | 256 KiB, the existing limit of one repair mutation | 4 MiB. The write loop applies a record without yielding, which would hold a core for milliseconds, and a small core would need a special log segment |
| | | Always an SSTable. Each read repair would then wait for a compaction step and add a run |
| How other replicas get the rows | A mark for that partition, and then a copy of their own | Replay of the logged difference: it is a part of a batch on a third replica |
| | | A mark for all ranges: hours without tracked reads, after one partition |
| | | A log record that stands for the copy: the replay cursor would wait behind a 1 GB copy |
| How a rollback over an SSTable is noticed | An empty log record after the import. It also tells tracked reads in progress that the key has changed | The node's `gain_count`: a save on core 0 for each copy, and it restarts a rebuild in progress |
| A differing large partition on a 0.3.0 peer | The repair fails until that peer is upgraded, unless the destination serves no reads | Parts, as before: a wrong answer |

## Traps

- A partition mark must not change the counter of the mark for all ranges. A repair of all ranges that copied a partition would outdate itself.
- A read combines the SSTables from its start with the memtables at its end. A later repair mutation omits what the imported file has, so a read
  across the import could show a part of a batch. Such a read is repeated.
- Witnesses replay what a node has logged since they last observed it, but no log has a copy. The source therefore remembers a copy until its next observation of the destination.
- The initiator cannot infer from a fetch response that the peer read a partition in several pieces, if only one piece differs. The peer now lists such partitions.
- A first guess was that purge rounds, every 150 s, would starve a long copy. They raise the fence only after all replicas have everything, so a copy that is needed holds them back.

## Costs

- Each copy compares the whole partition, and marks cause further copies: three times the compared bytes in the run above.
- While a partition is marked, that core's reads with that peer are classic for all keys. Marks by key would add a lookup to every tracked read.
- The cursor file has no list of partitions, so a restart turns their marks into marks for all ranges.

## Refused read repairs

A purge fence refuses the replay of an earlier read repair. That counted as a dropped write, after which a restarted peer served no reads until it had compared all shared
data. A node with a new disk caused it with the read repairs that it coordinated before it knew the purge epochs. Such a refusal now marks the partition.

A plain mark for a copied range would not do: watermarks would pass the record, and its other holders would believe that the peer has it.
A replay to a restarted peer still counts as dropped, because that peer may have acknowledged the record.
