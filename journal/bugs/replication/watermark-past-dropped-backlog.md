# A resent write reported a dropped backlog as delivered

**Found by** a model that reviewed the code, and shown on real processes by two independent models that tested replication and recovery.

**Symptom.** C was cut off during a bulk load. The coordinator A dropped its backlog for C, and B kept its own. After the cut healed, up to 705 of
1,000 `QUORUM` reads missed acknowledged writes, until A had repaired C. A smaller disk on A was enough, with default settings.

**Cause.** After a drop, A withdraws its promises of watermarks for C and starts new streams. A write that was waiting to be resent to B still had the old
stream id, and its resend made the promise again. A then told B that C had the whole old stream. B forgot its pending writes, and confirmed tracked reads of C.
A replay batch that was in flight during the drop could renew a promise in the same way.

**Fix.** `DeliveryTracker::add_report_recipient`, the only function that makes a promise, ignores every stream but the two current ones.

**Cost.** The receiver replays the few writes that were in flight during a drop itself.

**Test.** `CatchUpQuotaTest.ResentWriteDoesNotReportADroppedBacklogAsDelivered` holds one write in its resend loop across the drop.
