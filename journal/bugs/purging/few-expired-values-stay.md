# A few expired values or dropped columns stayed in SSTables for ever

**Found by** an independent model that tested the storage engine.

**Symptom.** On a cluster with few writes, expired values and a dropped column were still in the live SSTables long after the purge horizon had passed them.

**Cause.** Compaction started for garbage only when a tenth of a table was removable.

**Fix.** When no other merge is due, a core rewrites a random file that has any garbage, and then pauses in proportion to the bytes that it has read, for a mean of 64 KiB/s.

**Rejected.** A lower threshold or a maximum age: the writes would grow with the data. A cursor instead of the random choice: it would have to be saved,
or restarts would keep a pass of many days from reaching the last files.

**Cost.** At most 5.3 GiB a day for each core, and one more file after each start. With 750 GB on 16 cores and garbage in every file, that is a ninth of the data a day, so a file waits about 8 days on average.

**What remains.** The commit log and recycled SSTable files keep old bytes until later writes overwrite them, and an idle node does not flush. Their space is bounded, and `erase-deleted-data` removes them.
A periodic erasure of the log was not attempted.

**Tests.** `GarbageSweepTest.*`, of which `KnownIssue*` is expected to fail.
