# Reads of a large partition timed out for ever after a purge round

**Found by** seed 2002 at `cefcb5f0`, one of 3,000: no read at `ALL` succeeded in the 120 s after the faults.

**Symptom.** One replica seemed to lack a range tombstone between two large rows. Each read waited for a copy of the partition, which found no difference.

**Cause.** A read skips row blocks that hold only tombstones which every replica has. Replicas have different blocks, so read repair removes such tombstones before it compares results.
That function is shared with repair, and had gained the timestamp floor: it kept the tombstones above the floor, which a read still skips. With a grace period, that is nearly all of them.

**Fix.** The comparison of read results ignores the floor. Repair still respects it, because it skips nothing. `DeadBlockTest.SkippedTombstonesAboveTheFloorNeedNoRepair` covers it.

**Wrong guess.** Only reads through the row cache lacked the tombstone, so the cache was suspected first. Reads that bypass the cache merely skip no blocks.
