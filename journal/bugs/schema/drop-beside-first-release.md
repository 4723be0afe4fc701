# Upgraded nodes executed schema changes that are unsafe beside 0.1.0

**Found by** an independent check of the rolling upgrade.

**Symptom.** A node of 0.1.0 loses writes after a missed `DROP` or `TRUNCATE`, and decodes the values of a prepared statement with a column's new type. The
changelog only advised against those changes.

**Fix.** Until the metadata records that all nodes are upgraded, an upgraded node refuses drops, `TRUNCATE` and renames. The error is `Invalid`, because
drivers would repeat an `Unavailable` statement on another node. A node of 0.1.0 still executes the statements that it gets itself.

**Cost.** Those statements are unavailable from the first upgraded node until all nodes have been up with a later version.

**Test.** `RemovalBarrierTest.DropIsRefusedWhileANodeMayRunTheFirstRelease`.

**Open.** `test_first_release_refuses_a_drop_in_a_mixed_cluster` is an expected failure.
