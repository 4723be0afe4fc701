# A deletion after one from a fast clock had no effect

**Found by** a review of the fix for [limited timestamps](limited-deletion-timestamp.md), which had caused it. Release 0.4.0 limited it to a second.

**Symptom.** A client that was a minute fast deleted a counter. For a minute, deletions from correct clocks succeeded and left the later increments. The same held for a slow client after a correct one.

**Cause.** An increment gets a timestamp above the last tombstone, and a deletion keeps its client's timestamp.

**Fix.** A deletion first reads its rows at `EACH_QUORUM`. It is refused, before any effect, if a cell that it names has a later timestamp. A copy of a stored deletion succeeds, because that cell's tombstone has its timestamp.

**Rejected by reasoning.**

- Raising the timestamp above those cells: a repeated copy would be raised again, and remove later increments.
- Refusing or delaying every deletion from a fast clock: it stops clients that are 2 s fast, and misses slow ones.
- Refusing only for cells from the future: a deletion that is sent just before the lead ends, and arrives after it, still has no effect.
- Reading only the first pages: the rest of a large partition keeps the bug.

**Cost.** One more round trip, and a read of all deleted rows within the write's timeout. A deletion is also refused if it is overtaken by a later one and a further increment, because that equals a slow clock.

**Tests.** `CounterTest.DeletionAfterOneFromAFastClockIsRefusedUntilItCoversTheCounter` and `CounterBatchTest.OnlyDeletionsOfCountersWithALaterTimestampAreRefused`.
The simulation now requires that a successful deletion removes every earlier quorum increment, whatever the clocks show.

**An attempt to end the refusals of overtaken deletions.** Four threads of one Python client deleted one row for 8 s, while eight incremented it, on three nodes of a busy machine. Each figure is from one run.

| Build | Refused with client timestamps | Without |
|---|---|---|
| Before | 50 of 3,828 | 3 of 3,662 |
| "Raise the server's timestamp of an overtaken counter deletion" (a development build) | 42 of 2,730 | 0 of 3,113 |

So nearly all are overtaken before they reach a node. A node then sees a timestamp below a stored tombstone, and an increment above both. Three histories give that:

| The deletion is | It must |
|---|---|
| Overtaken | Succeed, with or without the increment |
| From a slow clock | Remove the increment, or fail |
| A late copy of one that has succeeded | Leave the increment, or fail |

Only a refusal fits all three. The trial was removed too: a speculative copy without a timestamp that is slow on its coordinator would be raised above the increments that followed the success of its twin.
The error now names both causes, instead of advising a correction of the clocks.
