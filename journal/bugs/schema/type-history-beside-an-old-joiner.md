# The type history started beside a node of 0.1.0 that had just joined

**Found by** an independent model that tested upgrades.

**Symptom.** A node of 0.1.0 joined just as the last old member started upgraded, during a short link failure. Vector types were accepted, and that node returned
`{"e": [""]}` for `[1, 2]`. Its new connections were refused, so `QUORUM` reads through it failed.

**Cause.** The proposer checked the nodes of a copy of the topology, but the entry depends only on the schema's change count. Conversely, the leader admitted a node
by its applied state, while the start of the history could already be in its log.

**Fix.** The entry keeps its meaning, so both are checked before the append.

- The proposer gives up if the topology has changed during its check. It sends the checked epoch as a confirmation of feature level 0, which no version applies.
- The leader appends the entry only if the topology at the end of its log has that epoch.
- It checks the admission of an older version against the end of its log, which also covers a pending rise of the feature level.

**Cost.** One more Raft round trip at the start of the history, and a copy of the metadata state for each admission of an older version.

**Limit.** A proposer or leader of an earlier release still has the race, like its other defects.

**Test.** `FormationTest.JoinOfAnOldVersionAndStartOfTheTypeHistoryExcludeEachOther` tries 150 delays of the join. 25 fail without the fix, and 4 without either check of the leader.
With real processes, the original case passed 4 of 4 runs, and failed its one run without the fix.
