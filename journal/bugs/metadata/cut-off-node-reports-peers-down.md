# A cut-off node made gocql drop the healthy nodes

**Found by** an independent model that tested drivers.

**Symptom.** The node with gocql's control connection lost its peers. All 100 `QUORUM` reads failed, although the other two nodes served.

**Cause.** The node published the view of its failure detector as `DOWN` events, which gocql obeys.

**Fix.** A node in a minority, or in one half of an even split, reports no peer as down. It loses its peers one at a time, so it also sends `UP` for those that it has already reported.

**Cost.** If half of the nodes or more really are down, drivers try to connect to them and find that out themselves.

**Tests.** `ClientAvailabilityTest.IsolatedNodeLeavesNoPeerReportedAsDown` and `FourNodeClientTest.EvenSplitLeavesNoPeerReportedAsDown`.

**Regression.** An independent model that tested this fix stopped one of three nodes and restarted another: the last event for the stopped node was `UP`.
A stop that a peer has announced is now always reported and never retracted. Unreachable peers are reported when the majority returns, so after a
partition a peer that reconnects later than the others gets a `DOWN` before its `UP`. Tests: `ClientAvailabilityTest.StoppedNodeStaysReportedAsDownInAMinority`,
`ClientAvailabilityTest.UnreachablePeerIsReportedAsDownWhenTheMajorityReturns`.

**Second regression,** found by a model that tested the fixes. When the second of four nodes was lost, drivers got `UP` for the first, however long it had been dead. A node that is cut off keeps losing peers, so
a report is now final after 30 s without a further loss. Within that time, two failures equal the start of an even split, and the first is still retracted.
Test: `FourNodeClientTest.DeadNodeStaysReportedAsDownAfterASecondFailure`.
