# `copy --skip-unwritable` omitted a whole row because of one list

**Found by** an independent model that tested the [check of unwritable rows](unwritable-rows.md).

**Symptom.** A row had a list whose elements had different TTLs. With the flag, the command exited with 0, and the row's other columns were missing too.

**Cause.** `copy` recorded that list as a defect of the row, which `remove_unwritable_data` treats like an invalid key.

**Fix.** `RowValidator` removes only the list, for either kind of target, and its message names the column. The remaining defects of a row concern rows without values.

**Test.** `test_copy_skips_only_the_list_whose_elements_have_different_ttls`.
