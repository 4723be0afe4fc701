# A write that spanned the admission of a node timed out

**Found by** `test_added_node_takes_a_share`, which failed in about 3% of its runs on a loaded machine.

**Symptom.** Without a fault, a few `QUORUM` writes of a join timed out.

**Cause.** A new node knows no history, so it refuses every schema epoch from before its admission. A write whose lease the other replicas had granted got that refusal in its round. The coordinator
then waited for metadata that was newer than its own, and repeated the write with the same schema epoch. After the last phase of the join, no newer metadata came.

**Fix.** The coordinator waits only for metadata that is newer than the request's schema. It then returns the refusal, and the write is converted to the present epoch.

**Cost.** None.

**Test.** `JoinAvailabilityTest.WritesThatSpanTheAdmissionSucceed`.
