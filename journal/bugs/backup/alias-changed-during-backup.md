# A backup had parts of batches after an alias had removed a table

**Finder.** An independent model that tested backups.

**Symptom.** A refresh ended during a backup, which succeeded. After the restore, 20 of 20 later batches were in a plain
table, but not in the alias.

**Cause.** The backup has the alias of its start. The batches were saved only for the table that the alias then wrote.

**Fix.** A backup or snapshot fails if a saved alias no longer writes its saved read table, and the keyspace has a batch log.

**Cost.** That backup must be taken again. The check does not see a change between the snapshots of two nodes.

**Test.** `WholeBatchTest.BackupFailsIfAnAliasStopsWritingItsSavedTable`.
