# A logged batch stayed partial while another datacenter was down

**Found by** an independent model that tested the core.

**Symptom.** One of two datacenters was down, and a coordinator in the other died during a batch at `LOCAL_QUORUM`. After 75 s, reads still returned 256 of its 600 parts.

**Cause.** The replay read and wrote at `QUORUM`. So did the deletion of a record, which left those of all successful batches too. The replay also stopped at its first
failed mutation, so one unavailable range delayed all later parts.

**Fix.** A coordinator deletes the record at the level at which it stored it. A replay falls back to `LOCAL_QUORUM` where `QUORUM` is unavailable, and continues after a
failed part. It deletes the record only when `QUORUM` has all parts, because the batch may be from the other datacenter, and remembers its progress until then.

**A regression of the first fix**, found by an independent model that tested recovery. The fallback replayed every record that a local quorum had. With
`{dc1: 2, dc2: 1}`, an isolated dc2 applied its parts of a `QUORUM` batch whose record only one disk had. That disk was lost, and the batch stayed partial permanently.
The record of a `LOCAL_QUORUM` batch now names its coordinator's datacenter, and a local read of the log replays only the records that name the reader's.
The field is appended, so earlier releases skip it, and their records wait for `QUORUM` as before.

With one of 16 other seeds, that regression's test left a partial batch by a defect of its fixture. Concurrent queries shared one `Response`, in which a batch
records that it is stored, so one batch skipped the log. Each query now has its own, as in the server.

**Cost.** During the outage, each replica of an unfinished batch's record writes its available parts once every 10 minutes.
Batches at other levels, or from the other datacenter, are completed only when a `QUORUM` of their record is available again.

**Tests.** `BatchConsistencyTest.BatchIsCompletedWhileTheOtherDatacenterIsDown`, `BatchThatSucceededInOneDatacenterIsNotReplayed`,
`LostRecordOfAnIsolatedDatacenterLeavesNoPartialBatch` and `UnavailableRangeDelaysNoOtherPart`.
