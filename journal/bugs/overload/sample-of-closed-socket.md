# A node crashed after it closed a client's connection

**Found by** an independent model that tested clients.

**Symptom.** Thirty connections pipelined requests, and some stalled or disconnected. Nodes ended with `SIGSEGV`, in one run two of three. No release had this.

**Cause.** A connection outlives its closed socket until its requests end. The timer of its `ArrivalTracker` meanwhile asked the kernel for the received bytes,
through a descriptor that had been released. The simulator's sockets have no descriptor, so no simulated test showed it.

**Fix.** A closed socket reports the bytes that it has delivered. That also covers the samples after a pause and at the start of a reader's wait.

**Cost.** None.

**Test.** `SocketTest.ClosedSocketReportsItsArrivedInput`.
