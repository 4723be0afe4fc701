# A column that was dropped before the upgrade returns its values

**Found by** an independent model that attacked the fixes of aliases. This bug is open.

**Symptom.** A column was dropped from the read table under 0.4.0, and added again after the upgrade. A rollback then returned its old value.

**Cause.** The column of the alias's other table is marked as outdated only by a drop at feature level 6.

**Options.** The schema keeps no names of dropped columns, so such a column cannot be told from one that was added to the other table first.
The raise of the feature level could mark both kinds, if the read table has ever lost a column. That was not built.

**Test.** Expected failure: `test_column_dropped_before_the_upgrade_does_not_return`.
