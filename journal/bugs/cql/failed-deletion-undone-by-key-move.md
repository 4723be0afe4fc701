# A failed deletion was read, and then undone by the move of legacy keys

**Found by** seed 12745 of `4382281c`. A directed simulation reproduced it; it was not run on real processes.

**Symptom.** A `DELETE` failed after the mover had read its partition. `QUORUM` reads showed the row as deleted, and it returned when the move ended. No acknowledged write was lost.

**Cause.** While a table is being copied, a write goes to both forms of its key. This one reached only the legacy key, which reads then used and the move later deleted. Release 0.4.0 has the same logic.

**Fix.** A request writes its legacy keys only after all its other keys have succeeded. A write that only the normalized key has is safe, because reads merge both keys and the move keeps that one.

**Cost.** Until a table has moved, a write to both keys takes two round trips.

**Test.** `LegacyKeyFailureTest.EndOfTheMoveUndoesNoFailedDeletion`, in which the only replica of the normalized key is down.
