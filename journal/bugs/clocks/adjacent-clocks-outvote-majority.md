# Three wrong clocks outvoted the majority

**Found by** a model that read the code, and shown in the simulation.

**Symptom.** Three of seven nodes had slow clocks. Three nodes then misjudged their own clock, so they dated writes with a wrong one or refused writes with a correct one.

**Cause.** A node compared its clock only with the four nodes that follow it by id. Nodes with adjacent ids often share a rack and a time server.

**Fix.** It compares with all members. Beyond 49 nodes it takes 48, spread evenly over the ids, so a wrong time needs 25 of the 49 compared clocks. Asking all of 1,000 nodes was rejected, because each node would keep 999 more connections.

**Cost.** Up to 48 small calls every 30 s instead of four. A start takes up to 0.5 s longer while a member is unreachable.

**Test.** `ClockMajorityTest.MinorityWithConsecutiveIdsOutvotesNoNode`.

## Stopped nodes kept their votes

**Found by** an independent model that tested purging, as a regression of the fix above.

**Symptom.** Five of nine clocks stepped, and their nodes were stopped. The other four kept refusing all writes. Two stopped nodes also let two later wrong clocks of seven win.

**Cause.** All members are now compared, so no running peer displaced the last reading of a stopped one.

**Fix.** A node remembers the last time on which its own clock and the majority agreed. If a peer does not answer while another does, its reading is discarded if it differs from that time, and the peer is down or outvoted.
Discarding every stopped peer's reading was rejected: a cut-off minority would then accept a common step of its clocks.

That rule [mistook a correction for a wrong step](corrected-clocks-lose-votes.md), and did not apply to a restarted node.

**Tests.** `StaleClockReadingTest.*`.
