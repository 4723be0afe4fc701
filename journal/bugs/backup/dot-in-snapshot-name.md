# A snapshot with a dot in its name is no base and no dependent

**Found by** an independent model that tested the operator's tools.

**Symptom.** After a base was renamed to `monday-10.0.0.1`, `restore` did not find it. If the incremental snapshot had such a name, `delete-snapshot` removed its base.

**Cause.** `load_all_snapshots` validated each directory name like the argument of a command, and skipped the failures.

**Fix.** It loads the directories by their paths, as `list-snapshots` does.

**Test.** `SnapshotTest.BaseAndDependentAreFoundUnderNamesWithDots`.
