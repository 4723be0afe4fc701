# A node that had lost a copied partition served before its repair

**Found by** an independent model that tested copied data and rollbacks.

**Symptom.** A node copied restored partitions from a peer, and rebooted from an image of just before that. For 0.3 to 0.6 s, 125 to 223 of about 1,000 `QUORUM` reads
missed them.

**Cause.** The source turned the copy into the mark of a copied range, which requires no pull before the node serves. That kind of mark means that the peer has never
acknowledged the rows. But a copy completes the quorum of a restore or of a read repair.

**Fix.** An [unconfirmed](../../design/unconfirmed-copies.md) partition copy becomes a mark of dropped writes, from the opening of its snapshot on. A witness behind a
broken link refuses to be relayed while it has one.

**Cost.** A node that reboots within a few seconds of a partition copy compares all shared data before it serves. A planned stop confirms the copy first.

**Tests.** `UnwitnessedCopyTest.DestinationOfAPartitionPullsItAgain`, and `ObservedPartitionCopyCausesNoPullAfterAReboot` for the limit of the cost.
