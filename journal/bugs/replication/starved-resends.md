# Newer writes starved an older one at a full log queue

**Found by** a model that traced the timeouts of `StorageCapacityTest.LoadOfALargePartitionWithBoundedConcurrencyFails`.

**Symptom.** A load with 16 writes in flight got a timeout, while writes that were sent later succeeded in half of it.

**Cause.** A write that a replica refused as overloaded polled by itself, every 16 ms in the end. A client sends its next write just after an
acknowledgement, which is when the replica has space, so new writes took all of it.

**Fix.** A core has one `ResendQueue` for each replica, ordered by deadline. New writes join it while it is not empty. Each acknowledgement
sends the first write again, and a poll sends all.

Queueing at the replica would also order the writes of different coordinators. It was rejected on paper: a write could then be stored after a fence that it preceded.

**Cost.** While a replica refuses writes, a new one waits up to 16 ms before it is sent there.

**Test.** `DegradedReplicaTest.NewerWritesStarveNoneAtAFullLogQueue`: 2,241 of 30,000 writes failed without the fix.

**A regression of that fix,** found before its release by a random seed of the simulation: a write that ended as `Overloaded` was applied. With a full local log and a down replica,
a round failed while its write to the third replica was still queued. The queue sent it while the coordinator waited for its log, and the next round forgot that.
The coordinator now asks each round again before it replaces it. Test: `DegradedReplicaTest.OverloadedWriteIsNotSentFromTheResendQueue`, in which 234 of 2,217 refused writes were stored.
