# Divergence of which catch-up did not know was trusted

**Found by** a model that listed the known bugs from this journal: see "Rounds without a repair" in `purge-horizon.md`.

**Symptom.** Tracked reads and purge rounds assume that all stored data is delivered, pending or covered by a repair mark. Rows that had diverged silently under an earlier
version broke that until the next repair. In the new test, 203 of 600 `QUORUM` reads were stale.

**Cause.** An upgrade kept the old cursors and marks, although the old version could lose both.

**Fix.** `catch_up_cursors` has an appended flag that only this version writes. Without it, a core marks all peers, so each pair is compared after the later of its two upgrades.
These are all the ways in which data enters a store without being pending:

| Way | Mark |
|---|---|
| Streamed files | The peers that the source reports, and now every replica that is no source; saved before the first file |
| Rows that a recovering replica pulls | All replicas; a restart derives the marks from the log |
| `accept-data-loss` | All replicas; now saved before the loss is cleared |
| A new core count | The old marks, and each peer whose backlog was flushed; now also nodes that are being removed |
| A damaged cursor file, or missing log records | All peers; likewise |
| A data directory of an earlier version | All peers (new) |

**Cost.** After its upgrade, a node compares its data once with each peer, at the pace of an automatic repair. Until then the reads of that pair are classic, and the purge
horizon advances only by a repair.

**Test.** `UntrackedDataTest.RowsThatDivergedUnderAnEarlierVersionAreComparedOnce`.
