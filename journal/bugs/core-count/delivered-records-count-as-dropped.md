# A change of the core count marked delivered writes as dropped

**Found by** a tester, on real processes.

**Symptom.** After a restart with another `cores`, about 100,000 records counted as dropped, and all peers were marked for repair.

**Cause.** The cursors of the new stores start at their first record. So the copied log was replayed, and each record from before the purge cutoff counted as lost.

**Fix.** The copy of a record that all cursors of the old store had passed names no peers.

**Still open.** While one peer lags, the records after its cursor keep all their peers.

**Test.** `test_change_of_the_core_count_drops_no_writes`.
