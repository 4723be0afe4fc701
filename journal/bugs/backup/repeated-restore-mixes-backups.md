# A repeated restore mixed two backups

**Found by** an independent model that tested backups.

**Symptom.** A restore without `--name` failed, and advised a repetition. A newer backup had completed meanwhile, and was written over the partial one: about 3,000 rows instead of 2,000, with status 0.

**Cause.** The repetition chose the latest backup again, and nothing recorded what the tables held.

**Fix.** The [claims](../../design/restore-claims.md) name the backup. A restore without `--name` is refused while any table has an unfinished claim of another one, even with `--allow-purged-deletions`. Each error prints `--name`.
Keeping the name in the node's checkpoint was rejected, because the repetition may run on another node.

**Cost.** After an abandoned restore, later ones need `--name` until its tables are truncated or dropped.

**Test.** `ClusterRestoreTest.RepetitionDoesNotContinueWithALaterBackup`.
