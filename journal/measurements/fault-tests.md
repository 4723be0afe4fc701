# Fault tests on real processes

## Problem

The simulation runs the server's code on a model of the kernel, and its checker was written beside
it. An independent check needs real sockets, real files, and a checker derived from the promises
alone.

## Decisions

**No driver.** A driver reconnects, retries and reroutes, so its record does not say which node saw a
request, or how often. Each client thread has one blocking socket to one node.

**Floors, not a linearizability search.** Timestamps are chosen by the clients and unique, so each
row's order of writes is known. A read is checked against the highest timestamp that was acknowledged
or returned before it started, in O(log n). An absent row is explained by the oldest delete that is
new enough and had started.

**15% of puts go to a new user.** Under Zipf traffic alone, a lost write to a hot row is overwritten
within milliseconds and never observed. A user that is written once keeps the evidence until the end,
and it lets the files of stopped nodes be checked by token.

**Disk faults need a lagging replica.** With three complete copies, a node that wrongly serves an
empty disk still gives right answers, because every quorum has a good copy. The tests first stop one
node, so that two copies exist, then damage one and cut off the other.

**Replicas are compared without the server's help.** `admin compare-replicas` shares its scan with
repair, so a bug in that scan would hide itself. The tests cut every link and read each node at `ONE`.

## Findings

- `admin repair`, started 150 ms after a partition healed, failed 32 of 37 ranges. The peer had closed
  its side of an idle connection during the partition, and all 32 concurrent ranges used that
  connection before the close arrived. A range is now retried up to three times after a lost
  connection. The test is unchanged.
- Writes failed with a timeout, long before their deadline, while a node joined or left: in 7 of 12 runs
  of the topology test. Several replicas gain ranges at once, and each fence closes that replica's
  connections with the writes in flight on them. A write that loses its connections is now repeated up
  to four times: 0 of 12 runs fail. The test is unchanged.

## Five machines

Five virtual machines with one or two cores each, three replicas, a cluster secret and a password,
tracked reads on, and the clients on a sixth. During 170 s of load: power loss on one node, power loss
on all five, a 2/3 partition, a pause, a one-way partition, and the destruction of the founding node
with its disk, which returned empty 50 s later and rebuilt itself in 1.3 s. A last power loss came
after the load had ended. Then one node was isolated under load, and no quorum request succeeded on it.

The history had 720,000 requests. 96,906 reads from isolated replicas covered each of 32,302 users
exactly three times. There was no violation. Repair found no difference, so catch-up alone had
converged the replicas. These machines keep unsynced `O_DIRECT` writes through a power loss, so the
run says nothing about missing syncs.

## Review of the tests that changed after `83755f4`

A model that had not written them reviewed every change to an existing test or checker. These are the ones that are not plainly
stricter. All were accepted.

| Change | Reason |
|---|---|
| `TopologyFixture::read_partition` plans a read again | Only after `stale_metadata`, a newer epoch and within the same deadline, as a CQL connection does. Every other error and every wrong value still fails, and the simulation runs the real connection. |
| `PurgeFixture::advance_clocks` resets `ConfirmedClock` | These tests step the clock to let time pass, which the server now distrusts. Without the reset nothing is purged, and their checks against resurrection would be empty. `ClockStepTest` steps without it. |
| `TruncationFailsWithoutAllReplicas` is removed | It required a limitation. `RemovalKindTest` requires success with one of three replicas absent and a timeout with a stale quorum, for all four removals; `stale_metadata.py` checks that no row returns. |
| `FullDiskDelaysAChangeUntilSpaceReturns` is replaced | It required the stale schema that lost writes. Its successor requires that the change is applied at once and survives a power loss later. |
| Known differences: overflows, empty literals, FunctionFailure | Each needs an error from widecore with a specific message, or one from Cassandra; none admits a different value. A spurious overflow error would pass, so `ValueTest` pins results at the limits of the types. |
| The differential generator assigns list elements only at a unique timestamp | The order of ties differs on purpose, and `test_cql_results.py` checks it. |
| `ValueTest`, `key_codec_test` and two recorded answers no longer wrap, or use a `time` outside the day | Those inputs are errors now, with their own tests. The parser's refusal of vectors and the unquoted names of `DESCRIBE` changed likewise. |
| The simulation's `BatchWorkload` is replaced by `InsertWorkload` | The same quarter of the seeds has logged batches, and each reply is now checked. They no longer pass through a client that retries. |
| The audit waits 30 s instead of 10 s before its last reads | It now also requires that batches complete, which takes a replay. Its logged batches moved to `appends.py`. |
| `relaxForOldNodes` in the audit | It applies only before the last node is upgraded, and only to promises that `83755f4` did not make. |
| `test_formats.py` skips `*.reserve` | Those files have no content. |
| `BatchPurgeTest` sends batches until one is stored | That depends on random tokens, and is only the set-up. The assertions are unchanged. |

Reading the fixes found three more ways to lose a write, each now with a test: a write with a long timeout combined
acknowledgements that the witnesses took for settled, a [rolled-back replica](../design/metadata-fence.md) served before it had
fetched a truncation, and a pause shortened the TTL of a client with a [slow clock](../design/clock-steps.md).

The speed work that followed changed tests of policies that it replaced: the choice of the checker, sync pacing, the disk
scheduler, admission, snapshots of dropped tables and compaction. No check of an answer was weakened. Three cost limits of `LsmCostTest` were: 1 read per lookup
became 1.05 during appends, 3 recycled files per new one became 2, and 1.5 rewrites of an unread table became 2.5.

Another model, which had written none of them, reviewed these changes again.

| Change | Verdict |
|---|---|
| `CheckerChoiceTest` replaces four `ReadTest`s | Accepted. The pause and the delay now hit the one peer that checks, or they would test nothing. The limits on latency and hedges are unchanged; the even use of both peers was the replaced policy. |
| `test_rejected_writes_store_nothing` replaces `test_rate_limited_batch_stores_nothing` | Accepted. It is stricter for single writes: a rejection must occur, and the stored rows must equal the acknowledged ones. It sends no batch, because batches no longer get that error; `appends.py` and the simulation check batches that are shed. |
| Two `NodeTest`s execute their statement once before the flood | Accepted as set-up; the assertions are unchanged. They no longer cover a flood of a statement that has never had a response. |
| 40% of the seeds with fast purging repair every 2 s, instead of all | Accepted. A constant repair would hide a wrong horizon from delivery cursors, and the new `PurgeChecker` compares each horizon with the replicas' data. Rounds by repair get 60% fewer seeds, and a third of the purging seeds have a `gc_grace_seconds` that lets no tombstone be purged. |
| A failed logged batch on one partition need not complete once a read has seen it | Accepted. It has no record, so it promises what an `INSERT` does; an acknowledged or refused one is still checked. The exemption also covers the table whose columns never change. The audit checks that such a batch is visible as a whole. |
| `Workload::change_schema` accepts the error "a `DROP` or `TRUNCATE` is committed" | Accepted. It does so only for a `DROP`, and then requires that no node has the table. |
| The simulation floods a hot partition with prepared writes on slow disks | Accepted. Only the workload changed, so that it reaches the rate limit again. |

## Review of the tests that changed after `60c2c90`

The verdicts are in [the eighth check](independent-check.md#the-eighth-check). All changes were accepted, except for the accidental deletion of
three planted bugs, which are restored. One narrows a checker: the exemption of reads at `ONE` beside a superseded copy of a data directory.
