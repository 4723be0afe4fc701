# A blank configuration file resets the reloadable settings

**Found by** an independent model that read the code, as a lead.

**Symptom.** After `echo > widecore.yaml` and `SIGHUP`, settings such as `dropped_table_retention_s` had their defaults.

**Cause.** Only a file of zero bytes was refused as empty.

**Fix.** A file of whitespace is refused too. One with only comments still means the defaults.

**Test.** `test_blank_file_changes_nothing`.
