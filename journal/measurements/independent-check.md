# Independent check of the guarantees

## Problem

The fault tests and the simulation were written beside the server, and share its assumptions. Each check
below was made by a model that wrote none of them, with its own client, recorder and checker, and by
reading the changed code. The newest comes first, and its tools are in `tests/audit`.

## The eighth check

Since `60c2c90` the read path was rewritten, and origin ids, host ids, the cache's slab allocator, the replica score, SSTable compression and
placeholders for oversized rows were added. The promises are those of `docs/manual/guarantees.md` and `docs/manual/addresses.md`. Reading those changes found no
wrong answer and no lost write, and neither did these runs. All used the `dev` build, at load averages of 30 to 100 on 32 CPUs.

| Commit | Audit clusters | Operations | Violations |
|---|---:|---:|---|
| `9817c5c` to `e7d68f6`, and compression before it landed | 24 | 6,122,683 | None |
| `b483714` | 18 | 4,002,332 | None, but `disks` aborted: finding 3 |
| `bd97e8c` | 19 | 4,123,560 | None |

The schedule `addresses` is new. The last two rows include a temporary one, with six quick restarts of all nodes, and moves during a join and a
decommission. Temporary scripts also compared reads through the Python driver with a model, at both of those commits, and found no difference:

| Case | Reads |
|---|---:|
| Compressible values of 8 bytes to 1.1 MB through each codec, flushes, compaction, corrupt blocks, a new core count, a join, and the restore of a snapshot and of a dropped table | 5,291 |
| Two new nodes beside each older release, whose disk is emptied and rebuilt. Nothing is compressed until the last node is upgraded | 1,924 each |
| Cached partitions whose size changes five times, which makes the allocator's pages sparse. Evacuations were not counted | 50,000 |
| A map of 132 MiB: filters, aggregates, JSON and a restore. Queries that need the map are refused | 14 |
| Clustering keys of up to 65 KB beside a static value of 400 KB, paged in both directions | 36 |

Not checked: separate machines, clock skew, two running copies of a data directory, the C++ client's routing, and that syncs are issued.

### Findings

1. **Three planted bugs were deleted by mistake** in `070b84c`, which rewrote their neighbours. `--check-patterns` cannot notice a missing entry. Restored in `e241ecd`.
2. **The test of a TTL at a paused node failed whenever its write was sent in the last tenth of a second.** Load was blamed, and `f41d6d5` added two waits.
   The cause is that a node dates unread input 100 ms late on purpose: 97 to 103 ms in 40 pauses. With that phase forced, the test failed three times in three.
   `8f736da` lengthens the pause by that margin, and the test still fails on `83755f4`.
3. **The audit could abort on its own corruption.** Two blocks that `disks` had overwritten were first read in the final comparison, where the isolated node
   correctly refused them. The audit now scrubs that node after the traffic has stopped. The reads of cold keys just after the fault can still meet such a block.

### Changed tests

Every change to an existing test from `60c2c90` to `bd97e8c` was read. Only finding 1 was objected to.

| Change | Verdict |
|---|---|
| `History::find_lower_bound` exempts reads at `ONE` beside a superseded copy | Accepted, but **less strict**: a seed failed and the promise was narrowed. It covers all nodes' reads at `ONE`, though only during that takeover, which is a new fault |
| `3fbf218`: restarts keep delivery rounds out of a purge test | As strict: its tombstone bypasses replication, and it asserts that no such round ran |
| `5137cd1`: the restart test with five replicas moved | Stricter: 2 instead of 5 sends per pair, exact counts of stored copies, and 3 and 7 replicas too |
| `aa24e76`: the drain test that expects a refusal uses the C++ client's option | Accepted: stock drivers are now served until they are idle, and a new test covers their refusal |
| `a546ec4`: the memory tests read the budget from a metric | Accepted; they have more cases |
| `f343bd3`: the client no longer avoids a core with a quarter of slow reads, and its test allows 4.5 s instead of 1.5 s for a recovery | Accepted as a deliberate change of routing; no guarantee depends on it |
| `d549f44`: tests that measure or search files disable compression | As strict. Erasure and the purge fixture therefore see only uncompressed files |
| `8f1aa18`: a scan that does not need an oversized column must succeed | Stricter |
| `b2f48ab`: the outage scenario's drain limit scales with its length | The same at 900 s, and stricter below |

## The seventh check

It had two rounds. The first aimed new workloads at the promises that the sixth check had left out, on `8929cd8`. The second followed
the last fixes, on `60c2c90`. The promises are those of `docs/manual/guarantees.md`, and these of `docs/manual/cql.md`, `docs/manual/drivers.md` and
`docs/manual/operations.md`:

- A page has a row, or is the last.
- No sequence of schema changes gives a running client a wrong value.
- A write is dated by its arrival, or is refused and applied nowhere.
- An upgraded cluster refuses 0.1.0, and a partly upgraded one admits it.

The workloads outside `tests/audit` were temporary scripts, and are not in the repository.

### First round

| Workload | Result at `8929cd8` | Violations at `83755f4` |
|---|---|---:|
| 76,095 logged batches over three tables in two keyspaces, on five nodes with fast purging, during crashes, pauses, partitions and an emptied disk | No violation | 2,699 |
| 11 query shapes over tombstones and filtered rows, with short timeouts, through six drivers | No violation | 156 |
| 396 random schema changes under prepared statements. The Rust driver wrote only `bigint` | Finding 1 | |
| Five machines with clock skew and steps, power loss, partitions, an emptied disk and a destroyed machine: 3,606,469 operations | No violation | |
| Steps of a real clock, from -2 h to +1 year | Finding 2 | |

1. **The Node.js driver stored a wrong value** after a column's type had changed and changed back, and retried without end in between.
   Fixed in `2692a9b`; see [statement-ids.md](../design/statement-ids.md).
2. **Timestamps led a corrected clock for up to 1.1 s.** Fixed in `a95947b`; see [clock-steps.md](../design/clock-steps.md).

### Second round

The audit ran on 18 clusters, with all schedules, both older releases, a backup and fast purging: 5,545,074 operations and no violation. It used the `dev` build,
with a load average of up to 200 on 32 CPUs. These workloads aimed at the new fixes:

| Workload | At `60c2c90` | At `8929cd8` |
|---|---|---|
| Writes with a TTL and no, a current or a slow client timestamp, during pauses of 5 ms to 5 s. Timestamps and expiry are compared with the send time | No violation in 14,059; 335 were refused and not applied | 45 restarted TTLs in 24,624, with an earlier version of the workload |
| Writes at `ONE` through a node that missed a `DROP`, a re-added column or a `TRUNCATE` | 1 of 2,626 discarded, and 13 of 1,901 at `2247987`: finding 3 | 45 of 2,159 discarded, also after a successful `TRUNCATE` |
| Random schema changes under prepared statements, with Node.js and the five other drivers | No wrong value in 55, nor in 96 at `2692a9b` | Finding 1 |
| The logged batches of the first round, with crashes and pauses | No violation in 38,756 | No violation |
| 0.1.0 returns to a partly upgraded cluster, and to an upgraded one with its old or an empty disk | Admitted; refused; refused | Not run |
| A node with the only copies of 600 writes at `ONE` misses a decommission, after purge rounds | None lost, and no row resurrected | The same, so this does not test `302d5b9` |

The last workload probably misses that defect because catch-up replays those writes from the log. `ResumptionTest` covers it.

3. **A write at `ONE` can still be discarded just after a partition has healed**, if its coordinator missed a `DROP`. The latest was sent
   0.8 s after the healing. None followed a pause or a restart. Presumably the node had not reconnected, and so proceeded without a schema lease. That is
   the documented cost of keeping an isolated node writable, and the document now names this case.
4. **By reading, not reproduced or fixed:** a Node.js client that prepared a statement on `8929cd8`, after one of its columns had changed its type,
   has an id without the prefix of the text. After the upgrade it may retry without end, until it is restarted.

Not checked in this round: separate machines, clock steps, the first logged batches from a slow clock, and that syncs are issued.

### Changed tests

Every change to an existing test from `8929cd8` to `60c2c90` was read, and all were accepted.

| Commit | Change | Verdict |
|---|---|---|
| `2247987` | Tests that truncated beside an absent replica drop the table or a column instead, or expect the refusal | As strict: `TRUNCATE` now needs all replicas, and has its own tests. The audit's `schemas` still sends requests through a node that missed a committed `TRUNCATE` |
| `f37b2d8` | Seeds that purge quickly no longer drop the requests that wait at a paused node | Stricter: it undoes a relaxation that the second check had accepted |
| `302d5b9` | The model test of purge states compares each token, instead of one result for all | Stricter |
| `a95947b`, `18d84fa`, `60c2c90` | Shared set-up was extracted, and one planted bug was adapted to a new return type | No assertion changed |

## The sixth check

Purging by delivery cursors, SSTable version 2, compaction by read role, replica groups, sync pacing, the disk scheduler and the new
admission had not run in a cluster of two versions. The promises are those of `docs/manual/guarantees.md`. The new schedule
`upgrade-topology` adds repair, a join and a decommission between old and new nodes. All runs used the `dev` build, on a machine
whose CPUs and disk other work kept saturated.

| Commit | Runs | Operations | Violations |
|---|---|---:|---|
| `e6dff67` | Nine schedules, with a backup | 3,413,155 | None |
| `e6dff67` | `purge_margin_s` of 4 or 8: 17 clusters, four of them upgrades and four with 40 keys | 4,034,925 | None |
| `e6dff67` | 120,000 keys: `processes`, `disks`, `upgrade-topology` | 12,938,120 | None, but `disks` timed out and `upgrade-topology` was stopped after 17 minutes: finding 1 |
| `94c04d9` | The retest of finding 1, and both upgrades | 1,555,551 | None |
| `94c04d9` | The final runs | 7,685,754 | None |

Outside the audit, at `e6dff67`, through the Python driver, with no wrong result:

- 2,650 reads of large partitions against a model, with TTLs, range deletions and backfills below the horizon, between random flushes
  and compactions. They were sliced, reversed, grouped and paged.
- Restores of a dropped table and of an incremental snapshot, after files were recycled and `erase-deleted-data` had run.
- About 80 statements: values at the limits of their types, JSON, lists, prepared statements after type changes, batches with one
  invalid part, and pages of one row. Also nine unusable certificates, and eight configuration files.

Not checked: the other four drivers, clock steps, separate machines, and that syncs are issued.

### Findings

1. **Rebuilds, requested repairs and snapshots ran at the floor of the disk budget.** Other users of the disk kept foreground reads
   late, and these jobs reported no backlog, so each class got 1/64 of a request in flight. A rolled-back node compared 0.9 MB/s per
   core. The runs with 15,000 keys passed, because their data fits in memory. Fixed in `da4093e`. One run each, with 120,000 keys:

   | Commit | A rollback, from the fault to the end of the rebuild | A snapshot under load |
   |---|---:|---:|
   | `83755f4` | 27 s | 19 s |
   | `e6dff67` | Over 300 s | 314 s |
   | `94c04d9` | 37 s | 33 s |

2. **The server still reported version 0.1.0**, so `status` could not name a node that was not upgraded. Fixed in `2cb554c`.
3. **An upgraded cluster admits a node of 0.1.0 that has an empty disk.** It rebuilt a small table by rows and became ready. What it does
   with a streamed SSTable of version 2 was not tried. This is not fixed, and is now documented.

## The fifth check

The fourth check passed `83755f4`, which loses acknowledged writes. Its checks had these gaps:

- Schema changes only added tables and columns, so stale metadata was harmless.
- A full disk was combined with neither a schema change nor a restart.
- The checkers took `Overloaded` and, in Python, the rate limit for "may be applied", as the documents then said. Drivers
  retry on `Overloaded`. No unlogged batch had several partitions, no write was large, and every write was idempotent.
- The recorder followed paging states through empty pages, which some drivers take for the end of the result.

Results of the new checks on `83755f4`, in one run of each schedule with 30,000 keys:

| Schedule | Violations |
|---|---|
| `schemas` | Lost writes or dropped data in reads, after a partition and a pause. None after a restart |
| `full-disks` | Every kind of request through the full node, after every kind of change. After both peers restarted, quorum reads failed until the check timed out after 30 s |
| `requests` | Visible parts of 4,840 rate-limited batches, 98 `Overloaded` ones and 18 `Invalid` ones. All 4,624 timeouts of type `BATCH` were completed |
| Each of these | Empty pages with a paging state |

Wrong guesses: 200 appends of 30 KB succeed on nodes of two cores, because each core's share fits into its log queue, so the
test uses one core. `TRUNCATE` failed while a replica was away, yet took effect, so the check of stale coordinators starts once
a quorum read observes a change, not only once it is acknowledged. A refused deletion that is applied is reported as a lost write,
because a read cannot name the deletion that it saw.

## The fourth check

CI found a stale `QUORUM` read that the third check and 100,000 seeds had missed: while a replica was suspended, a copy
by rows copied nothing. So this check first made the tools more sensitive. The promises are those of
[the third](#promises), with the ones that it had left out.

### Why the bug was missed

- Both workloads rewrite and reread the same keys, so a missing copy is replaced within milliseconds.
- Replicas were compared only at the end, after the repair that follows each transition.
- No schedule kept a node away for a whole transition, and independent faults rarely last that long.
- `tests/audit` had only large ranges, which are streamed as files. Even with the new schedule, the unfixed code passed
  with 30,000 keys. With 40 keys it had 298 violations.

Both tools now write *cold keys* once, and read them from each replica alone. For the simulation, see
[simulation.md](simulation.md#cold-keys). In `tests/audit`, the schedule `backlogs` also slows catch-up with `max_replay_rate`.

| Planted bug | Violations in the third check | Now, in about a million operations |
|---|---:|---:|
| `stale_row_cache` | 10,058 | 1,485 |
| `pending_set_forgets_flushed_writes_at_restart` | 0 | 56,827 |
| `batched_read_ignores_own_pending_writes` | 0 | 26,192 |
| `recovery_copies_one_replica` | 0 | 17,009 |
| `files_are_not_copied_to_a_new_replica` | Not run | 6,770 |
| A stream skips the sources that cannot confirm its data | Not run | 24,054 |

The `backlogs` faults were written for the three missed bugs, so those rows show that they work, not that they generalize.

### Further promises

| Promise | Checked by | Result |
|---|---|---|
| A shed write is applied nowhere | Floods of 60,000 writes at a node that is paused repeatedly; without pauses nothing was shed | Held, with 157,791 shed requests |
| An acknowledged schema change is on every node, and a refused one on none | 112 changes during crashes and partitions, a quarter on the table under load | Held |
| A logged batch is applied completely or not at all | 22,953 batches of four partitions during the same faults, 53 with an unknown outcome | Held |
| Snapshots hold every earlier acknowledged write | Snapshots under load, `TRUNCATE`, a restore, and every key against the history | Held |
| `LOCAL_QUORUM` is fresh and available without the other datacenter, which converges | Two datacenters of three nodes | Held |
| Clock skew affects only expiry | Five machines with clocks 40 s apart, at `8a21a76`; expiry checked within 43 s | Held |

Not checked on real processes: that syncs are issued, I/O errors, security, clients in two datacenters at once,
`EACH_QUORUM`, and a restore into another cluster.

By reading: a scan, a second page and a read of over 256 KiB take several rounds, and `docs/manual/cql.md` still called a batch
isolated. The documents were narrowed, and the server is unchanged.

### Runs

| Commit | Where | Operations | Violations |
|---|---|---:|---|
| `4f6ed69` to `651ec0c` | One machine, 11 runs | 43 million | None, besides the run with 40 keys above |
| `8a21a76` | Five machines with clock skew; its decommission did not run, because a tool was missing | 5,535,982 | None |
| `043e7ff`, `b4ee701` | Upgrades from `722b9dc` | 2,205,778 | 2 partial batches |
| `5c9dce0` | One machine; five machines | 17,133,053; 4,694,433 | None |
| `5c9dce0` | Upgrade | 6,505,143 | 23 partial batches |
| `5fa3334` | One machine, 5 runs; five machines | 23,099,086; 4,544,539 | None |
| `5fa3334` | Upgrade | 6,273,437 | 7 partial batches |
| `1e8b1ba` | One machine, 5 runs; five machines | 20,626,738; 4,680,729 | None |
| `1e8b1ba` | Upgrade | 6,625,387 | 6 partial batches |
| `b2db457` | One machine, 3 short runs | 2,664,322 | None |
| `b2db457` | Upgrade | 1,912,831 | 2 partial batches |

Each partial batch came before the last node's upgrade; see finding 1 of the third check. Settings were the defaults, except
for memory, the shard-aware port, the replay rate in `backlogs`, no idle polling with two datacenters, and fast
purging in three runs of about 3 million operations.

### Findings

The simulation found all of them, and real processes none.

| Frequency | Defect | State |
|---|---|---|
| 4 of 7,000 seeds | After a suspension, a late replay was not tracked for the new replica, so a `QUORUM` read of an unacknowledged write went backwards. | Fixed in `e2d2e96` |
| 1 of 2,500 `suspension` seeds | A read repair in the copy stage did not reach the gaining replica. A row that a `QUORUM` read had returned was left on one replica, and lost with it. | Fixed in `651ec0c` |
| 3 of about 65,000 | That fix multiplied replayed copies during a transition, until a seed exceeded its real-time limit. The review had shown that redelivery ends, and wrongly took that as enough. | Fixed in `5fa3334` |
| Seed 81698 | A node whose disk is rolled back across a transition coordinates a forwarded read with its old placement. The former replica refuses its released ranges only until the next transition starts, so it returned no rows. The code is the same in `722b9dc`. | See below |
| Seeds 93461, 96504 | A removed node was stopped while it was still a voter, and one disk loss then ended the metadata quorum. This cause is from the logs. | Fixed later: see [topology-changes.md](../design/topology-changes.md#votes-of-departing-nodes) |

`1e8b1ba` fixed seed 81698, and 100,000 seeds then gave no wrong answer, but it covered only forwarded requests. A review
suggested that the node's own clients had the same path, and `OldDiskTest` showed it in 2 of 10 seeds. Since `b2db457`,
a replica refuses the read of a token that it does not replicate. **Scans are still open**, because only their last token is
checked: the same test with a table scan misses rows in 4 of 40 seeds. At `b2db457`, the 31,000 seeds that had finished passed,
as did 81698; 93461 and 96504 still fail.

### Rare failures of the CI suites

One was found, in the last of 59 runs of the integration suite. `test_driver_sends_prepared_requests_to_the_owning_node_and_core`
expects over 10 of 100 unrouted requests on a wrong core, where the mean is 17, and got 10.

Before `5fa3334`, the fault suite ran over 40 times and the integration suite, without its packaging tests,
over 35 times, on 8-core machines with up to three workers. The test that CI had failed ran 24 more times beside six
other clusters. The only failures were in the first six runs, from a document that had not been copied to the machines.
Eight of the fault runs had the unfixed code and did not show its bug, so repetition is a weak search for this class.
Each suite then passed all 12 runs at `5fa3334`, and all 6 at `1e8b1ba`.

### Changed tests

Each was run against a server without its fix. It was not recorded which test had got warm-up writes, so both candidates were.

| Test | Change after a failure | Fails without | Verdict |
|---|---|---|---|
| `WriteSurvivesManyFencesDuringATransition` | 10 closures became 5 | The higher retry limit, or the immediate reconnection | Less strict: it passed with a limit of 8 instead of 32. It has 10 closures again, the fifth after a handshake, and fails with 8 |
| `ReceiverLimitsTheRateOfAllSenders` | A larger backlog | The limit; also with twice the rate | As strict |
| `BulkLoadWaitsForAReplicaWhoseWritesStall` | Stall timing | The probe of a stalled replica | Accepted; it covers only stalls below the write timeout |
| `FrozenReplicaDelaysEachBulkWriterAtMostOnce`, `SurvivorsSettleTheLastWrites...` | Warm-up writes | The silence limit; the short stall time | Accepted |

Only the second one's earlier version was ever committed. Three later changes of set-up were accepted by reading: larger
backlogs in two `RecoveryTest`s, a repeated precondition in one of them, and a wait in `DegradedReplicaTest`.

## The third check

Its last commit, `8a44c9e`, was later reverted because it failed fault tests.

### Promises

From the requirements, the README and `docs/`. Speed targets are in `docs/internals/performance.md` and `docs/internals/failure-scenarios.md`.

| Promise | Checked by | Result at `8a44c9e` |
|---|---|---|
| A `QUORUM` write survives crashes, power loss and the loss of one disk | Restarting all nodes but one holder; destroying one of two copies; reading every key at the end | Held |
| A later `QUORUM` read returns it or a newer one, as does `ONE` after `ALL` | Every read and scan, also with `LIMIT` or `GROUP BY`, reversed and paged | Held |
| `QUORUM` reads are monotonic | Every returned or absent row raises its minimum timestamp | Held |
| Any read returns only written values | Every byte of every returned row | Held |
| An unavailable, shed or rate-limited write, or one that a draining node refused, is applied nowhere | Every returned row; no run reached shedding | Held; through the C++ client, after finding 5 |
| Deleted and expired rows do not return | Every read; one run purged after about 30 s | Held; see finding 2 |
| A batch on one partition is visible as a whole | Four rows that are only written and deleted together | Held after finding 1 |
| Replicas converge, through catch-up and without a repair command | Every key from each isolated replica; `compare-replicas` on five machines | Held |
| Too few replicas give an explicit error | No quorum request succeeds on an isolated node; every error has an availability code | Held |
| An empty, old or damaged disk catches up before it answers | The node returns while the only other holder is cut off; rollbacks during a replay | Held |
| A full disk refuses writes explicitly, and the node resumes by itself | Filling one machine's filesystem for 15 s | Held |
| Joins, decommissions, removals, replacements and new core counts keep the above, and survive a crash | The changes below | Held |
| Data of `722b9dc` opens, and a rolling upgrade works | Faults in both mixed states; one node upgraded after a crash with a backlog | Held |
| Memory, disk use and descriptors are bounded | The [soak](soak.md) | See there |

Not checked here: that syncs are issued (these machines keep `O_DIRECT` writes), I/O errors, clock skew,
schema changes, logged batches, backups, security and several datacenters. A change from three to five
replicas ran only on `722b9dc`. The simulation or the integration tests cover those.

### Method

Three to five nodes with two cores of 128M, three replicas, and 500 to 700 MB of rows. The client speaks CQL
without a driver, from 128 workers per node whose requests start together. It sends about 20,000
operations per second, 38% of them writes; about 11% are for one hot key. Almost half of the reads choose a
recently written key, with log-uniform age, so that they meet a backlog of any length.
`docs/manual/guarantees.md` lists the local faults.

On five machines: power loss of one node, and of all while one was cut off; a join during a power loss; a
pause; a 2:3 partition that ended with an emptied disk and a further power loss; a new core count; a full
disk; and a decommission.

| Commit | Where | Runs | Operations | Violations |
|---|---|---:|---:|---|
| `722b9dc` | One machine | 2 | 16,180,047 | 180, all finding 1 |
| `722b9dc` | Five machines | 1 | 10,109,497 | 917, all finding 1 |
| `083caf9` | One machine; one run is an upgrade | 2 | 9,832,306 | 161, all finding 1 |
| `70de561` | Upgrade from `722b9dc` | 1 | 2,135,880 | 10, all finding 1 on coordinators not yet upgraded |
| `70de561` to `d58d57e` | One machine | 4 | 28,926,036 | None |
| `44ab2ef` | One machine | 3 | 28,607,280 | None |
| `44ab2ef` | Five machines | 1 | 4,629,318 | None |
| `44ab2ef` | Upgrade from `722b9dc` | 1 | 7,054,738 | 57, all finding 1 on coordinators not yet upgraded |
| `8a44c9e` | One machine | 2 | 17,221,587 | None |
| `8a44c9e` | Five machines | 1 | 4,581,555 | None |
| `8a44c9e` | Upgrade from `722b9dc` | 1 | 7,301,603 | 13, all finding 1 before the last node was upgraded |

At least one of those 13 was returned by an upgraded node. It was rebuilding an empty disk, and a node that is behind
passes its reads to its peers, which both ran `722b9dc`. That cause is inferred, not traced; the 84 million operations
on clusters that had only the fixed code showed no such read.

The build was `release`. Settings were the defaults, except for memory, the shard-aware port, no idle polling
in the two runs of `70de561`, and four runs with `repair_interval_s: 10`, `purge_margin_s: 8` and
`gc_grace_seconds = 8`. Two runs, one of them on `44ab2ef`, ended early and without the final comparison: the
schedule had removed every other seed, so a node with an empty disk correctly waited for one. The schedule now
prevents that.

**The checker can fail.** It reports the violation in each of 18 constructed histories, and it found finding 1.
It caught only one of four planted bugs, each in one run of 2 to 3 million operations:

| Planted bug | Violations |
|---|---|
| `stale_row_cache` | 10,058 |
| `pending_set_forgets_flushed_writes_at_restart` | None of its own |
| `batched_read_ignores_own_pending_writes` | None |
| `recovery_copies_one_replica` | None |

The probable reason is that real catch-up hides those three too soon. The simulation postpones
catch-up, and is the only effective test of these rules.

### Findings

All five were present in `722b9dc`.

1. **One response could hold a part of a batch**, at `QUORUM` and without any fault. If replicas differed, a
   read with `LIMIT` or `GROUP BY` was cut where one replica's answer ended, and continued in a later round, so
   it joined two states of the partition. `GROUP BY` then returned a batch's second version as the newest. The
   simulation checks each cell alone, and the previous check, with batches of two rows, missed it. Fixed in `adc23ce`: the
   read starts again with wider limits.
2. **A delayed duplicate restarts a TTL.** A hedged write that waited at a paused node outlived its
   acknowledged copy by the length of the pause. That follows from the protocol, which sends no expiry time. It is now documented.
3. **The benchmark's timestamps blocked purging.** See [soak.md](soak.md).
4. **A damaged layout file stopped a node for good** during a change of its core count (seed 27709 at
   `d58d57e`, the only failure of 35,000). Fixed in `0c191e6`.
5. **The C++ client could report `Unavailable` for an applied write** (seed 30409 at `44ab2ef`, the only failure
   of 100,000). One attempt timed out, the last node of the route began to drain while the statement was prepared
   again, and the new route had no record of the first attempt. Fixed in `7eb30a7`; `ClientOutcomeTest` fails without it.

The soak found a sixth, fixed in `837b946`: `compare-replicas` reported false differences during a purge round.
See [soak.md](soak.md#the-failed-comparisons).

### Changes to existing tests

Every change from `722b9dc` to `8a44c9e` to `tests/faults` and `tests/simulation` was reviewed, and the changed
assertions of the unit and integration tests. No fault or simulation test is less strict, and `tests/faults` is unchanged. The
simulation also adds decommissions and changes of the replication factor to running transitions; the rest is renaming.
One planted bug's pattern was updated to match the code. The simulation was not run on the planted bugs again.

## The second check

Three to six real processes with one to three cores, and three replicas. Four client processes speak
CQL without a driver, so nothing is retried. They pipeline bursts of up to 64 requests, so that reads
share a check, on 1,500 skewed keys and on new keys that are read before and after their first write.
They send puts, TTLs, batches, three kinds of deletes, reads and scans, at `ONE`, `QUORUM` and `ALL`. One
key gets bursts of 48 identical reads on every node, which are about 60% of all operations. Occasional
bursts of 7,000 or 20,000 requests cause shedding.

Local faults: `SIGKILL`, `SIGTERM`, `SIGSTOP`; one-way and two-way partitions; an emptied disk, also during
a partition and with kills during its rebuild; a rollback of a disk, of one core, and to a copy taken
during a rebuild; flipped, truncated or zeroed logs; flipped SSTables; two damaged replicas at once; new
core counts, also interrupted; two concurrent joins; a replacement with a join; a decommission while a
node is down; a removal. Before most disk faults one replica is stopped so that two copies exist, and the
other holder is down when the damaged node returns.

On five machines: power loss of one node and of all, a restart with another core count, a pause, a 2:3
partition, and the destruction of a machine while another was cut off. It was replaced with an empty
disk, and a further node lost power 4 s after its start.

| Commit | Where | Runs | Operations | Fault scenarios | Violations |
|---|---|---:|---:|---:|---|
| `6524d8a` | One machine | 2 | 2,456,135 | 20 | None |
| `ac7c474` | One machine | 3 | 3,413,113 | 23 | None, after the correction in finding 1 |
| `5d62c38` | One machine | 1 | 1,442,694 | 9 | None |
| `5d62c38` | Five machines | 1 | 2,034,496 | 6 | None |

Later commits were not run. The build was `dev`, with 128M or 256M per core, and locally without idle
polling and stall reports. Two runs lowered the cache size and `hot_key_rate`, and either the purge margin
or `max_queue_delay_ms`. The others used the defaults.

**The checker can fail.** It detects 13 violation kinds in handwritten histories. A server whose batched
reads ignore the checker's answer gave 157 stale, missing or resurrected rows in three partition
scenarios. Two pause scenarios did not expose that bug, so pauses alone are a weak test of tracked reads.

### Findings

No wrong answer was found. `docs/manual/guarantees.md` lacked two exceptions that other pages state, and now has them.

1. **`Overloaded` has two meanings.** A shed write is applied nowhere, but one that met a full commit log
   queue may be applied, and only the message tells them apart. The checker first assumed the former for
   both, and reported 3,288 violations in one run. All disappeared when those writes counted as unknown.
2. **A deleted row can return** if an older write waits at a paused node for longer than
   `gc_grace_seconds` plus `purge_margin_s`, by default over 10 days. The simulation found this.

### Changes to existing tests

Every change from `6a54f21` to `c913b38` to an existing test, checker or injector in `tests/faults`,
`tests/simulation` and `tests/integration` was reviewed. No history checker changed. Three changes narrow
a test, each to a documented limit of the product, so these are **not** as strict as before:

| Change | What is no longer tested | Verdict |
|---|---|---|
| With fast purging, requests that wait over 1 s at a paused node are dropped (`df33cc7`, `6be9fc8`, `1159c6a`) | Finding 2. Seeds failed, and the promise was narrowed rather than the server changed. | Acceptable: the server cannot tell such a write from a backfill. Other seeds still deliver them. |
| 20,000 pipelined requests run with `max_queue_delay_ms: 0` (`022b866`) | That the defaults answer them all without an error | Acceptable: shedding is intended, and `NodeTest.LongQueueIsRejected*` covers it. |
| Random corruption skips marker files and unused log sectors | Damage to unused sectors | Acceptable: markers are empty, and the old injector skipped unused space too. |

The others are as strict or stricter. Disk losses now hit any node and several at once. Waiting for a lost
vote to be replaced limits only those new cases. A rollback that is never verified now fails a seed with
topology changes too, although that wait grew from 60 to 120 simulated seconds. Seeds must also end all
rebuilds, complete a schema change and reach the coverage probes. No planted bug was removed.

## The first check

It recorded 2,608,861 operations in 125 fault scenarios, up to `62a4aeb`, and found:

1. **Damaged replicas discarded all data.** After a purge round, a damaged replica discarded its range
   as soon as its sources were up. One flipped log byte on each of three nodes left 0 of 200
   acknowledged rows, and a healthy status. The simulation damages only one node, so it could not see
   this. Fixed in `49b38f3`: the nodes refuse those reads until `accept-data-loss`, and then had all
   200 rows. The cost is that two damaged replicas of a range need an operator.
2. **A crash loop hid a rollback.** 34 starts without a witness evicted the boot that the witnesses
   knew. 44 of 200 rows were then missing at `QUORUM` with all nodes up. Fixed in `a5972cf`.
3. **Damage to the last second of the log passes for a torn write.** While the other holder is down,
   `QUORUM` reads miss those writes, deletes included; its return heals that. Fixed later by
   sector checksums; see [commit-log.md](../design/commit-log.md).
4. **A batch on one partition can be visible in part.** One read at `ONE`, just after a partition
   healed, returned one of the two rows of a batch. Repair and read repair copy single rows, which is
   the probable cause. Fixed later for partitions of up to 256 KiB; see
   [repair-isolation.md](../design/repair-isolation.md).
5. **A rebuild never finished after ring ranges were joined**, because the purge fence refused its
   rows. The build lacked `a365e02`; the same faults pass with it.

A replica now checks every ring range of a scan, and those 40 seeds pass. The check was not repeated after that fix.
