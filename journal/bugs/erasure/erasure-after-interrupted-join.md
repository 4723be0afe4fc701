# erase-deleted-data failed after an interrupted join

**Found by** an independent model that tested backups and erasure.

**Symptom.** After a joining node was killed and had completed its join, the command failed with "still in use".

**Cause.** The abandoned stream kept its files for one to two minutes, because idle streams were checked once a minute. The erasure waited for one.

**Fix.** They are checked every second, and the erasure waits for 90 s.

**Test.** `SmallFileErasureTest.ErasureSucceedsAfterAnInterruptedJoin`.
