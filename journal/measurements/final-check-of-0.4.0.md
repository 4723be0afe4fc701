# Independent check of the promises of 0.4.0

## Problem

Aliases, counters, `IN` queries with partial results and cluster backups came after [the previous check](independent-check-of-0.4.0.md), and only their authors had tested them.
The audit had last run on an earlier release. A model that wrote none of the server made this check, before and after the last fixes.

## Promises and their checks

| Promise | Source | Checked by |
|---|---|---|
| A `QUORUM` write survives crashes and the loss of one disk, and later `QUORUM` reads see it | Guarantees | All campaigns |
| Any read returns only written values, and nothing of a refused write | Guarantees | All campaigns |
| `QUORUM` reads are monotonic, and a write to one partition is isolated | Guarantees | The audit, the feature campaign, the history recorder |
| Replicas converge; no level is lowered; logged batches complete; deleted and expired rows stay away | Guarantees | The audit, the history recorder |
| An old, empty, corrupt or full disk and a topology change cause no stale read | Guarantees | The audit; old and empty disks and joins also in the feature campaign |
| A read after a switch uses the new table, and one page never mixes two | Refresh | The feature campaign, the audit |
| A refresh loses no write. A late write returns no deleted row and replaces no newer value, or is refused without an effect | Refresh | The feature campaign |
| A logged batch through an alias ends complete or absent | Refresh | The feature campaign, since `d3a1bd86` |
| An increment counts once, or at most once after a timeout. A batch on one partition is whole, with its static columns and deletions | Counters | The feature campaign, the audit |
| A backup has each earlier `QUORUM` write, and whole partitions, also during faults | Cluster backups | The feature campaign, the audit |
| A partial result has complete partitions, and names each that it omits | CQL | The feature campaign |
| No request fails if its coordinator and a quorum are healthy | Production events | The campaign on 40 processes |

The [feature campaign](../../docs/internals/fault-tests.md#aliases-counters-and-cluster-backups) is new, and was written from the manual.
It reports 63,579 violations if its clients send `ONE` instead of `QUORUM`. On `258e76f5` it reports both bugs that were then open.
The history recorder and the 152 reproductions of the bugs of 0.2.0 are scripts outside the repository.

## Results

All runs shared 32 CPUs with other work, at load averages of 50 to 220. Except for the reproductions and the history recorder, their data was on tmpfs.
Each ran once. After `6abe4092`, the order of late writes and the file I/O of snapshots changed, so some were repeated with the `dev` build of `76b30888`.

| Check | `258e76f5` | `6abe4092` | `76b30888` |
|---|---|---|---|
| Production events, 40 processes | 275,103 requests; no wrong answer or unexpected failure | 276,181 requests; the same | Not run |
| The audit, 11 schedules with counters and a restore | 2.4 million operations; no violation, but one schedule did not end | 2.5 million; no violation | 0.4 million in three schedules; no violation |
| The audit, two rolling upgrades from 0.3.0 | 0.4 million; no violation | 0.4 million; no violation | 0.5 million; no violation, but one schedule did not end |
| The feature campaign | **Violations** by aliases and counter batches | 1.3 million requests, 311 alias changes, 17 restores; no violation | 0.5 million requests, 110 alias changes, 7 restores; no violation |
| The history recorder, with schema changes | Only with joins; see below | 0.6 million successful requests, 25 faults; no violation | Not run |
| The reproductions | 149 of 152 hold | 149 hold | 149 hold |

The last change, `d3a1bd86`, completes failed logged batches in the tables that an alias adds. It was checked with its `dev` build:

| Check | Result |
|---|---|
| The feature campaign, which now also interrupts logged batches on three partitions | 0.6 million requests, 105 alias changes, 12 restores, and 6,678 batches with an unknown outcome; no violation. One run on `76b30888` left 17 partial batches |
| The audit's schedules `processes`, `aliases` and `upgrade` | 0.4 million operations; no violation |
| 12 partly applied batches whose records 0.3.0 had written | All were completed after the upgrade, also beside a node that still ran 0.3.0 |

The other schedules, the production events and the reproductions were not repeated on it.

Three of the reproductions are expected not to hold. A stock driver's delayed write restarts its TTL, and expired values stay in the log; both are known issues.
The third needs a mixed cluster with 0.1.0.

## Findings

1. **The bug of late writes also lost data.** It was known that a backdated write could return a deleted row. A backdated *deletion* also removed a newer, acknowledged value,
   because the load had lowered that value's timestamp. `4f3df4c1` fixes both.
2. Two schedules of the audit timed out in waits that are documented. A moved voter beside an emptied one needs `confirm-disks`, and during an upgrade an emptied node needs its `host_id`. Both were [corrected](review-of-changed-tests.md#tenth-review).
3. Under a saturating load on busy CPUs, a join took between 6 and 103 s, with about 35 MB of SSTables in the cluster. The previous check suspected frequent `DROP` and `TRUNCATE` statements of a slow rebuild,
   but a join without any took 36 s. The cause is still unknown.
4. With `max_replay_rate = 64K`, a handover took up to 223 s. It presumably waits for the throttled backlog.

## Wrong guesses

- **The history recorder reported lost writes during joins**, in four runs of four on 0.4.0, and not on 0.3.0. The joins were irrelevant. Each of the 15 examined reports was a list that was
  assigned twice with one timestamp: one list now wins, and the recorder expected both. The reports of the first two runs had already been deleted. The recorder no longer sends that case, and still detects dropped writes.
- Two reproductions reported that tombstones were not purged. Their tables lacked `max_write_age_seconds`, which now delays a purge too. The same omission lets a script pass without a purge,
  so all scripts now set it. Their rollbacks also delete the position file, so that they still reach the witnesses.
- Four reproductions needed a step that is now refused or waits: two renames of a field, a write below the timestamp floor, and a change of `cores` beside a dead node.
  Their copies accept the refusal, measure the purge by the size of the SSTables, or run `confirm-disks`. No second model has reviewed these copies.

## Not checked

- Separate machines, and clock steps or a real power loss under these workloads. Only some reproductions have the last two.
- Backups to S3, and restores into another cluster.
- Aliases with collections, TTLs, writes at `ONE`, or several datacenters. So the feature campaign could not show the duplicated list element that `a564e4ed` fixes.
- Increments at `ONE`, and deletions that overlap an increment.
- The C++ client and datagrams, except in some reproductions.
