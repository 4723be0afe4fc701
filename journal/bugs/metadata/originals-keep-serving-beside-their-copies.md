# Cloned nodes and their originals kept serving after the partition

**Found by** an audit of the known issues, and reproduced by an independent model that followed its leads.

**Symptom.** Two cut-off nodes were cloned, and each side created a table. 60 s after the partition, all five processes served, and no `status` reported the divergence.

**Cause.** An original learns of its copy from an exchange of address claims, which diverged logs refuse like any request. The two sides know different addresses, so their
connections are anonymous, and the detection of forks ignores those.

**Fix.** After such a refusal, a node asks for the greatest claim of its own host id, with the one request that crosses diverged logs. The original then exits, as it does
without a divergence. Both nodes log that its directory may have the only copy of some writes.

**Rejected.** Passing all claims: node ids may differ between the logs. Stopping both sides: the same clones without a schema change end with the originals' exit, so an
outage of the whole cluster would depend on an unrelated statement, and it recovers no write.

**What remains.** During the partition, two copies cannot be told from two moves. The writes of the originals' side stay only in their directories.

**Test.** `IndistinguishableStartTest.SecondQuorumOfTwoCopiesEndsWithThePartition`, whose predecessor accepted running originals.
