# An erasure made a transient read error of a snapshot permanent

**Found by** an independent model that tested the operator's tools.

**Symptom.** Reads of an automatic snapshot got `EIO` during `erase-deleted-data`. The command succeeded, and a later restore had 590 of 900 rows.

**Cause.** The merge shares its reader with `restore`, which skips unreadable spans. It then removed the SSTables.

**Fix.** A skipped span fails the command, and the snapshot stays as it is.

**Cost.** A snapshot with a corrupt block must be deleted before an erasure can succeed.

**Test.** `StorageCommandTest.ErasureKeepsASnapshotWithAReadError`.
