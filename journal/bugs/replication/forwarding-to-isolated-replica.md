# A node kept forwarding to a replica that reached no other

**Found by** an independent model that tested queries.

**Symptom.** One of four nodes lost two links. A node that reached all others answered up to 96 of 4,000 `QUORUM` requests with Unavailable.

**Cause.** `Forwarder` returned the first replica's refusal.

**Fix.** After Unavailable it repeats the round without that replica, while a live one remains. A write with an unanswered attempt still ends as a timeout.
That left 1 failure in 4,000: while the replica considers its peers up, it accepts a write and fails to connect to them. Such an early timeout is retried too.

**Cost.** Such requests take one more round trip for as long as the partition lasts.

**Tests.** `FourNodeClientTest.ForwardsPastAReplicaThatReachesNoOther`.
