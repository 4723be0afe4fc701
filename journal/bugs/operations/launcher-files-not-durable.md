# A power loss emptied the files of a local cluster

**Found by** an independent model that tested power losses.

**Symptom.** `cluster.json` and each `widecore.yaml` were empty, and `cluster start` failed.

**Cause.** The launcher truncated them in place and synced nothing.

**Fix.** It writes and syncs a temporary file, renames it and syncs the directory. It skips an unchanged file.

**Cost.** Two syncs for each changed file.

**Tests.** `test_launcher_never_rewrites_a_file_in_place`, which does not check the syncs.
