# A pending snapshot blocked `ALTER ALIAS` and purging

**Found by** an independent model that tested an [earlier fix](undone-drop-has-partial-batch.md), of which it is a regression.

**Symptom.** A `TRUNCATE` interrupted logged batches, and its snapshots stayed `pending` for lack of space. Until they expired, `ALTER ALIAS` of another
table of those batches failed with Unavailable, and no purge round ended.

**Cause.** Both wait until the records are deleted, and the deletion waited for the snapshots.

**Fix.** The replay overwrites such a record, at the next timestamp, with only the mutations of dropped tables and no alias. For all other tables that equals
the deletion. Purge rounds and changes of aliases skip the reduced record, and the periodic replay deletes it later. No format changes.

These were compared by reasoning:

| Option | Verdict |
|---|---|
| Ignore the failed deletion | A later replay would copy the batch into a newly added table, or discard the record once a round had passed it. |
| Move the mutations to another row | A replica could have the deletion of the old row without the new one. |

**Tests.** `DroppedTableBatchTest.PendingSnapshotsDelayNoChangeOfAnAlias` and `PendingSnapshotsDelayNoPurging`.
