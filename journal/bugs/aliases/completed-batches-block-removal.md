# Completed batches made step 5 fail

**Found by** an independent model that tested aliases.

**Symptom.** After two million logged batches beside a dead node, step 5 always failed on a network of 30 Mbit/s.

**Cause.** It read the batch logs at `EACH_QUORUM`, with all their tombstones.

**Fix.** Each replica lists its own live rows, and only those are read at `EACH_QUORUM`. If too few answer, as during an upgrade, the statement reads everything as before.
Starting at the time up to which the log is replayed was rejected: a record may arrive 300 s late, and that time allows 60 s.
The first version listed whole buckets. Once backups retained completed batches there, step 5 replayed those into the added table, and half of the `alias_refresh` seeds repeated a list element.

**Cost.** A new verb. Each replica still reads its tombstones locally, within 8 s.

**Tests.** `AliasTest.ChangeDoesNotTransferTheTombstonesOfCompletedBatches`. Its first version counted sent bytes with a metric that the simulation does not have, and passed without the fix.
