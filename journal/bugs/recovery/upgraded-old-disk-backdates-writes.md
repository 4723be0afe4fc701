# During an upgrade, the rebuild of an old disk discarded later writes

**Found by** an independent model that tested old disks.

**Symptom.** In a cluster of 0.2.0 with one member down, a node started the new release on a disk from before a purge round. It was then cut off, and acknowledged 100 writes at `ONE`. Its rebuild discarded all of them.

**Cause.** A regression of [waiting for all peers](../clocks/upgrade-from-first-release-confirms-clock-step.md). One peer verifies the clock, but all must answer before their time is adopted. The commit log limited the stamps to the disk's old confirmed time, so the fence refused their replay. The rebuild [disregards refused records](old-disk-discards-later-writes.md).

**Fix.** The readings up to the verification of the clock also raise the limit of the stamps: to the highest time that those peers trust, up to the local wall clock. An earlier release reports none during a topology change, so its wall clock counts then. Fences and horizons still use only the confirmed time.

**Rejected.** Raising the confirmed time to a fence that the disk verification learns: the node can accept writes before that. Counting refused records as lost: a disk of 0.2.0 cannot tell its old records from new ones, so it would nearly always wait for the operator.

**Cost.** By the code, if an old peer trusts a forward step of all clocks when a node starts, that node logs stamps with the stepped time.

**Test.** `test_old_disk_keeps_a_write_at_one_while_an_old_peer_is_down`.
