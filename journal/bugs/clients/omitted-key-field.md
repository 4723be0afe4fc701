# A key with an omitted field was a second partition

**Found by** an independent model that tested drivers.

**Symptom.** Node.js wrote the partition key `{tenant: 'a', id: 1}` of a type that also has `region`. A scan returned the key with a null region, but `SELECT` and `DELETE` with that key missed the row,
and an overwrite gave two rows with one primary key.

**Cause.** The driver encodes an omitted field with the size -2, where null has -1. Both were read as null, but a partition key is its bytes.

**Fix.** Every bound value gets -1 for its null fields. That alone would hide the rows that the same application has already stored, so a request also computes the *legacy key*, which
is the key as it was bound. A read merges both partitions. A write goes to those of them that have rows, and to the normalized key if neither has. Until all nodes
are upgraded it always goes to the legacy key, because their coordinators read only that.

**Failed attempt.** Deletions were first routed like other writes, and `token(?)` always used the normalized key. An independent model that tested the fixes showed that a delayed write then
revived deleted rows in scans, and that paging by `token(k) > token(?)` skipped rows and never ended. No release had this. Now a deletion of rows or columns goes to both keys without a read,
and a token bound of a scan uses the legacy key if that has rows.

**Rejected.** Writing to both keys would show every row twice in a scan. Moving the rows on first use would turn reads into writes, and needs all replicas.

**Cost.** A request that binds such a key makes one more read, or two for a write to stored legacy rows. Those rows stay reachable only as before: by a scan, and by a key that omits the field.

**Outdated writes.** If the last legacy value had ended by a null, an expiry or a deletion before the upgrade, a write with an older timestamp went to the
normalized key, and appeared in scans. The read that finds no legacy rows returns their dead data, so the write now omits what that hides.
Copying the tombstones instead would have added old ones behind the purge fence.

**Many tombstones.** A read that ended at its byte limit counted as having found rows. After about 12,000 row deletions, which go to both keys, writes therefore went to the legacy key too,
even in a new cluster, and scans returned rows twice. An independent model that tested drivers found this. The read now continues to the first live row, so such a write costs a read of the partition's tombstones.

**Batches.** A deletion goes to both keys, which made a logged batch on one partition use the batch log. One of its two mutations contains the other,
so it is now written first and the other afterwards, without the log. Reading first and omitting the legacy deletion was rejected: the read can miss rows, and so can precede a restore.

**Open.** The token bound of a key moves when its legacy rows are deleted. Both partitions then have the same tombstone, whichever had the rows, so
nothing tells at which token the client saw them. The wider bound, or an error, would break paging over normalized keys, where it is right today.

An independent model that tested clients also showed that a `RENAME` of the omitted field makes legacy rows unreachable by key: the request is refused for its undefined field.
An object with the field's earlier name has the same bytes, so accepting them would read or delete another partition. `MarkerRefreshTest.KnownIssueRenameMakesALegacyKeyUnreachable` is an expected failure.

**Tests.** `LegacyKeyTest.*`, `LegacyTokenTest.*` and `test_omitted_key_field_of_nodejs_is_null`.
