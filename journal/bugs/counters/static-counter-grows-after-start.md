# Deleted rows made a static counter grow after each start

**Found by** an independent model that tested counters and batches.

**Symptom.** In the first 13 minutes of a process, 12,000 statements on a static total and a new row, each deleted afterwards, grew the counter to 424 KiB instead of 16.

**Cause.** Each deletion in a shared row set starts new shards, and no fold ran in that period.

**Fix.** With [lineages](../../design/counter-lineages.md), folds run from the first request.

**Open.** No fold runs while a replica is down, so the counter still grows by a shard for each deletion then.

**Tests.** `CounterBatchTest.StaticCounterStaysSmallWhileItsRowsAreDeleted`.
