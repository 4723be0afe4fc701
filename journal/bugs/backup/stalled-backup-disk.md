# A stalled backup disk stops all writes

**Found by** an independent model that tested the operator's tools.

**Symptom.** With `snapshots` on a paused FUSE filesystem, `list-snapshots` made all `QUORUM` writes time out until the stall ended.

**Cause.** All metadata calls of a core shared its thread `files-N`, so the commit log and flushes queued behind a blocked one.
FUSE also executes direct writes in the submitting thread, which was the core. A stalled transfer held the disk allowance of its class.

**Fix.** Each core has a thread `isolated-N` for all metadata calls and closes under `snapshots`. If a file there is on another device, that thread
also does its reads, writes and syncs, by blocking calls. `status` reports a call that has blocked for 5 s. Files on the data device still use the ring,
and every other transfer costs one more branch.

No durability or erasure depends on the order between the two threads: each step awaits the one before it, and the link to an SSTable
is complete before its reference is released, so the file pool sees the second name. A close stays ordered with the later calls under `snapshots`.

| Rejected | Reason |
|---|---|
| A second thread and `IOSQE_ASYNC` | It passed one run of the reproduction. By the code, a stalled transfer would still hold the allowance of the class `scan`. |
| The existing thread `transfers-N` | A slow S3 request or a stalled backup directory would then delay the snapshots of dropped tables. Not built. |
| No scheduling for another device | It may be a partition of the same disk. A transfer therefore pays its cost in advance with `wait_for_budget()`, and holds nothing. |

**Result.** One node with two cores, one run each. The FUSE filesystem was bindfs, paused with `SIGSTOP`.

| Stall | Before | After |
|---|---|---|
| A file lease blocks `open` | `flush` waits | It completes |
| `fsfreeze` before a snapshot | `status` hangs | `status`, writes, `flush`, `compact`, `DROP` and a scan complete |
| `fsfreeze` during its writes | `status` reports nothing, and the test ends there | As in the row above |
| FUSE during a snapshot | `status`, writes and `flush` hang, and the node then stops answering | `status`, writes, `flush`, `compact` and a scan complete |
| FUSE during a restore | Not run | As in the row above |

**Missed at first.** A start still hung if `snapshots` itself was the paused mount point, because listing the data directory called `fstatat` on each entry.
The listing now skips that call for this entry. Only the FUSE experiment shows it, and that is no test in the repository.

**Open.** A stopping process joins the blocked thread. Exiting without the join would help on FUSE, but a thread that waits for a frozen filesystem cannot be killed.

**Tests.** `test_blocked_snapshot_file_delays_no_flush`, `test_frozen_snapshot_filesystem_delays_only_snapshots`, `IsolatedDirectoryTest`,
and the expected failure `test_blocked_snapshot_file_delays_no_exit`.
