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
