# An old disk hid the large partitions that its node had restored

**Found by** an independent model that tested copied data and rollbacks.

**Symptom.** A node restored four partitions above 1 MiB, crashed within a second, and rebooted from an image of just before the command. Every `QUORUM` read through it
found none of them, also 15 s later.

**Cause.** An upload is installed on one replica, from which the others copy it. Only the source of a copy that installed data remembered it. The other replicas' marks for
the uploading node ended with an empty copy, so after the rollback they had nothing to replay or mark.

**Fix.** Both ends of a partition copy record an [unconfirmed copy](../../design/unconfirmed-copies.md) for the other, durably and before the installation, and the
source does so for an empty copy too. A source also opens no snapshot between an import and the log record that makes it visible to witnesses.

**Cost.** The first copy with a peer in a few seconds saves the cursor file once more on each end.

**Tests.** `UnwitnessedCopyTest.SourceOfAPartitionPullsItBack` and `PartitionOnAQuorumSurvivesAPowerLossOfAllNodes`.
