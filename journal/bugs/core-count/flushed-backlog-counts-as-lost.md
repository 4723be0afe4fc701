# A change of `cores` dropped the flushed backlog

**Found by** an audit of the known issues, and reproduced by an independent model that followed its leads.

**Symptom.** A disk from before a purge round acknowledged a write at `ONE`, flushed it, and restarted with another `cores`. It then waited for the operator, and the advised
`accept-data-loss` returned 100 of 100 deleted rows.

**Cause.** The new logs got only the unflushed records, because a tombstone that covers a flushed one may have been purged. The rest of the backlog counted as lost, so the
rebuild could not tell the last copy of a write from a purged row.

**Fix.** The new cores log the flushed backlog again. That is a replay to the node itself, so the saved purge cutoffs decide which records are safe. A refused record marks
its peers as a refused replay does, which is no lost record.

**Wrong guess.** The first version copied every admitted record. `LateReplayTest` showed that this stores the rows of released ranges again, where no deletion reaches them.
The copy now also reads the saved metadata.

**Cost.** A change of `cores` beside a long backlog writes that backlog twice more, and replays it to all peers. A peer's backlog is still dropped if the free space is below
three times its size, or if a record exceeds the new log's limit.

**A gap of that fix**, found by reading it. It compared the free space with the whole log, so the long backlog of one dead peer cost all others their short ones, and the wait remained.
With little space, the records are now measured, and copied from the lowest cursor whose backlog fits.

**Tests.** `OldDiskBacklogTest.ReplaysAFlushedBacklogAfterACoreCountChange`, which was an expected failure, and `KeepsTheShorterBacklogInACoreCountChangeWithLittleSpace`.
