# A deletion from a fast client disabled the deletions of other rows

**Found by** an independent model that attacked the fix for [limited timestamps](limited-deletion-timestamp.md), which had caused it. No release had this bug.

**Symptom.** A client that was an hour fast deleted row 0. Correct clients incremented rows 0 to 5, each with a new static total. Their deletions of rows 1 to 5 then had no effect.
During an upgrade, a client that was 5 s fast could not delete its own counter through a node of 0.4.0.

**Cause.** The new static counter got its only group at the future timestamp, and passed that on to every later statement. A node of 0.4.0 lowers the timestamp of a deletion to one second after its clock, which was below the group.

**Fix.** A leader does not continue a group from the future, unless the counter's own tombstone or the statement requires it. Below feature level 6, a deletion that is over a second ahead is refused, and an increment's timestamp is limited as in 0.4.0.

At level 6, only a lead above `purge_margin_s` is refused. A limit of one second was rejected: it would stop clients that are 2 s fast, and would miss a fast coordinator.

**Cost.** Such a static counter gets one more group. The statements that also increment the deleted row still get its timestamp, because no deletion may split them.

**Tests.** `CounterBatchTest.FutureDeletionDoesNotSpreadThroughANewStaticCounter` and `test_fast_client_deletes_its_counter_during_the_upgrade`.
