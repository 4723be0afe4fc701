# Missing evidence counts as a loss

## Problem

Three known wrong answers had one cause: where a record was absent, the code assumed that nothing was wrong.

1. During a change of `cores`, only the retired directory itself said that stores awaited their import.
   Its removal, or that of a log with the file of its positions, recorded no loss.
2. A snapshot of 0.2.0 records its start but not its end, and omits what was purged meanwhile. Its restore
   was `complete`, although a deleted value had returned.
3. A node that joined during an upgrade recorded the unknown age of its tombstones when the upgrade ended.
   A restart just then skipped that, and a later restore could return a deleted row.

## Decisions

The options were compared by reasoning.

| Case | Decision | Rejected |
|---|---|---|
| Change of `cores` | One file, `core_change`, lists every store that has the only copy of some data. It names the boot that stands for the change in the recovery state. If that boot is unfinished and the file is not usable, all data counts as lost. It replaces two files of each retired directory and a field of the recovery state | The same list inside the recovery state: it is as safe, but ties that format to the steps of the move |
| Old snapshots | The coverage is computed again as if each such snapshot had ended now. If only that finds an outdated snapshot, the state is `unknown` | `incomplete`, which would tell the operator to discard most backups of 0.2.0. The modification times of the files, which a copy changes |
| First-write times | Each start records the time 0 for existing tables, until the file `purge_state_tracked` says that this was done after the upgrade | A flag in the purge state: a peer's flag would arrive with each merge, and says nothing of the local data |

## Costs

- A change of `cores` that an earlier release began makes the node copy all of its data from the other replicas.
- A backup of 0.2.0 from several replicas that is older than `gc_grace_seconds` is `unknown`, so `check-restore` fails.
- A directory of 0.3.0 has no `purge_state_tracked`. So a snapshot that is older than `gc_grace_seconds` is
  restored into another table from before the upgrade only after a `TRUNCATE`, or with `--allow-purged-deletions`.
