# `list-snapshots` failed on a full disk

**Found by** a tester who followed the manual, on real processes.

**Symptom.** On a node that had never had a snapshot, the command failed with ENOSPC, so the name for `delete-snapshot` was unknown.

**Cause.** It created the directory that it lists.

**Fix.** A missing directory counts as empty.

**Test.** `test_full_node_lists_its_snapshots`.
