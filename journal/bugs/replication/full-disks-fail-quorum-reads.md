# Full disks failed QUORUM reads

**Found by** a tester, on real processes.

**Symptom.** Disks filled one after the other while a key was updated, so each replica had another version. Every lookup and scan of it failed.

**Cause.** After a refused repair, a read needed a quorum of equal versions.

**Fix.** A read also accepts the merged result of one quorum if a quorum stores or supersedes it. That needs no space, and covers disks that fill in order.
Near the threshold, disks refuse writes in turns, and each can lack another cell. The read then repeats its repair with a flag that lets it use the reserve. Release 0.4.0 ignores that flag.

Letting every read repair use the reserve was not built: the reads beside one full node would use it up, although the other two replicas can answer them.

**Cost.** A read whose repair is refused makes more rounds.

**Still open.** The copy of a large partition does not use the reserve, and the reserve is finite.

**Tests.** `FullDiskReadTest.*`, `test_quorum_read_succeeds_after_all_disks_have_filled`, `Seeds/FullDiskCampaignTest.*`.
