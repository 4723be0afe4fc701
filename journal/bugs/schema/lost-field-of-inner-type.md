# A new field of an inner type got the index of a lost one

**Found by** a model's reading of the code.

**Symptom.** A [quorum recovery](../metadata/lost-metadata-quorum.md) lost two changes: a field of type `inner` in `outer`, and a second field of `inner`. Another field could then be added to `inner` without
`allow_fields_after_recovery`. It had the index of the lost one, so it would return that field's values once the operator restored the field of `outer`.

**Cause.** The check searched the surviving columns for the altered type, but only the lost log connected it to a column.

**Fix.** A lost field can have had any type of its keyspace. So the check applies to all of them if a column from before the recovery has any user type.

**Cost.** In such a keyspace, types that are unused, or created after the recovery, need the setting too. A new type may repeat a lost one.

**Tests.** `QuorumRecoveryTest.TypeThatOnlyALostFieldUsedGetsNoOtherField`. `NextFieldDoesNotGetTheIndexOfALostOne` expected the unsafe success, and now expects the refusal;
`TypeOfAKeyspaceWithoutEarlierUserTypeColumnsGetsAField` covers the allowed case.
