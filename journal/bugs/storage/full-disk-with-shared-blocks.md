# A full disk stopped a node whose files shared blocks with a copy

**Found by** an independent model that tested recovery.

**Symptom.** On XFS, after `cp -a` of the data directory, the node exited when the disk filled.

**Cause.** Overwriting a shared block needs space, and any failed log write ended the process.

**Fix.** A log write that fails for lack of space is repeated, and new writes are refused meanwhile. The start tolerates that error where it
only rewrites durable data.

**Rejected.** Unsharing the segments at the start does not cover a later copy, or a filesystem that always copies on write.

**Cost.** The writes that were already queued wait for space.

**What remains.** A start must save its boot in `recovery_state`, and on such a disk the reserve of that file needs new blocks too, so the node does not start until some space is free. Deleting the reserve frees
no shared block. A start without that record was considered, and not built. The saved boot is what a [witness](../../../docs/internals/recovery.md#witnesses) later compares: without it, the disk after this process equals the disk before it,
so a rollback across the process could not be detected, and the next process would reuse its boot number. The process would therefore have to stay silent until it has saved the boot, which serves no more requests than the failed start.
`MembershipTest.KnownIssueFullCopyOnWriteDiskPreventsAStart` is an expected failure.

**Tests.** `CommitLogTest.FullCopyOnWriteDiskRefusesWritesUntilItHasSpace`.
