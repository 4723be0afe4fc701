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

**Open.** A legacy partition without live rows is treated as absent. Its key's token bound then moves, and if its last value ended by a null, an expiry or a deletion before the upgrade,
a write with an older timestamp appears in scans. The `KnownIssue` tests show both.

**Tests.** `LegacyKeyTest.*`, `LegacyTokenTest.*` and `test_omitted_key_field_of_nodejs_is_null`.
