# An interrupted change of the core count fills the disk

**Found by** an independent model that tested the operator's tools.

**Symptom.** A node with 1.05 times the required space was killed during the move, and then started with neither core count.
No data is lost; the operator must add space.

**Cause.** Progress is recorded for whole stores, so `import_retired_store` copies a store again beside its partial copy.

**A first attempt** saved the last copied table and token beside the new SSTables, unless either store had lost data.
It passed one run of the reproduction, but was not tested enough to be included.

**Fix.** An import into stores that have data merges their runs whenever fewer than ten SSTables for each core would fit.
That removes the duplicates, and needs no record of the progress that could be wrong.

**Cost.** With little space, a resumed move is slower by those merges.

**Test.** `InterruptedImportTest.NeedsNoSpaceForASecondCopy`.
