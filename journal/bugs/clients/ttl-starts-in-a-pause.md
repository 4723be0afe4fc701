# A TTL started during the coordinator's pause (open)

**Found by** the simulation, with seed 301678. It has not been reproduced on real processes, and no fix was tried.

**Symptom.** A write with a TTL of 2 s was acknowledged at 2.43 s, and was absent at 3.00 s. Its client timestamp was 0.59 s older than its send time.

**Probable cause,** by reading. After a pause, `apply_client_timestamp` takes a client timestamp from within the pause for the send time, because the request may have waited in the socket. The TTL then starts at second 1 instead of 2.
If so, it is the price of keeping a delayed write from outliving its TTL, and needs the kernel's receive time to be told apart.

Seed 302213 of the same campaign failed because the simulation cloned a node that had just been decommissioned, and the clone refused to start. That was a mistake of the simulation, which now accepts this refusal from a node that has left.
