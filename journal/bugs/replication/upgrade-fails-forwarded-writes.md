# An upgrade from 0.3.0 failed forwarded writes

**Found by** a tester, in the documented rolling upgrade of twelve nodes.

**Symptom.** 30 to 80 of about 70,000 `QUORUM` writes through nodes of 0.3.0 failed with "the disk of this node may be an old copy".

**Cause.** A starting replica refuses with `RetryAction::resend`. Release 0.3.0 lacks that field, and takes the response as final.

**Fix.** While a member may run 0.3.0, that refusal is an RPC error, after which every release asks the next replica.

**Test.** `RestartedReplicaTest.UnverifiedReplicaRefusesWithAnRpcErrorDuringAnUpgrade`.
