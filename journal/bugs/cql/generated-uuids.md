# uuid() and now() repeated, and had no order

**Found by** an independent model that compared query results with Cassandra's.

**Symptoms.** `UPDATE ... SET id = uuid() WHERE user_id IN (...)` gave 100 users one id. The `now()` values of one batch sorted at random, so
`LIMIT 1` returned a random event as the newest. The model also noted that `uuid()` used SplitMix64, which is predictable.

**Causes.** A write without a read encoded its change once and sent it to each partition. `now()` combined the request's one time with random low bits.

**Fix.** A plan records whether an operation calls one of the two, and then encodes each partition separately. `UuidGenerator` issues strictly
increasing ticks on each core, and follows a backward step of the clock as write timestamps do. It derives a random UUID from SHA-256 of a
counter and a key from the kernel.

**Cost.** One SHA-256 block for each `uuid()`. A write that has waited can get a `now()` that is later than its arrival.

**Tests.** `GeneratedUuidTest.*`, and Cassandra's recorded answer for the batch. No test checks unpredictability.
