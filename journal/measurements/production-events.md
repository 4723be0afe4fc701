# Production events on 40 nodes

## Question

Does any request fail whose coordinator and quorum are healthy, and does any ordinary event need `accept-data-loss`?
[`tests/campaign`](../../docs/internals/fault-tests.md#production-events) answers that with 100 random events on 40 one-core processes in three racks,
at 300 requests per second. One machine is dead during half of the events. All runs used the `dev` build, data on tmpfs, and 32 cores with a load average above 100.

## Runs

| Seed | Requests | Wrong answers | Failures with a healthy quorum | Events that needed `accept-data-loss` |
|---|---:|---:|---|---:|
| 1, before the fixes below | 256,922 | 0 | Up to 4 writes after some restarts. Timeouts in five events, while other tests saturated the CPUs | 0 |
| 2 | 256,547 | 0 | 0 | 0 |
| 3, with a load average of 200 | Ended after 38 events | Not checked | One write and one read timed out. Then a rebuild waited for the dead node: see below | 1, or the return of the dead node |

## What was found

- **A forwarded write failed at a replica that had just restarted.** That replica refused to coordinate until its disk was verified, and the refusal
  reached the client. It now makes the sender try the next replica. Clusters of three nodes never forward, so no earlier test showed it.
- **An empty node coordinated forwarded reads before it had the purge state.** The peers refused its read repairs. If the replay of such a record ran as
  part of the first verification of a peer, it counted as a dropped write, and the pair needed a comparison of all data. A separate script saw that in 1 of 12 disk
  replacements at 6,000 requests per second. The node now passes those reads back. Marking single partitions, the earlier fix, had removed only the other cause.
- **`repair` failed when a node was suspended or resumed during it**, because that ends all purge rounds in progress. It now repeats those ranges.

**A disk that was lost soon after a join beside a dead node was not rebuilt** (seed 3, 3 s after the join). The campaign avoided that window until
[it was closed](../bugs/recovery/waiver-of-a-joined-node.md).

## Wrong guesses and limits

- The first trial kept its data on a disk that builds were using, and had write timeouts of 2.8 s. They did not recur on tmpfs with idle CPUs, but their cause was not proven.
- `/ready` looked like the end of an outage. A node that was paused for over 13 s passes it before it learns of its suspension, so `status` now shows suspended members.
- A node counts as faulty until it is ready. So the campaign bounds the time of a recovery only by two minutes, and the rate is too low to show latency.
- A join in the rack of a dead node still waits for that node if it gives up a range. The campaign avoids that case.

## Overlapping events

[Pairs of events](../../docs/internals/fault-tests.md#overlapping-events) ran on 34 + 6 processes in two datacenters, at up to 150 requests per second, with request timeouts of 4 s.
They used the `dev` build and data on tmpfs. Two to six fleets shared 32 cores with other work, at a load average of 80 to 230.
Each pair is two events, of which four planned reboots were skipped. The decommissions after the joins (75 groups of six) are not counted.

| Code | Seeds | Pairs | Requests | Wrong answers | Failures with a healthy quorum | Increments in flight on a failed replica | `confirm-disks` |
|---|---|---:|---:|---:|---|---:|---:|
| "Let the work that frees space or completes a read stop last on a full disk" | 1 to 3 | 82 | 283,625 | 0 | 574, all increments | 94 | 3 |
| The same, with drafts of "Refuse the requests that a node cannot finish" and of the probe of leaders | 4 to 6 | 82 | 355,030 | 0 | 267 without CPU, no other | 5 | 2 |
| "Refuse the requests that a node cannot finish", with the probe | 7 to 9 | 83 | 338,317 | 0 | 132 without CPU, 8 others | 2 | 1, and one run that needed it unexpectedly |
| "Probe a silent leader before an increment is sent to it" | 10, 11 | 27 | 108,812 | 0 | 18 | 3 | 0 |

**Without CPU** means two minutes in which six independent fleets failed together, while their cores waited 1 to 4 s at a time for a CPU. Two runs ended then, because a scan of a refresh kept timing out.
One of those scans first timed out about 40 s earlier, and another once afterwards. Their cause is not proven.

The six expected uses of `confirm-disks` followed a reboot and a data peer's disk loss within 15 s of each other.

### What was found

- **[A broken link failed increments](../bugs/counters/broken-link-fails-increments.md).** That explains most of the first row, and is fixed. The rest of that row were increments beside stopped or new nodes.
- **Joining nodes refused three increments** during a cut of the second datacenter. Their counters were older than `purge_margin_s`, and a starting node refuses such timestamps until it has caught up with the metadata log. Open.
- **Six reads failed beside a read-only disk and a broken link**, in two pairs, with the disk's write error. A read repair on the failing node is the unconfirmed guess. Open.
- **A reboot needed `confirm-disks` 16 s after a peer's disk loss.** The peer had been suspended for 2 s when the disk of the rebooted node became read-only, and both started together. The waiver was missing or void. Open.
- **A join during a cut suspended a node of the second datacenter**, and 17 requests failed when the link returned. That was a known issue.

So the aim of 200 events without such a failure was not met in one run.

### Wrong guesses and limits

- Alias writes failed with "requires 5 replicas" in the first trials. Their binary lacked the fix for joint quorums, and those trials are not counted.
- The tables are small, so a join or rebuild lasts seconds, and a fault often misses its copy.
- Bids are `IN` queries on one connection. The C++ client is not part of the load.
- A refresh repeats its statements until they succeed, so their failures are printed but not counted. No read checks that a write has reached the other datacenter, except those at `ALL`.

A review by another model found two excuses of these runs too broad. An increment could fail within 1 s of a replica's planned stop too, and a read through the alias could go back behind any failed write, even without a switch.
Now an outage that began with `SIGTERM` excuses no increment. A read may lack only a failed write that earlier reads returned, and only if a switch separates it from each of them; that is an [open bug](../bugs/aliases/switch-hides-failed-write.md).
The runs above were not repeated with these checks. A fault of any of the three replicas still excuses an increment, because the client cannot tell which one led it.
