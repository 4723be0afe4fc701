# One stopped node exhausted the file descriptors of the others

**Found by** an independent model that tested the storage engine.

**Symptom.** With one node down under small writes, both survivors failed every write with "Too many open files", also after it returned and
after their own restart.

**Cause.** Each retained log segment kept its descriptor, although cursors open their own. Repacking shrinks the bytes that
`max_backlog_size` counts, but not the number of files.

**Fix.** Only the newest segments, which may be recycled, stay open. Recovery opens the flushed ones one at a time. A segment whose creation
fails after its rename is removed, and an erasure repeats a failed removal.

**Cost.** An old segment is deleted even if the log has no spare one.

**Tests.** `CommitLogTest.LongBacklogKeepsFewFilesOpen`.
