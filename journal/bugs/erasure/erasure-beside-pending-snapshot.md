# An erasure succeeded beside a pending snapshot

**Found by** an independent model that tested restores.

**Symptom.** `erase-deleted-data` succeeded on a node whose automatic snapshot waited for a replica. The snapshot then had the values of a dropped column.

**Cause.** The command merged only written snapshots. The stores keep the files of a pending one, and do not know the columns of a dropped table.

**Fix.** The command waits up to 10 s until no snapshot is pending, and otherwise fails.

**Cost.** The erasure must be repeated after the replica has returned, or after `delete-snapshot`.

**Test.** `StorageCommandTest.ErasureFailsBesideAPendingSnapshot`.
