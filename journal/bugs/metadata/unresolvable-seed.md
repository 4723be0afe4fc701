# One unresolvable seed stopped a new node

**Found by** an independent model that tested membership, by reading.

**Symptom.** A new node exited although another seed was a running member.

**Cause.** Resolution ended at the first failure, which was fatal to every node without metadata.

**Fix.** All names are resolved. The node exits only if no other seed has a cluster, because founding one needs all seeds.

**Test.** `test_unresolvable_seed_prevents_founding_but_not_joining`.
