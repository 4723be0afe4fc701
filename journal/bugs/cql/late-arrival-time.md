# A write that waited in a socket is dated 0.1 s late (open)

**Found by** an independent model that [checked changed tests](../../measurements/independent-check.md).

**Symptom.** A write that waited at a paused node gets a time about 0.1 s after its arrival. That starts its TTL, and is its timestamp if it has none.
The time still precedes the acknowledgement, so the write can beat only writes that overlapped it.

**Cause.** `TCP_INFO` gives the age of the last segment in scheduler ticks. A tick that is late at the arrival makes the segment seem older, so the node subtracts 100 ms.

| Attempt | Outcome |
|---|---|
| No margin | The kernel's age exceeded the true one in 258 of 300 samples, by up to 2.7 ms. A write would be dated before it was sent, and could lose to one that was acknowledged earlier |
| A smaller margin | A segment that arrived at time *t* while ticks were *d* late, and one that arrived at *t - d* while they were not, give the same `TCP_INFO`. A virtual machine does not bound *d*, so this only trades a late date for a lost write |
| `SO_TIMESTAMPING` | Not built. It is exact only for the last of coalesced segments, and needs `recvmsg` for every receive, since io_uring can take the bytes before a pause is noticed |

**Test.** `test_write_that_waited_at_a_paused_node_has_the_timestamp_of_its_arrival` is an expected failure.
