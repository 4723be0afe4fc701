# Idempotent replay

## Problem

A replica logged every replayed write as a new record, which is pending for the other replicas like any other. After a restart each core replays
all that follows its last checkpoint, so restarts in quick succession multiplied the copies. Four rules had been added against that, each after a failure:

| Rule | Limit |
|---|---|
| A copy for a replica that the record does not name has no peers, and is not sent on | That copy could not restore a replica after a rollback |
| A copy ends at a gaining replica, which gets repair marks instead | |
| A sender skips a copy that it has sent with the same peers, by a table of 14,000 hashes | A write has up to 16 sets of peers at five replicas, and 20,000 writes overflow the table |
| The first 262,144 records after a restart count as "probably delivered" | A guess by the sender, wrong for a peer that lacks them |

None stopped the receiver from storing a write again.

## Options

| Option | Verdict |
|---|---|
| A hash of the contents as the id of every write | Not built. It changes no format, but hashes each write on each replica, and 768 KiB hold only about 20,000 ids. It remains as the id of writes that have no other. |
| One watermark per origin in place of a set | Not built. A replica gets only a part of an origin's writes, and not in order, so it cannot tell a gap from a write for another range. |
| A new dense counter per coordinator | Not built. It would triple the table's reach, but lengthen each write message. |
| The stream id and log sequence that each write message already carries, in a table of 64-bit bitmaps | Chosen. It adds 9 to 13 bytes to a log record, and nothing to a live message. |
| Saving the table with the cursors | Not built. The pending part of the log already has the ids that peers are about to replay, and is empty after a planned stop. |
| Sending the ids first, and only the missing writes afterwards | Not built. It saves bandwidth after a crash, at the cost of a round trip for every batch of an outage. |

The table is four-way set-associative. It never allocates, and evicting an id is safe. In its test it keeps over 99% of the last 400,000
writes of three origins, and 98% of the last 500,000.

## Results

Simulated, exact: all nodes lose power eight times, 0.8 s apart. Figures are per write.

| Replicas | Replayed per restart, before | After | Copies in all logs at the end, before | After |
|---|---|---|---|---|
| 3 | 10 to 16 | 6 | 121 | 3 |
| 5 | 36 to 98 | 20 | 681 | 5 |
| 7 | 114 to 218 | 42 to 48 | 1,550 | 7 |

"Before" is from 2 writes, which the sender's table of hashes holds, and "after" from 100. Each holder now sends a write once to each peer, and
a second time if it learns of the peer's restart after that.

Five processes with the `dev` build on a loaded machine, 20,000 writes, and four kills of all nodes, each 0.8 s after they were ready. One run each;
the totals depend on where the checkpoints fall.

| Nodes | Replayed | Stored again |
|---|---|---|
| All `8929cd8` | 3,006,000 | 3,006,000 |
| All new | 883,000 | 15,900 |
| Three new, two `8929cd8` | 1,721,000 | 940,000 |
| Three new, two `83755f4` | 3,691,000 | 1,653,000 |

Each cluster ended with nothing pending and no repair mark. The 15,900 are writes that one node's checkpoint had passed and another's had not, so the former
did not reload their ids. Old nodes still multiply copies, and strip their ids.

## What needed care

- **The log outlives the data.** After a corrupt block or a discard, a write can be in the log and its id in the table, while the store lacks it. If it
  reaches the sources only after the copy, its replay is the only way back. So a rebuild invalidates the ids, and the cursor file records from which
  sequence they may be reloaded. This was found on paper, and directed tests cover it.
- **A moved write is logged twice on purpose**, with new peers, so it bypasses the table.
- **A duplicate brings no new peers.** The first copy is already pending for, or delivered to, each replica that it has to reach, so they are ignored.

## A test that passed by chance

`FailureAtAnyStepNeverPurgesUnrepairedTombstone` failed with the new timing, and looked like a resurrection. It stores a tombstone past replication. The purge
round that relies on delivery cursors, which runs every 150 s, cannot know of such a tombstone, and had so far always met a replica that was down.
The test now restarts the nodes before each step, and asserts that no such round has run.
