# Read repair that is atomic and bounded

## Problems

1. A read repair of a partition above 256 KiB wrote only the slice, which could be a part of a batch. Reads of up to 4 MiB rescued some partitions that had shrunk, but not all.
2. A short delay became a collapse. After a mismatch, the coordinator repeated its `LIMIT` or `GROUP BY` slice to see whether the write had arrived. If a newer row had displaced the required one, that row seemed missing, and the read fetched and logged the whole partition. One user with 6,000 reads/s and 100 appends/s caused 790 MB/s between three nodes, and 153,000 errors in 50 s.
3. If every quorum needed a stale replica, nothing limited the repairs. They could fill the commit log queues, so that clients' writes were refused and more partitions became stale.

## Decisions

**The check reads the exact rows and deleted ranges of the result**, without a row limit or groups.

**A partition has one repair at a time on each coordinator.** Other reads wait and check again. They cannot adopt its outcome, because it may have read the partition before their rows arrived.

**A large partition is copied by repair**, which installs the difference atomically. A copy compares the whole partition, so the read avoids waiting for it: it keeps checking for its rows, on the other replicas too. The copy starts after 20 ms, and not at all if the rows have arrived by then. Otherwise any write that reaches one replica before another would compare a gigabyte.

**The bound is on concurrency and on bytes in flight, not on the rate.** A monotonic read of a stale partition needs one write if no quorum has its result.

| Option | Verdict |
|---|---|
| Refuse reads beyond the budget of disk time | Tried earlier. 4 of 200 stale partitions were repaired, and the other reads failed although a quorum was up |
| Delay them to that rate | Not built. The same reads fail, only later |
| Answer without the repair | It gives up monotonic reads, which a table can choose with `read_repair = 'NONE'` |
| Write only the difference | Not built. The write also goes to the absent replica, where a difference can be a part of a batch |
| 32 repairs and 512 KiB in flight, and a queue of 1,024 | Chosen. The rate follows the disks, and the log queues keep room for clients |

The earlier expected failure demanded under 50 repairs for 200 sequential reads of stale partitions, which only the first option satisfies. `ReadRepairTest.RepairsThatEveryQuorumNeedsLeaveRoomForWrites` replaces it: 500 concurrent reads all succeed, and no write is refused.

## Measurement

Three one-core processes shared four CPUs of a busy machine. One user got 6,000 reads/s and 100 appends/s through random replicas, beside 7,000 other operations/s. Release 0.3.0 and a development build ran alternately, three times for 25 s. No answer was wrong.

| Worst 5 s of each run | 0.3.0 | Now |
|---|---|---|
| Internode traffic, MB/s | 331, 377, 315 | 7.0, 6.5, 7.0 |
| Commit log, MB/s | 48, 56, 36 | 0.6, 0.7, 0.6 |
| Read repairs per second | 138, 232, 73 | 0.4, 0.2, 0 |
| Errors in the whole run | 63,000, 76,000, 37,000 | 0, 0, 0 |

Almost no repair remains, so the exact check accounts for this gain. The other two limits have only the evidence of `ReadRepairTest`: 100 concurrent reads of a stale partition cause one repair, and 8 MB of repairs cause no refused write.

## Costs

- If a large partition lacks a row on one of only two live replicas, reads of that row wait until the partition is compared or catch-up delivers the row, and may time out. Before, they took one small write.
- A core copies four partitions at a time. Twelve reads of partitions with 4.5 MiB of missed deletions each took 8.7 s at a round trip of 20 ms, and one took 3.0 s.
- A node of 0.3.0 refuses a copy, so a read that needs one with it waits for catch-up, and may time out.

## During an upgrade

The first version wrote the slice until feature level 5, and had no reads of up to 4 MiB. That was weaker than 0.3.0, for as long as a dead member kept the level at 4.

| Option | Verdict |
|---|---|
| Restore the repair of 0.3.0 | Rejected. It too writes the slice if the merged partition exceeds 256 KiB |
| Check the protocol version of the replicas before a copy | Not needed. A node without a handler answers `not_ready`, which fails the copy before anything is installed |
| Always copy, and repeat the read if the copy fails | Chosen. It deletes the write in parts |

The reads of up to 4 MiB had a second effect: a small partition with large outdated versions fitted one result, and so showed one state. Without views, a short read therefore doubles its byte limit, up to 4 MiB. `UpgradeReadRepairTest` covers both.
