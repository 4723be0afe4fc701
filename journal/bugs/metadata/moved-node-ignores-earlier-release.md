# A moved node does not vote for a candidate of 0.2.0

**Found by** an independent model that tested restarts of voters.

**Symptom.** During an upgrade, an upgraded node missed a schema change and returned at a new address, a second node returned empty, and the third ran 0.2.0.
The first two did not start until `accept-data-loss` was run on the moved one. A cluster of one version does not wait.

**Cause**, from reading the code. Only the old node's log can win the election. Since 3857b607 a moved node votes only for a candidate whose first entry ends
its wait. A vote request of 0.2.0 has no `removed_nodes`, so `check_address_fence` drops it.

**Open.** No fix was attempted. Without that commit, the log or a quorum can fork.

**Test.** `test_moved_voter_beside_an_empty_one_waits_for_confirm_disks`. Since the [strict voter rule](../../design/strict-voter-recovery.md), this wait is intended with any release and any log length, and `confirm-disks` ends it.
