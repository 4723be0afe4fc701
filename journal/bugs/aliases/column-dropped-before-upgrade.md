# A column that was dropped before the upgrade returns its values

**Found by** an independent model that attacked the fixes of aliases.

**Symptom.** A column was dropped from the read table under 0.4.0, and added again after the upgrade. A rollback then returned its old value.

**Cause.** The column of the alias's other table is marked as outdated only by a drop at feature level 6.

**Fix.** The schema keeps no names of dropped columns, so such a column cannot be told from one that was added to the other table first.
The raise of the feature level marks both kinds, if the read table has ever lost a column.

**Cost.** In such an alias, a column whose addition spans the upgrade must be dropped and added again in the other tables. A column that returns before the level is raised still has the defect of 0.4.0.

**Test.** `test_column_dropped_before_the_upgrade_does_not_return`.

**Still open.** A further model dropped the column and added it again, both under 0.4.0. The read table then has the name, so nothing is marked. Marking every column that is newer than a gap in the ids would stop switches of correct aliases, and was not built.
The expected failure is `test_column_added_again_before_the_upgrade_has_no_old_values`.
