# Shedding never ends for a saturating closed loop

**Found by** a tester of limits. 60 connections kept 30 requests in flight each, without errors. After another client's burst of one second, 33% to 49% of their
requests got `Overloaded` for as long as they ran.

**Cause.** Shedding continued while more than one request in 33 waited for 2 ms. A closed loop that saturates a core always does, and a rejection only makes it send the next request sooner.

**Fix.** Shedding lasts 200 ms, and the core then [verifies](../../design/verified-shedding.md) that the overload still exists.

**Test.** `AdmissionQueueTest.SaturatingClosedLoopIsNotShedAfterABurst`, for ordinary requests and for a heavy key.
