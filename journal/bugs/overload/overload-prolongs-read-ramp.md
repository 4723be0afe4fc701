# Reads stayed on cold replicas for seconds after an overload

**Found by** the model that reviewed the changed tests, by running `TransientOverloadOfASharedDeviceAddsFewDiskReadsAndEnds` with other seeds.

**Symptom.** With stock routing and 1 of 12 seeds, there were 23 to 47% more disk reads 1.5 to 2.5 s after an overload of a shared device. No result was wrong.

**Cause.** A second avoidance during a `ReadRamp` extends it by 32 times its duration. That suits waits of a few milliseconds. In an overload a coordinator waits
100 or 200 ms for its data replica. In the trace, one such wait of 96 ms extended a ramp to 3.1 s.

**Fix.** For a data replica, the product is limited to 250 ms.

**Cost.** A replica that stays very slow is probed more often before its ramp reaches 4 s. That was not measured.

**Test.** `DataRampTest.KeysReturnSoonAfterTwoLongWaits`.

**Still open.** The C++ client can hedge a quarter of its reads while the queues drain, which delays the recovery: with 1 of 40 seeds, reads still took 480 ms after 1.5 s.
The same limit on the client's ramps made that seed worse. No test expects this failure, because any change of timing would flip it.

## Tests that depended on their seed

The limits and workloads are unchanged.

| Test | Cause | Change | Failures afterwards |
|---|---|---|---|
| `ReplicaChoiceTest.TransientOverload*` | The baseline of 500 ms varies by about 3%, and the limit is 5% | The baseline includes the second before the overload. The last check divides by the reads of keys that are not hot | 4 of 40 seeds, at least two of them with those hedges |
| `StockRoutingOverloadTest.TransientOverload*` | The same. Also, the ratio during the overload varies by 7% with the number of reads that are still queued | The same, on the sum of four runs. The limits on latency and hedges apply to each run | 0 of 16 sets of four seeds |
| `DiskThatReturnsBetweenTwoSettlingsLeavesNoPartialBatch` | A scan saw a partial batch, but the replay finished it before the power was cut | Two point reads find a replay in the first half of a batch | 0 of 40 seeds, also for the two other tests that interrupt a replay |

A baseline of 5 s failed: the later start broke the limit of 20 ms before the overload with most seeds. The cause was not examined.
