# A column that was dropped before the upgrade returns its values

**Found by** an independent model that attacked the fixes of aliases.

**Symptom.** A column was dropped from the read table under 0.4.0, and added again after the upgrade. A rollback then returned its old value.

**Cause.** The column of the alias's other table is marked as outdated only by a drop at feature level 6.

**Fix.** The schema keeps no names of dropped columns, so such a column cannot be told from one that was added to the other table first.
The raise of the feature level marks both kinds, if the read table has ever lost a column.

**Cost.** In such an alias, a column whose addition spans the upgrade must be dropped and added again in the other tables. A column that returns before the level is raised still has the defect of 0.4.0.

**Test.** `test_column_dropped_before_the_upgrade_does_not_return`.

**Second form.** A further model dropped the column and added it again, both under 0.4.0. The read table then has the name, so nothing was marked, and a switch returned the values.
Marking every column that is newer than a gap in the ids would mark columns of the `CREATE TABLE` too, and a mark fails every `ALTER TABLE` of the alias.

**Its fix.** 0.4.0 records the epochs of added columns, creations and truncations in the `CreationIndex`. The proposer of a switch refuses it if the read table got a column before level 6 and above a gap,
and another table's namesake is older than that. It checks all tables that remain, because the evidence leaves with the read table. A new refresh ends the refusal.

**Its cost.** The same entries result from dropping one column and then adding another in the right order. That alias also needs a reload. `test_column_added_again_before_the_upgrade_has_no_old_values` is the test.

**Two needless refusals.** A model that tested this fix found them. In the first, the other table joined the alias after the upgrade, verified to be empty, and the switch was refused after its load.
The alias's last change is no evidence, because a repeated statement or a third table moves it too. So from level 6, the alias's entry in the index lists the added tables, and they are exempt.
It uses the entry's map of added columns, which an alias leaves empty, so the format is unchanged. The tests are `test_alias_switches_to_a_table_added_after_the_upgrade` and `test_repeated_alias_statement_*`.

In the second, the drop follows the upgrade. It remains, because a gap has no epoch, and storing one changes the format of the metadata. The error had claimed an order of events, and now says only what is known.
The expected failure is `test_alias_switches_after_a_later_drop_of_another_column`.

**Still open.** A late write copies newer cells from the other table by name, including the dropped ones. Only proposers may use the index, because it can differ between nodes. Omitting the suspected columns would
misorder late writes in a correct alias, and refusing such writes needs a mark in the log. The expected failure is `test_late_write_copies_no_value_that_was_dropped_before_the_upgrade`.
