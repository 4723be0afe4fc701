# The batch log of another keyspace prevented a backup

**Finder.** An independent model that tested backups. No release has it.

**Symptom.** A down node without a replica of a keyspace failed each backup and snapshot of that keyspace. It had a replica of
another keyspace, which had had one logged batch.

**Cause.** The hold's barrier and the scan needed the log of every keyspace with at least as many replicas, because a replay
could begin with only the first row of a record.

**Fix.** A replay now [stores the record in each keyspace](../batches/drop-keyspace-leaves-partial-batch.md) before it writes
there, so both use only the logs of the saved keyspaces.

**Test.** `test_batch_log_of_another_keyspace_does_not_prevent_a_backup`.
