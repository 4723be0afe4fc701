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
