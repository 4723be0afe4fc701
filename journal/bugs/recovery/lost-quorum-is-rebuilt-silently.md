# Two lost disks were rebuilt silently from a stale replica

**Found by** an independent model that followed the manual as an operator.

**Symptom.** One rack was down during writes, and two other nodes then started with empty disks. All became ready, `status` reported nothing, and `QUORUM` reads missed
53 of 200 rows. Nobody learned that a restore was needed.

**Cause.** The rebuild required intact replicas only beside a dead one or for a gained range. Otherwise it took whatever still existed.

**Fix.** Each quorum with the rebuilding node needs an intact replica, or `accept-data-loss`. The command on one node suffices unless the other's data is damaged, and it
still discards purged rows as an automatic rebuild does. A source that restarts during the copy is fenced again, since it may have returned empty.

**Wrong guess.** The first version enforced that last rule by pulling only from complete sources. A source that was itself pulling dropped writes from the damaged node
then refused, which hid the real wait reason and failed `accept-data-loss` in five tests. The job now compares the source's boot id.

**Cost.** Two of three replicas with damaged logs or state files used to recover by themselves, and now wait for the operator even if the third has everything: no node can
know that. Corrupt blocks whose rows are known to be elsewhere still need no command,
[even beside a damaged replica](redundant-loss-waits-for-damaged-replica.md).

[An empty disk beside an old one](empty-witness-verifies-disk.md) needed a further fix.

**Tests.** `LostQuorumTest.*`. Two tests of `RecoveryTest`, one of `TwoReplicaReceiptTest`, `test_survivor_of_two_lost_disks_recovers_the_quorum` and the simulation's `concurrent_disk_losses` had required the silent rebuild. They now run the command, and
check the data as before.
