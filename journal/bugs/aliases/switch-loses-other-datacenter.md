# A switch lost the writes of another datacenter

**Found by** an independent model that reproduced suspected losses.

**Symptom.** A refresh began just after a link between two datacenters had healed, and its job read at `LOCAL_QUORUM`. The switch lost 1,639 to 3,677 of 20,000 acknowledged writes.

**Cause.** Step 1 waited until every quorum refused the old definition, but not until it had the earlier writes. The quorums of two datacenters do not intersect.

**Fix.** After its barrier, a statement that leaves a table to be loaded calls `wait_for_delivery`. A repetition does so too, because the first attempt may have committed and then timed out.

| Option | Verdict |
|---|---|
| Tell the job to read at `EACH_QUORUM` | A note is no fix, and Spark's default is a local level |
| Wait for all pairs of live replicas | Used only for a first table. Otherwise a node that is rebuilt or repaired would stop the daily refresh for hours, although quorums cover it |
| Wait between the quorums of the datacenters | Chosen. One datacenter needs no message |

**Cost.** After an outage, step 1 times out until the datacenters have caught up.

**Tests.** `AliasDeliveryTest.JobFindsTheWritesOfAnotherDatacenter`. Its first version passed without the fix: the 2 MB of its backlog arrived while step 1 was still reconnecting. It now has 20 MB.
