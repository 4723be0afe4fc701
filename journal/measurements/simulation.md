# Whole-cluster simulation

Problem: the promises must hold under any order of faults, and real fault tests explore a few
hundred orders an hour. Virtual machines also keep unsynced direct writes through a power cut, so
they cannot show that a sync is missing.

## The checker

Options: a linearizability search, or lower bounds for each cell. Last-write-wins with unique client
timestamps already fixes the order of writes, so no search is needed. With a key space of 12 rows,
every deletion expands to cell tombstones, and `LIMIT`, `GROUP BY` and paging reduce to "these cells
were passed over, so they were absent". One rule then covers stale reads, short reads and
resurrection. The search was not built.

Durability is checked on copies of the disks, taken at an acknowledgement, so the run continues.

## Cost

A seed takes 0.12 to 0.4 s of CPU time at `-O1` with library assertions, for about 400 requests and
15 faults; the goal was 0.1 s. The profile is flat: `memmove` is 9%, and page faults after `fork`
about a quarter. Freeing a crashed node's objects would need orderly destruction in the product, so
each seed has a process instead. 100,000 seeds take about 10 core-hours.

## What the planted bugs showed about the test

- Random latency alone rarely leaves two replicas each lacking a write that the other has: missing
  short-read protection in `GROUP BY` survived 300 seeds. `rotating_partition` and seeds with mostly
  grouped reads were added for it, and it then failed at seed 807.
- A skipped fence needs a write that outlives a whole disk rebuild, and catch-up hides the damage
  within a second. The wipe fault therefore stalls the other disks first, and the disks are sampled
  at every acknowledgement that spans a loss. It fails at seed 62.
- A planted bug's first failing seed once turned out to fail without the bug too. The script now
  runs that seed on the unchanged source.

## Bugs found in the product

Wrong guess: that a few hundred passing seeds meant much. Every bug after the first two needed
thousands.

| Failed seeds | Bug |
|---|---|
| 6 in 300 | A forwarded request that arrived before the node had metadata crashed it. |
| 1 in 40 | A read repair larger than a log segment failed the read. |
| 3 in 4,000 | Replay to a peer that was not yet in the local metadata crashed the node. |
| 1 in 22,000 | A witness dropped its backlog for the quota. A peer that was then rolled back by under a second relied on its replay, and served a stale quorum read. |
| 1 in 22,000 | The founder of a cluster had never heard a witness, and so never recovered from corruption. |
| 3 in 100,000 | A log batch whose sync had failed was replayed, trusted, and lost at a later power cut. |
| 3 in 100,000 | A replica that had passed a write on by replay and was then rolled back did not get it back. |
| 1 in 100,000 | A rollback to a copy taken during a rebuild skipped the purge check, and resurrected a row. |
| 1 in 100,000 | Repaired rows that arrived before the node had metadata crashed it. |
| 1 in 100,000 | The fix for the lost replayed write sent such records on again at every restart, so their number grew with each one, and a node was not verified within 60 s. |
| 1 in 100,000 | A former replica replayed writes from before a purge fence to an empty disk, and resurrected a row. |

## A bug in the test

Three of 22,000 seeds reported stale reads after a rollback. The fault injector meant to restart the
node into a healthy cluster, but a witness that was still draining stopped afterwards, and the wait
for it timed out silently. That is the case that the guarantees exclude. The injector now restarts
such nodes, and fails the seed if the wait, or the node's verification, times out.

## Four seeds that did not finish

Wrong guess: a livelock of topology changes. A profile showed 76 to 94% of the time in the fault
injector. Before a rollback it waited for all other nodes to serve, and cut the power of the stopped
machine again every 1.2 ms. A joining node does not serve while another node is down, so that went on
for 60 virtual seconds. Without the real-time limit, all four seeds pass at `790f920`, in 2 to 5
minutes each. The injector now waits until the members answer as witnesses.

## Review of changes to the test

Each was reviewed by a model that had not written it.

| Change | Verdict |
|---|---|
| A rollback waits for draining witnesses. | Right: a stopped witness is the excluded case. But both timeouts were ignored in seeds with topology changes, and every rollback met a healthy cluster, which is weaker than the promise. The timeouts now always fail, and a rollback that all peers have observed runs with any of them down. That found a resurrection within 300 seeds. |
| A schema change may time out. | Right under faults, since its outcome is unknown. But nothing required one to succeed ever. One must now succeed after the faults, and all nodes must agree on it. |
| A second node loses its disk only once the first has its vote back. | Right: otherwise a majority of the voters has lost its Raft state. |

A later review, again not by their authors, covered all other relaxations of the tests.

| Change | Verdict |
|---|---|
| No disk loss follows a concurrent one that corrupted a commit log (`ac7c474`). | Accepted after undoing it: 1 of over 2,500 biased seeds failed. Damage in a reusable segment was reported 30 s later, at a restart that coincided with the rollback of another node. That is two losses at once, for which `docs/manual/recovery.md` requires `accept-data-loss`. No answer was wrong. |
| With fast purging, client requests that wait over a second at a paused node are dropped. | Accepted. Three of 180,000 seeds had executed a write 3 to 21 s late, after a newer deletion had become purgeable, because a paused replica does not stall the next round. These seeds set `gc_grace_seconds` to 0; the default allows 10 days. A server cannot tell a write that the network delayed from a backfill. Other seeds deliver such requests. |
| `suspension` waits for a rebuild before it replaces a node. | Accepted: otherwise two copies of a range are lost, which no promise covers. `disk_wipe` with `topology_change` still overlaps rebuilds with joins and decommissions. |
| The final scan of batches had a timeout of 2 s (`9b13791`). | Undone: the scan now uses a connection without a silence limit. |
| `WriteSurvivesManyFencesDuringATransition` closes the fifth of ten connections after its handshake (`83755f4`). | Accepted. It fails with a retry limit of 8 instead of 32. Ten closures before any handshake test the backoff from an unreachable peer, which is intended. |
| The test of the hot-key limiter starts the limit with eight rejections instead of one (`2d556f1`). | Accepted: that is the changed behavior. The tests fail if one step starts the limit, and with a target load of 0.8. |
| The same test lost its assertion about writes (`95bf209`). | Undone: `LimitOfWritesFollowsTheLoadAlone`. |
| The coalescer's test sends 8 reads every 120 us instead of 2 every 30 us (`95bf209`). | Accepted: the rate and the assertions are the same, and it fails if a read joins a batch that has started. |
| A routing test takes ten times the samples. | Accepted: it still requires 10%, and routed requests must still have no miss at all. |
| An idle node may send 72 frames a second instead of 50 (`de78bb9`). | Accepted by reading: the bound follows from the calls of a node, and does not depend on the cluster's size. |

## Tracked reads need biased schedules

Catch-up closes the window of a wrong tracked read within milliseconds. `replica_divergence` postpones
it, and drops messages. That alone caught rule 5 and a reused check, but not rules 1 and 2, in 400
seeds: in a burst, the stale replica coordinates some write itself, and its reads then become classic.
Bursts of one or two writes, a check that is delayed until a write has overtaken it, and a restart
after the witnesses have confirmed the write caught both at the fourth seed.

Counters showed what was hardly exercised: 19 coalesced reads in 300 seeds, because a key becomes hot
only 250 ms after a burst. `hot_partition` raised that to 444 in 400. CI now fails if one is zero.

## Losses on several nodes

The checker has no exception for them. Instead the injector never destroys a last copy: a second node
fails either after the first has recovered, or at once, when an undamaged replica or an undamaged log
has every write.

| Failed seeds | Bug |
|---|---|
| 1 in 300 | A disk from before the first purge round served a deleted row to a peer. |
| 1 in 80,000 | A leaving replica with old metadata returned a stale tracked read, because its checkers no longer had anything pending for it. |
| 2 in 80,000 | A rolled-back witness reported a boot of a disk that its peer had since replaced. The peer rebuilt again, and both waited for the operator. |
| 1 in 80,000 | With five replicas, each restart sent every copy of a write again. One write had 500 copies after 6 restarts, and a seed exceeded its time limit. A replay now skips identical records. |
| 1 in 1,500, biased | An old copy of an empty disk had no witnessed boot, passed for a first boot, and skipped the purge check. |
| 1 in 100,000; 4 in 4,000, biased | An old disk whose purge state was damaged fetched the state from its peers, and then matched them. |
| 1 in 4,000, biased | A rolled-back node kept the rows of a range that it had handed over, and served them when it gained the range again. |
| 2 in 100,000; 4 in 4,000, biased | Joining nodes became voters. A cancellation removed two at once, and with one lost disk the metadata log had no majority. |

"Biased" seeds enable a few related fault kinds with `--only`. They found these bugs 25 to 100 times
as often as the default mixture, so run them too.

## Sweeps

| Commit | Default seeds | Failed | Biased seeds | Failed |
|---|---|---|---|---|
| `659c1c1` | 80,000 | 18 | | |
| `ac7c474` | 100,000 | 4 | 16,000 | 9 |
| `6be9fc8` | 100,000 | 1 | 16,000 | 1 |
| `1159c6a` | 100,000 | 0 | | |

The last three rows use the same seeds. The last two failures were late client writes again. Wrong guess: overlapping pauses. The injector had
not dropped the requests of connections that the client had already closed. Both seeds pass at
`1159c6a`. A late write can also leave replicas different for as long as one of them keeps the
purgeable tombstone, because repair ignores it.

## Cold keys

100,000 seeds passed while a copy of a range copied nothing; see [independent-check.md](independent-check.md#why-the-bug-was-missed).

| Addition | What it caught |
|---|---|
| The fault `suspension`; keys written once, read through each node at each step, and from the stores after recovery | That bug, in 4 of 100 seeds with only this fault |
| Stores read at every step, and 16 keys written at `ALL`, which no serving replica may lack | That bug, in 3 of 60 default seeds |
| One cold key in 15 has 6 KiB, so that its span is streamed | A file copy that does nothing, at seed 18; not tried without this |
| Transitions while a minority is stale | A lower replication factor that copies nothing: 1 of 600 seeds, after none of 1,500 |
| A failed write counts once a quorum read has returned it | Two defects of the product, in 4 of 7,000 and 1 of 2,500 seeds, after 18,000 had passed |

A seed now takes about 0.35 s instead of 0.25 s. `skipped_fence` passed 1,500 default seeds, and fails at seed 71 with only
`disk_wipe`, which it now names. A stream that skips unconfirmed sources passed 2,100 seeds; `tests/audit` catches it.
The planted bugs were linked by a temporary script instead of `run_planted_bugs.py`, and ran before `e2d2e96` and the later fixes.
Only `read_joins_started_batch`, whose pattern had to change, ran again at `1e8b1ba`.

The new checks had false alarms, each corrected after its seeds failed. A second model accepted all but the first.

- The final scan of the batch table took 3.5 s on 11 nodes, and the test's session closes a connection after 3 s. It now has a shorter timeout.
- New replicas with handover metadata lacked a write that followed the transition's cancellation. Their reads were still joint.
- A key that a read had returned in the copy stage was required at the start of the handover, which is what delivers it. It is now required at the cleanup.
- A decommission started after the test had declared the topology settled.

The `suspension` schedule also once replaced a node while another was rebuilding, which loses two copies. It now
waits for the rebuild.

## Schema changes, full disks and error codes

100,000 seeds passed on a server that lost acknowledged writes after `DROP` and `CREATE`. The simulation changed only
tables that nobody used, left a full disk up to 64 KiB, and took only `Unavailable` to mean that nothing was applied.

| Option | Outcome |
|---|---|
| Drop and truncate the table of the main workload | Every check of disks and replicas would need table generations, and the next write hides a lost one. Not built. |
| Send the requests through `client::Session` | It avoids a node that has just failed, retries, and rewrites errors after a retry. It also does not report the write type. |
| Rows that are inserted once, sent to chosen nodes without retries (chosen) | One interval rule covers tables and columns: a write must be present unless an erasure overlaps it, and absent if it precedes one. |

A schema change without an outcome may be applied at any later time, which would void all later checks of its table. So
an acknowledged `CREATE` or `ADD` counts as the outcome of the `DROP` before it, and otherwise a new table is used.

On the server of `83755f4`:

| Fault kind | Failed, of 60 seeds | Violations |
|---|---:|---|
| `table_change` | 57 | Lost rows and values, rows of a dropped keyspace, a `bigint` read as a `double`, empty pages |
| `write_overload` | 53 | Rows of batches that got `Overloaded`, `Invalid` or the rate-limit error |
| `disk_exhaustion` | 22 | No `QUORUM` read after a restart |
| `batch_outage` | 6 | Incomplete batches after a timeout of type `BATCH`. None failed until batches also arrived after the nodes had stopped. |

They then found these defects in the fixes:

| Failed seeds | Bug |
|---|---|
| 17 in 150, biased | A full node that restarted dropped its backlog and could not be verified. A healthy node that restarted waited for ever to copy from it. |
| 8 in 100, biased | A coordinator that had missed a `DROP` stored a batch's record on its own replica before the others refused it. The replay applied the parts whose tables still existed. See [logged-batches.md](../design/logged-batches.md). |
| 2 in 300, biased | A write that a client had read before a concurrent `DROP` was planned again, and ended as `Invalid` or `Unprepared`. |

One check was relaxed after it failed: a logged batch on one partition is not required to be complete after a failure.
It is an ordinary write, and a replica that has missed the `DROP` of a column stores it with the old column, which is then lost.

Overfilling the memory for unfinished writes never gave `Overloaded`, because admission waits for memory first. A queue
of 3,200 small writes behind slow disks does.

With the fixes, seeds 1 to 6,000 of the default mixture pass just before `e017d9f`, and so do 1,500 biased seeds. A seed takes
0.59 s instead of 0.49 s on a busy machine, which includes the changes of the server. `unavailable_for_applied_write` passed
600 seeds, because the coordinator now corrects that error later; the planted bug removes both safeguards.

## Sweeps after admission, background pacing and purging without repair

| Source | Default seeds | Failed | Biased seeds | Failed |
|---|---|---|---|---|
| `e6dff67` | 100,000 | 2 | 32,000 | 0 |
| With the fixes of the first two rows below | 100,000 | 4 | | |
| `94c04d9` | 100,000 | 0 | 16,000 | 2 |

| Failed seeds | Bug | Fix |
|---|---|---|
| 1 in 100,000 | Only its coordinator had stored a write, and lost it with an SSTable block. It copied the span, and only then replayed the write from its commit log. All other replicas then had the write, and no cursor showed that. | A damaged node delivers its backlog to one source before it copies. Waiting for all sources would let one full disk stop the rebuild. A repair mark would not do: the repair can precede the replay. |
| 1 in 100,000 | The test took the documented error of a committed but unconfirmed `DROP` for a failure. | It accepts that error for a `DROP` only, and then requires the table to be absent. A second model accepted this. |
| 3 in 100,000 | A scrub failed with `io_error` at an unreadable sector. The control file, whose reads show that the disk works, was a surplus SSTable that was being truncated. | Up to four control files are tried. |
| 1 in 100,000 | A seed with five replicas, a flood of writes and several restarts exceeded its real-time limit. A replay skipped only identical records, but a write has up to 16 copies that differ in their peers. | A copy is skipped unless it names a further peer. Repeated restarts of five replicas replayed each write 546 times per restart, and now 97 times. |

Wrong guess for the last one: that the limit of 14,000 remembered copies was the cause. The seed did reach 21,000, but with a
hundredfold limit it still exceeded its time. A backlog with copies of over 14,000 writes still clears the table and can send a copy twice.

Two biased seeds failed at `94c04d9`:

- Seed 3252. A node that was cut off held hedged deletions in its admission queue for 2.5 s, five times their timeout, and dated them
  by their execution. With a purge margin of 1 s, they outlived a newer partition tombstone. Only tombstones differed, but an insert
  would have become visible. The default margin is 300 s. Writes are now [dated by their arrival](../design/clock-steps.md#dating-every-write-by-its-arrival).
  That also made a relaxation unnecessary: seeds that purge quickly no longer drop the requests that wait at a paused node.
- Seed 1402. A node that had been isolated during a topology change found its disk older than the purge horizon. Another node was replaced
  during that rebuild, and two spans waited for `accept-data-loss`. Whether the first rebuild was necessary was not examined.

Two planted bugs had stopped failing with their fault kinds, in 100 s on eight cores each:

| Bug | Cause | Now |
|---|---|---|
| `partial_batch_is_denied` | The rate limit now refuses a request before any part is sent. | It fails at seed 61 with `write_overload,batch_outage,disk_exhaustion`. |
| `last_copies_are_discarded` | Unknown. It is rare: two of four searches of 40 s found it. | It fails at seed 83 with only `concurrent_disk_losses`. The bug also removes the new wait for the backlog, which protects the same copies. |

`lower_replication_factor_copies_nothing` fails at seed 201 with `suspension`. All 51 bugs were compiled with the commands of the dev build and
linked by a temporary script, and the unchanged program passes each first failing seed.

## The sweep of `60c2c90`

Seeds 1 to 100,000 pass. So do 20,400 biased seeds: seeds 1,201 to 3,400 of the two combinations above, and 50 seeds each of 320 random
draws of 3 to 5 kinds, of which at least two were among the losses, topology changes, pauses, isolation, divergence and table changes.

`run_planted_bugs.py` caught 50 bugs with their listed fault kinds, the latest at seed 833. It had not caught `no_short_read_protection`
after 6 minutes on eight cores with the default mixture, which caught it at `94c04d9`; why is not known. With only `rotating_partition`,
5 of 262 seeds catch it, so the list now names that kind.

## Sweeps after address changes, idempotent replay and compression

Each biased combination has 3 to 5 kinds, at least two of them among the losses, address changes, disk clones, topology changes, pauses,
isolation, divergence, table changes and disk exhaustion.

| Source | Default seeds | Failed | Biased seeds | Failed |
|---|---|---|---|---|
| `6a29170` | About 33,000 | 1 | About 5,700 | 0 |
| `3290fea` | 100,000 | 0 | 19,410 | 1 |
| `bd97e8c` | 100,000 | 0 | 16,000 | 0 |

| Seed | Bug | Fix |
|---|---|---|
| 4319 | The record of a logged batch was only on a disk that a copy replaced. It returned after some ranges had been purged past the batch, and only the other mutations were replayed. | The batch is [dropped whole](../design/logged-batches.md#a-record-on-a-superseded-disk). |
| 313058 of `concurrent_disk_losses,disk_rollback,table_change` | A voter was rolled back while the leader, its only witness, was down. Its next restart exposed that while another voter had an empty disk, so the metadata quorum was lost. | A node [asks the other voters as they return](../design/metadata-log.md). |

All 63 planted bugs are caught at `bd97e8c`. The 59 that need seeds were built with `--build-only`, and searched on several machines with the
script's `find_failure`; the unchanged program passes each failing seed. 54 fail within 202 seeds. The others fail at these seeds:

| Bug | Seed |
|---|---:|
| `no_short_read_protection_in_groups` | 512 |
| `pending_set_forgets_flushed_writes_at_restart` | 682 |
| `lower_replication_factor_copies_nothing` | 994 |
| `last_copies_are_discarded` | 1,035 |
| `replanned_write_is_denied` | 2,699 |

## The timeout of a seed

A seed that needs 47 s of CPU time with sanitizers exceeded its limit of 120 s of wall time on an overloaded machine. The limit now counts CPU time: a seed has one thread and never blocks, so a hang still reaches it. After a review by an independent model, 900 s of wall time still end a blocked process.

## Seeds for the mechanisms of 0.4.0

The first sweep of all of them together, 3,000 seeds at `cefcb5f0`, found [one outage](../bugs/purging/skipped-tombstones-above-the-floor.md).

`SimulationSeeds` had failed at `cec4a8bb` and passed afterwards. Its 100 seeds all pass there: the run lacked the counted event "read repair copies".
Seeds made a large partition differ so rarely that they also missed nine of the ten planted bugs of repair, and a client's read seldom met the milliseconds in which a store had a part of a batch.
`large_partition_copy` creates the difference, and reads each store within two round trips of every repair mutation. A run of that kind alone now requires the event.

| Planted bug | Fault kind | First failing seed |
|---|---|---:|
| `large_partition_is_repaired_in_parts` | `large_partition_copy` | 1 |
| `read_repair_copies_the_slice_of_a_large_partition` | The same | 1 |
| `copy_installs_only_its_first_part` | The same | 4 |
| `copy_reads_the_current_partition` | The same | 8 |
| `import_keeps_cached_rows` | The same | 53 |
| `copy_marks_no_other_replica`, `read_ignores_a_concurrent_import` | The same | None of 60; they keep their directed tests |
| `write_during_the_copy_omits_the_normalized_key` | `legacy_key_move` | 9 |
| `mover_needs_only_one_replica` | The same | 65; none of 100 until the moving node was usually the stale one |
| `one_witness_verifies_a_voter` | `disk_rollback`, with a schema change among the lost writes | 2 |
| `moved_node_fences_no_predecessor` | `disk_clone` | 36 |

The purge checker accepts a difference that consists only of tombstones in seeds with late writes. In 120 seeds with `client_partition`, each such tombstone was written after the horizon, with a timestamp below the floor: a late deletion, which revives nothing.

## The cost of a seed

A seed takes about 1 s of CPU time on a busy machine, so 100,000 take about 28 hours. The profile is flat: copies of bytes take 10%, the allocator 6%, page faults 5%, copies of the purge state 5%, and no other function 2%.
Each comparison ran both variants side by side, three times.

| Change | CPU seconds before | After | Verdict |
|---|---|---|---|
| `MIMALLOC_LARGE_OS_PAGES=1`, 20 seeds | 26.2, 24.8, 25.3 | 24.1, 22.9, 22.9 | 8% less. Set it for long sweeps |
| The `release` preset instead of `dev`, 30 seeds | 24.3, 23.9, 24.6 | 22.1, 21.7, 22.1 | Rejected. It saves 10%, takes 36 CPU minutes to build, and lacks the standard library's assertions |

## Sweeps from 0.2.0 to 0.4.0

The first two rows are of 0.4.0, and the others of 0.3.0 unless marked.

| Run | Commit | Result |
|---|---|---|
| Seeds 75,001 to 109,500, and 200,001 to 203,000 | `43f900d8` to `ae066c91` | No wrong answer or lost write. One had a wrong error code for a counter, since fixed. Five failed through two mistakes in the simulation, also fixed |
| Seeds 14,501 to 74,500 | `61ec55f9` to `de6d3ccf` | One [wrong read](../bugs/clocks/backdated-tombstones.md), since fixed, and six outages. Two more failed only because the purge check used a stepped clock |
| Seeds 1 to 55,000 | `f1f9ac0` | No wrong answer or lost write. Three fail with an outage after a full disk |
| Seeds 55,001 to 60,000; the first 2,000 again | `d221a5c`; `818dba8` | All pass |
| Seeds 100,001 to 104,000 | `194198a` | One fails, because a damaged disk without its backlog [waits for the operator](../../docs/internals/recovery.md#copying-a-range) |
| 2,500 seeds with `--only disk_rollback,disk_corruption,disk_exhaustion,flush,kill` | `7469e90` | One fails with that wait. One forked the metadata, which `60eadc7` fixes |
| The 71 [planted bugs](../../docs/internals/testing.md#planted-bugs) | `9e2e314`, `66d5c69`, `52476b7` | All are caught; `last_copies_are_discarded` only since it also removes a later delivery check |
| Seeds 1 to 100,000, in about 17 core-hours | `bd97e8c` (0.2.0) | All pass; not repeated since |

The last 16,000 seeds of 0.4.0 had one failure, seed 116495 of `4f3df4c1`. A node had moved and returned, and then started from an image from before both moves while its peers were down.
It later learned its own newer address claim, took that for another process, and exited. That is safe, and a second start succeeds, so it was left as a known issue.

## Failures in the sweeps of 0.5.0

**Seed 2098 of `05c591b6`: a mistake in the simulation.** A node left the cluster, was started again, and correctly refused to start.
The list of allowed exits had only the message of a node that learns of its removal from its peers. It now has both, and the seed passes.

**A rollback that is reported after 18 s: no stale read.** In a seed with topology changes and disk losses, a node returned to an image that was 0.3 s old.
Only a joining node had observed it in that time (log sequence 469; the two other replicas had at most 424), and the joining node was then down.
The node served no read of the cold keys for 16 s, until both other replicas had replayed the lost writes. Its store then had each of those keys that was checked, including all eight of the lost 0.3 s.
When the joining node returned, it reported the later position, and the node began a copy that it did not need. The simulation had just wiped a second disk, so that copy waited for `accept-data-loss`, and the seed failed.
The simulation still counts a node as recovered before a joining witness has checked it.

**Seed 6684 of `85efcfc1`: a mistake in the simulation.** The simulated operator tracked only its last command. A cancellation ended while an earlier `decommission` was still being repeated, so the scenario took the topology for settled, and the node then left as requested. It now tracks all commands; the schedule of that seed had changed by then, so it could not confirm that.

**Seed 293 of `331741a0`: a mistake in the simulation.** The liveness check needs 32 consecutive requests at `ALL` to succeed, in one of about 35 attempts. This seed has five replicas, a request timeout of 100 ms,
and spikes of up to 50 ms on a fifth of all segments, which continue after the faults end. The first guess was stuck send pacing. A patched build repeated the check in the same cluster:

| Condition | Attempts that passed | Mean send interval |
|---|---|---|
| Unchanged | 8 of 60 | 1.2 and 2.0 ms |
| Pacing off | 7 of 60 | 0 |
| Spikes off | 30 of 30 | 0.04 ms |

So the verdict was chance. The check still runs as before. If it fails where two spikes can reach the timeout, one more attempt runs without spikes, and must pass.

**Earlier sweeps of 0.5.0.**

| Seeds | Commit | Result |
|---|---|---|
| 1,001 to 15,120 | `05c591b6` to `4382281c`. The last ran 2,600 of them | No lost write. Seed 12745 gave a wrong answer, and two failed through mistakes of the simulation. All three causes are fixed |
| 4,900 with a few related fault kinds | The same | All pass |
