# A failed deletion was read, and then undone by the move of legacy keys (open)

**Found by** seed 12745 of `4382281c`. It has not been reproduced on real processes, and has no directed test.

**Symptom.** A `DELETE` failed after the mover had read its partition. `QUORUM` reads showed the row as deleted, and it returned when the move ended. No acknowledged write was lost.

**Cause** (inferred). While a table is being copied, a write goes to both forms of its key. This one reached only the legacy key, which reads then used and the move later deleted. Release 0.4.0 has the same logic.

No fix has been tried.
