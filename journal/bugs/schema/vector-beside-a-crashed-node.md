# Vector types were refused just after a crash

**Found by** an independent model that tested clients.

**Symptom.** For about 2 s after any node crashed, `CREATE TABLE`, `CREATE TYPE` and `ALTER ... ADD` with a vector type got Invalid, which drivers do not retry:
"vector types need an upgrade of all nodes". 0.2.0 does the same.

**Cause.** `LogClient::check_vector_support` asked every node that the failure detector still considered up, even if a type history existed.

**Fix.** With a type history, no node is asked. It starts only once all nodes support vectors, and from then on the nodes refuse the protocol version of 0.1.0.

**Cost.** None.

**Test.** `SchemaChangeTest.AcceptsAVectorTypeBeforeACrashIsDetected`.
