# migrate copy resumed into a truncated table

**Found by** an independent model that tested the operator's tools, from reading; a test confirmed it.

**Symptom.** After a `TRUNCATE` of the target, an interrupted copy resumed, and succeeded without the rows from before its checkpoint.

**Cause.** The checkpoint names the tables by their ids, which a `TRUNCATE` keeps.

**Fix.** CQL does not show a truncation. So before it resumes, the command looks up in the target the oldest row of the first page of each of its 256 ranges that it has begun, and starts again if one is missing.
That misses a truncation only if all of these rows were written again since. A `TRUNCATE` during a run stays forbidden, and `compare` shows it.

**Cost.** Up to 512 reads for each resumption.

**Test.** `test_copy_starts_again_after_a_truncate_of_the_target`.

**Later.** An independent model that tested restores found that rows without values were never sampled, so a table with only key columns still resumed.
They now count as the newest rows of their page. Test: `test_resumption_notices_a_truncate_of_a_table_with_only_key_columns`.

Another model suspected that a checkpoint fits a second cluster with the same statements. Two such clusters refused it: CQL table ids derive from the random cluster id.
