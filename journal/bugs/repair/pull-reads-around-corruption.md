# A pull read around a corrupt block, and deleted rows returned

**Found by** a model that reviewed the code, and shown on real processes by an independent model that tested recovery.

**Symptom.** A block with purgeable tombstones was damaged on a node that was copying ranges for a decommission. Up to 21 of 50 deleted rows returned for good.

**Cause.** The store records a lost span at once, but the rebuilder takes it over only at the start of a round, which can last for a whole copy. Until then the recovery gate
allowed pulls, and those read with `LostSpanPolicy::ignore`. The pulling side read its own data in the same way, and a serving replica sends that on.

**Fix.** Both sides of a pull read with `LostSpanPolicy::fail`. The store's record is cleared only after the gate has the loss, so one of the two always decides.

**Cost.** A pull of that span is repeated after the source's present round.

**Test.** `UntrackedDataTest.SpanWhoseLossRecoveryHasNotRecordedTakesNoPartInAPull`.
