# Snapshots that were taken together had different holds

**Finder.** An independent model that tested backups. No release has it.

**Symptom.** All snapshots succeeded within two seconds, but `check-restore` called their restore incomplete. With one
replica, 15 of 50 batches were partial. It took a name for each node, or frequent snapshots and the restart of a node.

**Cause.** The hold's id came from the name, and from a round that each node ends by its own count of snapshots.

**Fix.** Every snapshot takes the hold of the default name, besides that of its own. A node's first snapshot of a round also
keeps the previous round's hold. It saves the batches from its oldest hold on, and `check-restore` compares the intervals.

**Rejected.** A scan from the oldest hold of the cluster: nothing renews that, or else it never ends. One series of holds
alone: frequent snapshots would end its rounds during a long backup of another name.

**Cost.** A hold still serves three sets, since a round now has two. So snapshots every 4 minutes delay purging by up to 18. A named snapshot commits two schema changes, and the first of a round up to four. It can have the batches since an
unrelated snapshot, which widens [deleted values in snapshots](deleted-value-in-batch-file.md).

**Tests.** `WholeBatchTest.SnapshotsWithANameForEachNode*` and `WholeBatchTest.RoundOfHoldsMayEnd*`.
