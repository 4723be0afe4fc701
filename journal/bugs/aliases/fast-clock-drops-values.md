# A fast clock destroyed live values in the added table

**Found by** an independent model that tested aliases.

**Symptom.** A node that was two days ahead replayed batches, and 6 to 10 acknowledged rows were missing after the switch. A late write through a node that was 200 s ahead, which is allowed, did the same to a value with a TTL of 180 s.

**Cause.** The copy of an overriding item judged its expiry by the local clock. A copy that counts as expired has no value, and outranks the live version.

**Fix.** A replay copies items only with a `VerifiedTime`, and every copy counts a value as expired only one margin before that time. Each change alone leaves one of the two symptoms.
The purge horizon was rejected as the time: with a short `gc_grace_seconds`, the copy could be purged before its delivery.

**Cost.** A node with a wrong clock extends no batch to an added table. Another replica of the record does.

**Tests.** `LateWriteTest.FastClockWithinTheMarginKeepsANewerValueAlive` and `FailedAliasBatchTest.NodeWithAWrongClockReplaysOnlyTheRecordedParts`.
