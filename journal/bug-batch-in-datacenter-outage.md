# A logged batch stayed partial while another datacenter was down

**Found by** an independent model that tested the core.

**Symptom.** One of two datacenters was down, and a coordinator in the other died during a batch at `LOCAL_QUORUM`. After 75 s, reads still returned 256 of its 600 parts.

**Cause.** The replay read and wrote at `QUORUM`. So did the deletion of a record, which left those of all successful batches too. The replay also stopped at its first
failed mutation, so one unavailable range delayed all later parts.

**Fix.** A coordinator deletes the record at the level at which it stored it. A replay falls back to `LOCAL_QUORUM` where `QUORUM` is unavailable, and continues after a
failed part. It deletes the record only when `QUORUM` has all parts, because the batch may be from the other datacenter, and remembers its progress until then.
Storing the level in the record would have changed its format.

**Cost.** During the outage, each replica of an unfinished batch's record writes its available parts once every 10 minutes.

**Tests.** `BatchConsistencyTest.BatchIsCompletedWhileTheOtherDatacenterIsDown`, `BatchThatSucceededInOneDatacenterIsNotReplayed` and `UnavailableRangeDelaysNoOtherPart`.
