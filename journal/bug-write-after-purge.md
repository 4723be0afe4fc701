# A write that arrives after a purge revives a deleted row (open)

**Found by** the simulation, through paused nodes. [That path is closed](clock-steps.md); delays in the client and the network remain.

**Symptom.** A write that arrives over `gc_grace_seconds` plus `purge_margin_s` after a newer deletion is visible. While only some replicas have purged the tombstone,
they differ even after a repair. The first repair after all have purged makes them equal.

**Why no fix exists.** In one run, a client deletes key A with timestamp 2. In another, it deletes key B. The tombstone is purged, so the nodes of both runs have the same state.
Then a write of A with timestamp 1 arrives. The first run must hide it. In the second it is a backfill, which must be accepted and visible. Telling them apart
takes a record of every deleted key for ever, which is what a large `gc_grace_seconds` gives.

| Considered | Verdict |
|---|---|
| Refuse timestamps up to the newest purged tombstone of a range | It refuses the second run's backfill |
| A filter of purged keys | Each false positive refuses or loses a backfill, a bounded filter fills up, and it keeps a trace of erased keys |
| Refuse only an old default timestamp on a connection with current ones | Drivers send backfills in that form too |
| Let a purgeable tombstone not cover late writes, so that replicas agree at once | It must still cover the older data on its node, and a cell does not record when it arrived |
| Let repair copy purgeable tombstones | Replicas would return them to each other, and none would stay purged |

**Tests.** `LateWriteTest.WriteAfterThePurge*` are expected failures.
