# A type hint made a write do nothing

**Found by** two independent models, which tested query results and drivers.

**Symptom.** `UPDATE t SET score = (int)? ...`, bound by name in Python, was acknowledged and wrote nothing. So did
`DELETE ... WHERE k = (int)5` on a `varint` partition key.

**Cause.** A hint was compiled as a selector, without its receiver. The marker was named `[selection]`, and the driver sends a name that
the application did not bind as unset. The key kept the four bytes of an `int`, which are another partition than the one byte of `5`.

**Fix.** `compile_type_hint` passes the receiver's name on, and a hinted integer is trimmed when it becomes a `varint`. The markers of
`from_json(?)` and `(a, b) IN ?` got Cassandra's names too.

**Not done.** Cassandra gives the marker its receiver's type. That would change the marker's type under an unchanged statement id during an upgrade.
A `bigint` function result in a `varint` key keeps its eight bytes, as in Cassandra.

**Cost.** A row that an earlier version stored under `(int)5` now needs the key `blob_as_varint(0x00000005)`; a scan still returns it.

**Tests.** `TypeHintTest.MarkerHasTheNameOfItsReceiver` and `TypeHintTest.NarrowerIntegerSelectsTheSameVarintPartition`.
