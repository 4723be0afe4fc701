# A restore claimed partitions that it had not written

**Found by** an independent model that tested backups.

**Symptom.** With one value of 5 MiB and a smaller target, the error said that "all was restored" but that partition. Only 3,477 of 11,999 other rows were.

**Cause.** The message described one segment, and was an error that ended all jobs. In the restore of a snapshot, it could likewise hide the failure of another core.

**Fix.** An omission is a part of a successful result. The command reports it after everything else has succeeded.

**Cost.** None.

**Test.** `test_oversized_value_omits_only_its_partition`.
