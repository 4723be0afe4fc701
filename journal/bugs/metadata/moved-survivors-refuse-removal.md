# Moved nodes recommended a removal that none of them accepted

**Found by** an independent model that tested removals.

**Symptom.** One of four nodes was dead, and the others restarted at new addresses. Each advised removing it, and answered `remove-node` with status 503.

**Cause.** Only a node that has completed its start accepts that command.

**Fix.** The message and the manual say so. With no such node, run `accept-data-loss` on one, and `remove-node` through it, which releases the others.

**Rejected.** Accepting the command during the start: a waiting node runs neither its failure detector nor its Raft server, so the command would have to end the wait before it could check that the removal is possible.
A [refused removal](refused-removal-ends-wait.md) must not do that.

**Test.** `ReusedAddressTest.KnownIssue*` is an expected failure, and checks that procedure.
