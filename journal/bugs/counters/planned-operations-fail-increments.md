# Planned operations timed out increments

**Found by** three testers, with rolling restarts, higher replication factors, decommissions, `ALTER TABLE` and automatic raises of the timestamp floor.

**Symptom.** Without a fault, up to about a hundred increments timed out in each case, and some of those had counted. Plain writes had no error, because every layer can repeat them.

| Operation | Cause | Fix |
|---|---|---|
| A planned stop | Senders kept choosing the draining leader, which exited with rounds in flight | It refuses forwarded requests and finishes its increments. Senders ask it last |
| The same | A call whose connection was refused counted as possibly applied | Such a call is not applied, so the sender asks the next replica |
| A topology change | A fence closes the foreground connections, which lost the leader's response | Increments have their own lane. Their responses acknowledge no replica's write, so the fence need not cover them |
| A schema change | The leader had logged its totals when the other replicas refused their epoch | The leader sends the totals again, if they have the same meaning under the new definition |
| The same, in a batch | Some partitions were applied and others refused, so the batch could not be planned again | Only the partitions that have certainly applied nothing are written again |

Resent totals keep their creation time. So a raised floor is confirmed only after the cutoff has passed them, as for the copy that catch-up would have delivered anyway.

**Rejected without a trial.** The bulk lane, because increments would queue behind streaming. Request ids that let a sender repeat its deltas, because each leader would have to remember all of them for a timeout.

**Cost.** One more connection between two cores while they forward increments. Its first call after 2 s of idleness waits for a probe.

**Tests.** `ForwardedIncrementTest.*`.
