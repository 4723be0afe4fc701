# Three wrong clocks outvoted the majority

**Found by** a model that read the code, and shown in the simulation.

**Symptom.** Three of seven nodes had slow clocks. Three nodes then misjudged their own clock, so they dated writes with a wrong one or refused writes with a correct one.

**Cause.** A node compared its clock only with the four nodes that follow it by id. Nodes with adjacent ids often share a rack and a time server.

**Fix.** It compares with all members. Beyond 49 nodes it takes 48, spread evenly over the ids, so a wrong time needs 25 of the 49 compared clocks. Asking all of 1,000 nodes was rejected, because each node would keep 999 more connections.

**Cost.** Up to 48 small calls every 30 s instead of four. A start takes up to 0.5 s longer while a member is unreachable.

**Test.** `ClockMajorityTest.MinorityWithConsecutiveIdsOutvotesNoNode`.
