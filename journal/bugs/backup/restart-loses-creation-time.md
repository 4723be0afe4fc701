# A restart before the first purge round fails a restore

**Found by** an independent model that tested restores of [snapshots of 0.1.0](first-release-snapshot-skips-check.md).

**Symptom.** In a new cluster, a table was written and a node restarted before the first purge round. The restore of an old snapshot into that table then needed `--allow-purged-deletions`, although nothing was purged.

**Cause.** A first write is dated by the previous purge fence or the table's creation. There was no fence, and the creation time is only in memory, so the write was dated at 0.

**Fix.** Until its first purge round, a node saves the same creation times to a file. Without that file the date is 0 again, which is the safe error.

**Cost.** One synced write for each table that is created before that round.

**Test.** `FirstWriteTimeTest.RestartBeforeTheFirstPurgeRoundFailsNoRestore`.

**A first landing was withdrawn**, because its file write shifted the simulated schedules of `DiskOverloadTest` and `CoreCountTest`, which depended on them.
