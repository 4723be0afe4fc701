# `verify` omitted damaged objects

**Found by** independent models that tested backups and the guards against bad input.

**Symptom.** It named only the first missing object of a segment, and accepted a truncated `schema.cql` or `plan`.

**Cause.** The reader of a segment stops at its first error, and nothing read the other two objects.

**Fix.** After an error, each remaining object of the segment is compared with its checksum. The plan is decoded, and `schema.cql` is compared with a checksum in the manifest, or for 0.4.0 with its schema.

**Cost.** Two more reads.

**Test.** `BackupChoiceTest.VerificationNamesAllDamagedObjects`.
