# A large list passed the check of `copy`, and then stopped it midway

**Found by** an independent model that tested the [check of unwritable rows](unwritable-rows.md).

**Symptom.** A list of 170,000 integers has 1.4 MB in CQL. The target accepted mutations of 3.6 MB, and refused this one of 4.1 MB after 4 of 30 rows, also with `--skip-unwritable`.

**Cause.** The check used the size of the CQL value, but each element becomes a cell with a path of 16 bytes.

**Fix.** The check also bounds the size of the cells. `hold-purging` reports `max_mutation_bytes` for it, because the limit that includes `max_frame_size` would refuse lists that the target accepts.

| Option | Verdict |
|---|---|
| Write the list in parts | Not tried: it needs positions that are equal in every attempt, and a reader could see a part |

**Cost.** The bound assumes the longest column id, so it exceeds the real size by 2 bytes for each element: 8% for integers.

**Test.** `test_copy_counts_the_cells_of_a_list_against_the_mutation_limit`.
