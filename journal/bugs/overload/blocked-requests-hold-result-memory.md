# Requests at `ALL` beside a paused replica blocked those at `QUORUM`

**Found by** a tester of the bounds on results and counter rounds. While 40 reads of 500 KB waited for a paused replica, all uncached `QUORUM` reads of 30 KB failed. 12 waiting increments did the same to others.

**Cause.** All levels shared one FIFO semaphore, and a request holds its part while it waits for replicas.

**Fix.** A request that needs every local replica, or another datacenter, uses a second pool of half the size. That also covers `QUORUM` with two replicas. The others can replace a silent replica.
Letting small requests pass the queue was rejected on paper: enough small requests at `ALL` would still take all memory.

**Cost.** Up to 1/64 of a core's memory more, for reads and again for counters. Requests of the second pool have half as much as before, and can still delay each other.
Requests of the first pool can do so too if a quorum of some ranges is silent.

**Tests.** `ResultMemoryTest.ReadsThatWaitForAPausedReplicaDoNotDelayQuorumReads` and `WideCounterTest.RoundsThatWaitForAPausedReplicaDoNotDelayQuorumIncrements`.
