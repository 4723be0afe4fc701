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
