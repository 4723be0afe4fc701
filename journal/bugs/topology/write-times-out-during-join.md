# A write that spanned the admission of a node timed out

**Found by** `test_added_node_takes_a_share`, which failed in about 3% of its runs on a loaded machine.

**Symptom.** Without a fault, a few `QUORUM` writes of a join timed out.

**Cause.** A new node knows no history, so it refuses every schema epoch from before its admission. A write whose lease the other replicas had granted got that refusal in its round. The coordinator
then waited for metadata that was newer than its own, and repeated the write with the same schema epoch. After the last phase of the join, no newer metadata came.

**Fix.** The coordinator waits only for metadata that is newer than the request's schema. It then returns the refusal, and the write is converted to the present epoch.

**Cost.** None.

**Test.** `JoinAvailabilityTest.WritesThatSpanTheAdmissionSucceed`.

## The owning core lacked the admission

**Found by** an independent model that tested nodes with several cores. A few writes failed with "this core does not know a joining node yet".

**Cause.** Cores install metadata at different times. The core of the connection passed its newer replica map to the owning core, which refused to plan with an unknown node.

**Fix.** The owning core first waits for the epoch of that map, until the deadline of the write.

**Failed attempt.** Two simulated joins under load did not hit the window, so the test constructs the newer map.

**Test.** `JoiningNodeTest.OwningCoreWaitsForTheEpochOfTheReplicaMap`.

## The new node had not started

**Found by** an independent model that tested joins. For up to 32 ms after an admission, writes that needed the new node were unavailable or timed out at once:
at `ALL`, with one or two replicas, or at `QUORUM` with one of three down. 0.2.0 has the bug.

**Cause.** Writes include a node from its admission. It serves them, and is marked up, only once it has received and saved that admission.

**Fix.** Before it is planned, a write that needs such a node waits for it, for at most three quarters of its remaining time, and only within 5 s of the admission.
Quorums are unchanged, and a write for which the other replicas suffice does not wait.

**Cost.** If the node crashes at its admission, those writes are unavailable only after that wait. In these 5 s, writes are planned twice.

**Tests.** `RequiredJoiningNodeTest.*`. With real processes, no write failed in 12 joins; before, writes failed in 11 of 12.
