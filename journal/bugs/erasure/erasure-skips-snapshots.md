# An erasure skipped two kinds of automatic snapshot

**Found by** an independent model that tested the operator's tools.

**Symptom.** After a successful `erase-deleted-data`, a snapshot that was renamed to `NAME.keep` had deleted values, and one of 0.1.0 had those of a dropped column.

**Cause.** The command loaded only valid snapshot names, and examined only snapshots with SSTables.

**Fix.** One pass merges or reports each directory, whatever its name. The former two passes also skipped a manifest that only the first could not read.
The data files of an automatic snapshot are searched for dropped columns, and a match fails the command.
They are not rewritten: a crash could separate them from the manifest that has their sizes. 0.1.0 does not mark automatic snapshots, so each of its snapshots with one table counts.

**Cost.** Each erasure reads those files if their table had a dropped column. A snapshot with such values must be deleted, or expire.

**Tests.** `test_erasure_covers_a_snapshot_with_a_dot_in_its_name` and `test_erasure_reports_a_dropped_column_in_a_snapshot_of_the_first_release`.
