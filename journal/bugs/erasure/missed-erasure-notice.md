# A node that missed an erasure's notice streamed deleted values

**Found by** a model that read the code; a simulation confirmed it.

**Symptom.** A node was erased while another, with which it shared no range, was down. That one returned and was decommissioned. Its deleted values were then in the erased node's SSTables.

**Cause.** The [notice](erasure-misses-copied-sstables.md) skips such a node, which therefore streamed whole files.

**Fix.** The erased node records its own erasure, and reports it when it opens a stream. Requiring all nodes to be up was rejected, as it would block erasures in large clusters.

**Cost.** One byte per stream.

**Test.** `UnreplicatedErasureTest.NodeThatMissedTheNoticeStreamsNoDeletedValue`.
