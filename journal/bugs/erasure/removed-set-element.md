# A removed set element survives an erasure (open)

**Found by** an independent model that tested aliases and erasure.

**Symptom.** After `emails = emails - {...}` and `erase-deleted-data`, an SSTable still has the element. The same holds for a map key.

**Cause.** The element is the path of its tombstone, as a deleted key is the key of one. The tombstone must hide an older write of exactly that element until the timestamp floor passes it, by default after 10 days.

| Option | Verdict |
|---|---|
| Let the erasure purge such tombstones | A late write would revive the element, unless the floor rose to the present. That would refuse writes which `max_write_age_seconds` promises to accept |
| Replace it with a tombstone of the whole collection | It would hide late writes of other elements, which loses them |
| Store a hash of the element | Not built. Cells merge in the order of their paths, so every merge would need a second lookup, and the cell format a new version. A hash of an address or a phone number can also be reversed by trying the candidates |
| Fail the command while such a tombstone exists | Not built. In a table that removes elements routinely, no erasure would ever succeed |

No option erases the element at once and keeps last-write-wins. The manual gives the two ways that work: assign the whole collection, or repeat the erasure after the purge.

**Test.** `test_erasure_leaves_no_removed_set_element` checks the assignment, and is an expected failure for the removal.
