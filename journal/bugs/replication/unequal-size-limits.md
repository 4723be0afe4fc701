# A write that only some replicas could log

**Found by** four independent models, which tested replication, membership, limits and clocks.

**Symptom.** With unequal `memory_per_core`, one large write kept the smaller nodes from serving any table after their next restart. A logged batch
stayed partial, and a batch whose record alone was too large stopped purging and repair.

**Cause.** The coordinator compared the size only with its own log segments, and stored the write. The smaller replicas refused it in catch-up, read repair
and repair, for ever.

**Fix.** Before a mutation or a batch record above 63 KiB is stored, its size is checked against the limit of each replica, which the core asks for and caches.
That alone cannot suffice: a replica may be down, get less memory later, or join later. The commit log therefore creates a segment of the needed size for a
record that exceeds its own, and a batch's replay is not checked.

Limits in the topology were not built. They need the metadata quorum at each change of the setting, and leave the same cases open.

**Cost.** A core's first large write to a peer takes a round trip more, or up to 500 ms if that peer is silent. The cache is refreshed in the background, so the first
large writes after a peer's memory was lowered are accepted. An oversized record stalls its core's writes while the segment is written, and can take the core above its memory budget.
A replica of an earlier release neither tells its limit nor stores such a record.

**Tests.** `UnequalMemoryTest.*`, `CommitLogTest.MutationLargerThanASegmentIsDurableAndInOrder`.
