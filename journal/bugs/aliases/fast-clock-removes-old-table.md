# A fast clock made an alias refuse all correct writes

**Found by** an independent model that tested aliases, and through a coordinator by an independent model that reproduced suspected losses.

**Symptom.** The old table had a timestamp two hours ahead. Step 5 succeeded from a fast client or through a fast node, and the alias then refused every write with the present time.

**Cause.** `check_alias_stays_writable` took the later of the local clock and the client's timestamp as the present.

**Fix.** It uses the median clock of the nodes, and only on a node whose clock is verified. The verified local time alone would still allow an outage of one margin.

**Cost.** A client that is ahead of the nodes must wait that long before step 5.

**Tests.** `LateWriteTest.FastCoordinatorKeepsATableWithAFutureTimestamp` and `LateWriteTest.DeletionFromAFastClockHidesWritesUntilItsTimestamp`.
