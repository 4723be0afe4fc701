# The handover took a dropped backlog for a delivered one

**Found by** a model that reviewed the code, and shown on real processes by an independent model that tested membership changes.

**Symptom.** A range moved from {A, B, L} to {A, B, X} while X was suspended, and while B awaited a repair for a dropped backlog. The decommission of L
succeeded with the writes on A alone. The loss of A's disk then lost a third of the sampled `QUORUM` writes.

**Cause.** A range may move without its gaining replica because the handover puts every write on both replicas that stay. But the handover read only the
cursors, which a drop advances, and not the repair marks.

**Fix.** `CatchUpService::get_delivery_state` answers with the cursor and the marks together. The handover, streaming, purge rounds and the discard of
damaged data ask it; tracked reads already had both in `DeliveryTracker::is_delivered`. The remaining readers of a cursor only retain the log or order replays.
If a core has dropped writes for a new replica, it repairs the moving ranges with that replica in the handover. It does so for the mark of an earlier copy too, if a
gaining replica is suspended.

| Rejected on paper | Reason |
|---|---|
| Wait until the mark is cleared | That repair covers all ranges of the pair, and is refused while either node gains one |
| Let the replicas that stay pull in the copy stage | A node can be suspended later, and it reads all moving data although cursors nearly always prove the delivery |

**Cost.** With such a mark, the handover lasts for one comparison of the moving ranges.

**Tests.** `SuspendedGainerTest.HandoverRepairsADroppedBacklog` and `SuspendedGainerTest.HandoverRepairsTheRowsOfAnEarlierCopy`.
