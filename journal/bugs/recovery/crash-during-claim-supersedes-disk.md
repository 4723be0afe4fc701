# A crash during a move made the node's only disk count as superseded

**Found by** an independent model that attacked the check for superseded disks. No release had this bug.

**Symptom.** A node moved with its disk, and was killed just after a peer had saved its claim. At another address, the same disk then waited for the operator.

**Cause.** The identity file got the claim's version only after the exchange with the peers, so the claim looked like a successor's.

**Fix.** The version is saved before the claim is published, in a field of its own. Saving it as the claim itself would have skipped the check for an unknown predecessor. It costs one more sync for each move. On a full disk that save can fail, and the wait is then still possible.

**Test.** `AddressChangeTest.DiskReturnsAfterACrashDuringItsClaim`.
