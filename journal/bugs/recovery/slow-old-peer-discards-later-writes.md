# An old disk discards later writes beside a 0.2.0 peer that started with a slow clock

**Found by** an independent model that tested upgrades.

**Symptom.** A 0.2.0 node restarts with a clock 600 s slow, which is corrected 5 s later. An upgraded node then returns with a disk from before a purge round, and reaches only that peer. Its rebuild discards 100 of 100 later writes at `ONE`. Nothing is lost if the peer runs 0.1.0 or the current release, or if all nodes run 0.2.0.

**Cause**, from reading only. 0.2.0 disregards the forward correction, so its purge probe reports a time before the fence. `record_reading` prefers that to the wall reading, so `initial_peer_offset_` does not raise the stamp limit.

**Fix.** Open; none was attempted. The peer's purge fence could also be a lower bound of the stamp limit.

**Test.** `test_old_disk_keeps_a_write_at_one_while_an_old_peer_is_down[-600]`, an expected failure.
