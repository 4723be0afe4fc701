# Repair protocol

## Problem

Repair must transfer about as much as differs, in bounded memory, between nodes with unequal core
counts and under live writes. A partition may have a gigabyte, and with 1% of the rows missing, a third
of the 40-row partitions differ.

## Options

| Option | Verdict |
|---|---|
| A Merkle tree over token ranges, then streaming of the leaves that differ | Sends whole partitions: 33 times the difference in the case above. Not built |
| One hash for each row | 7% of the data even when nothing differs. Not built |
| A sum for each chunk, then for each bucket of 16 rows, then row hashes | Chosen |

Hashes are summed, so a bucket can be chosen by the hash itself, and the two sides need not agree on any
boundary inside a chunk. Range tombstones are hashed as maximal intervals, apart from the rows under
them, so one deletion does not make every row differ.

`RepairTest.TransferFollowsDifference` has one partition of 20,000 rows on three replicas, with chunks
of 16 KiB. Equal replicas exchange one sum for each chunk and no other hash. With 1% of the rows
outdated on the initiator, rows and hashes amount to 9.4% of the partition, for both peers together:
each peer sends the new row, gets the outdated one, and exchanges hashes for two buckets.

## Wrong guesses

- The fetch first listed only the buckets that differed. If a write replaces a row between the
  comparison and the fetch, its successor may hash into a bucket that was equal, and the initiator
  gets neither version. The fetch now repeats all sums.
- Pairwise repair (A with B, A with C, A with B again) seemed to allow skipping the third pass when C
  had nothing new. It does not: C's row may reach A by catch-up between the first two passes, and B
  never gets it. Comparing each chunk with all peers at once needs one pass.
- Repair first read across lost spans, so that damaged replicas could help each other. A replica that
  lost a tombstone still has the row under it, and the others may have purged that tombstone. Only
  recovery's pulls accept such a source now.
- A purge round waits two seconds for its fence, so an operator's repair of 48 empty ranges would have
  taken over 90 seconds. It runs 32 ranges at a time.

Streaming is not a separate protocol. A peer that has over twice the initiator's data within the
bounds answers with that data, of which at most half is redundant.

## Speed

`widecore admin repair` of 280 MiB of equal replicas, on 3 nodes of 2 cores, took 5.3 and 5.6 s. That
includes the waits for the purge fence. The rate of streaming to an empty node was not measured.

## One read of the data

A repair of equal replicas read 1.9 bytes for each stored byte, in requests of 27 KB. Each chunk was loaded in pages of 64 KiB, and each page opened
a new scanner. That read 16, 32 and 64 KiB from every run, and discarded what lay beyond the page.

| Option | Assessment |
|---|---|
| Keep the scanner between chunks | Not built. A peer would need a session for each repair, which pins files and memtables, and an old scanner misses later flushes and imports. |
| Bound each page by a token, from the mean density of the table | Not built. A large core holds about 1 MB without interruption and then nothing for 31 times as many tokens, so the mean is wrong at this scale. |
| Bound each page by a token, from the block indexes (chosen) | A chunk is usually one page, and a scanner reads nothing beyond its last token. No state remains between requests, and the messages are unchanged. |

Three nodes of one core with 818 MB each, in five to seven runs, on a machine that was compiling. The versions alternated.

| Version | Disk bytes per stored byte | Request size | CPU per MB on each replica | `admin repair` |
|---|---|---|---|---|
| Before | 1.82, 1.92, 1.92 | 28 KB | 3.4, 4.2, 3.7 ms | 13.1, 14.6, 9.5 s |
| After | 1.01, 1.02, 1.02 | 85 KB | 2.1, 2.2, 2.3 ms | 8.1, 7.2, 7.0 s |

The durations include about 4 s of waits for purge fences, which do not grow with the data. Snapshots use the same loader.

**Cost.** A chunk may exceed its target by half. The first read of a large partition, which is hashed without yielding, is now up to 384 KiB
instead of 64 KiB; small partitions of 256 KiB already were.
