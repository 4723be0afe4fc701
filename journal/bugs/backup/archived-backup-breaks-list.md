# One archived backup broke `list`

**Found by** an independent model that tested backups.

**Symptom.** S3 answered 403 `InvalidObjectState` for the manifest of an old backup. `list` failed, so the operator could not learn the name of a newer one.

**Cause.** Any I/O error ended the listing.

**Fix.** That backup is listed as `unreadable`.

**Cost.** `restore` still needs `--name` there, since the unreadable backup may be the latest. The modification times of its objects would tell, but not after a bucket has been copied.

**Test.** `test_archived_backup_is_listed_as_unreadable`.
