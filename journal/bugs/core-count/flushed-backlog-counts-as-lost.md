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

**Cost.** A change of `cores` beside a long backlog writes that backlog twice more, and replays it to all peers. With less free space than three times the old log, or a
record that exceeds the new log's limit, the backlog is still dropped.

**Test.** `OldDiskBacklogTest.ReplaysAFlushedBacklogAfterACoreCountChange`, which was an expected failure.
