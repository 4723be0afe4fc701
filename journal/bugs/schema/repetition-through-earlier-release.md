# A delayed TRUNCATE or DROP followed its repetition through an earlier release

**Found by** an independent model that tested upgrades.

**Symptom.** During an upgrade, a proxy delayed a `TRUNCATE` or `DROP` for an upgraded node. The client repeated it through 0.2.0 and wrote 20 rows. After the upgrade, the delayed statement discarded them.

**Cause.** The log entry of 0.2.0 has no client timestamp. A node [estimated one](fetched-state-drops-creations.md) for a state that it loaded or fetched, but not for an entry that it applied.

**Fix.** Below feature level 4, a node records the time at which it applies an entry without a timestamp. Only proposers read that index, so no entry's outcome depends on the estimate.
A lagging node can apply an older entry after a statement's arrival. So a process compares its own estimates only with timestamps that are over 1 s from their arrival time.

**Cost.** In a mixed cluster, a client whose clock is over 1 s slow cannot drop or truncate such an object for that error, from the node's application of the entry on. No format changes.

**Open.** As with the other estimates, a fast clock can date a delayed statement after the estimate.

| Rejected | Reason |
|---|---|
| Comparing every statement with the estimate | A node that applies missed entries in a statement's barrier would refuse an ordinary `DROP` |
| Subtracting the 10 s that a statement may wait from the estimate | It admits a statement that its client repeated within 10 s |

**Tests.** `EstimatedCreationsTest.*`.
