# A stalled backup disk stops all writes

**Found by** an independent model that tested the operator's tools.

**Symptom.** With `snapshots` on a paused FUSE filesystem, `list-snapshots` made all `QUORUM` writes time out until the stall ended.

**Cause.** All metadata calls of a core share its thread `files-N`, so the commit log and flushes queue behind a blocked one.
FUSE also executes direct writes in the submitting thread, which is the core.

**Open.** An attempt gave paths under `snapshots` their own thread and `IOSQE_ASYNC`. It passed one run of the reproduction,
but was not tested enough to be included. By the code, a stalled transfer would still hold the disk allowance of the class `scan`.

**Test.** `test_blocked_snapshot_file_delays_no_flush`, an expected failure.
