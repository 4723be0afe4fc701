# A witness that was up but could not replay kept a restarted node from serving

**Found by** independent models that tested membership and recovery; the third case by one that read the code.

**Symptom.** An intact node restarted and never served, and `status` gave no reason. A peer was behind one broken link, or was suspended and could not
resume, or could not report a new core count. With that peer switched off, the node served.

**Cause.** The verification waited for every witness that gossip marked up. Indirect probes and the control lane keep all three up.

**Fix.** A suspended witness, or one with an unreported core count, checks the disk and then counts as down after 5 s. Behind a broken link, the node
waits for 10 s, which ends every write that its previous process acknowledged. It then asks another replica of each shared range to wait for all logged writes of the
witness, and to replay them. In all three cases the range still needs a [continuous witness](absent-witness-verifies-disk.md), which has seen every
position but the last second's. `status` names the witness and the error. A restarted metadata voter had the same wait; once a verified voter has
answered, it treats one behind a broken link as it treats one that is cut off from all, and keeps asking it.

**Rejected.** Skipping a witness that times out: it may hold the only copy of a rolled-back write. Counting a relayed witness as heard by its writes alone: it has not
checked the disk, and data that was streamed is in no log.

**After a restart of all replicas** no witness is continuous, so both ends of the link still waited. The relay now also fetches the source's last position of the node, its
epoch and its purge state, and the node compares them as in an observation and a fence. Streamed data is part of that position. The source then counts as heard in the
ranges of the relay. It does not if it has dropped writes for the node, which only a direct copy could bring, or if the relay has lost data.

**Cost.** Such a restart takes 5 to 15 s. The wait remains while the relay has a full disk or an earlier version, and after a restart of all replicas beside a suspended peer.

**Tests.** `WitnessTest.BothEndsOfABrokenLinkRestartTogether`, `WitnessTest.ClusterRestartsBesideABrokenLink`, `WitnessTest.*AfterARestartOfTheCluster`,
`WitnessTest.RolledBackWriteBehindABrokenLinkIsRelayedBeforeReads`,
`WitnessTest.WitnessThatCannotReportItsCoreCountCountsAsDown`, `InactiveWitnessTest.SuspendedWitnessThatCannotResumeCountsAsDown`.
