# A write that arrives after a purge revives a deleted row

Fixed later by the [timestamp floor](../../design/timestamp-floor.md). This is the analysis from before it.

**Found by** the simulation, through paused nodes. [That path is closed](../../design/clock-steps.md); delays in the client and the network remain.

**Symptom.** A write that arrives over `gc_grace_seconds` plus `purge_margin_s` after a newer deletion is visible.

**Why no fix exists.** In one run, a client deletes key A with timestamp 2. In another, it deletes key B. The tombstone is purged, so the nodes of both runs have the same state.
Then a write of A with timestamp 1 arrives. The first run must hide it. In the second it is a backfill, which must be accepted and visible. Telling them apart
takes a record of every deleted key for ever, which is what a large `gc_grace_seconds` gives.

| Considered | Verdict |
|---|---|
| Refuse timestamps up to the newest purged tombstone of a range | It refuses the second run's backfill |
| A filter of purged keys | Each false positive refuses or loses a backfill, a bounded filter fills up, and it keeps a trace of erased keys |
| Refuse only an old default timestamp on a connection with current ones | Drivers send backfills in that form too |
| Let a purgeable tombstone not cover late writes, so that replicas agree at once | It must still cover the older data on its node, and a cell does not record when it arrived |
| Let repair copy all purgeable tombstones | Replicas would return them to each other, and none would stay purged |

**Test.** `LateWriteTest.WriteAfterThePurgeRevivesADeletedRow` is an expected failure.

## Fixed: the replicas stayed different

**Symptom.** If only some replicas had purged the tombstone, they showed the late write and the others hid it. No repair changed that until all had compacted the partition.

**Cause.** Repair leaves out what is purgeable. It sent the row to the replica with the tombstone, which covered it again.

**Fix.** A replica that receives rows from a repair reads its own version of them. If something purgeable covers a part, it stores the rows together with that tombstone,
and passes the mutation on as usual. The deletion then wins everywhere. A tombstone that covers nothing is never copied, so replicas do not return it to each other.

**Cost.** One local read for each repaired partition. Streaming and read repair are unchanged, so reads can disagree until the next repair. A replica of an earlier release passes no tombstone on.

**Test.** `PartialPurgeTest.*`.
