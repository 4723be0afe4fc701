# One stopped node exhausted the file descriptors of the others

**Found by** an independent model that tested the storage engine.

**Symptom.** With one node down under small writes, both survivors failed every write with "Too many open files", also after it returned and
after their own restart.

**Cause.** Each retained log segment kept its descriptor, although cursors open their own. Repacking shrinks the bytes that
`max_backlog_size` counts, but not the number of files.

**Fix.** Only the newest segments stay open. Recovery opens the flushed ones one at a time. A segment whose creation
fails after its rename is removed, and an erasure repeats a failed removal.

**Cost.** A closed segment from before the last start is deleted even if the log has no spare one.

**Tests.** `CommitLogTest.LongBacklogKeepsFewFilesOpen`.

**Regression.** At first no closed segment was recycled. A bulk load retains more segments than stay open, so the log formatted new segments while
the released ones waited for their paced removal. A comparison with 0.2.0 showed it: for 480 MB of records, a node wrote about 150 MB more, and its log ended at 245 to 344 MB instead of
95 to 163 MB. The log now opens a released segment again if it has no spare one, and ends at 129 to 170 MB. Test: `CommitLogTest.RecyclesTheClosedSegmentsOfAReleasedBacklog`.
