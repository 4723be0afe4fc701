# A broken link failed increments

**Found by** the [40-node campaign](../../measurements/production-events.md#overlapping-events), when its load gained increments.

**Symptom.** Two racks lost their link. For as long as that lasted, about a tenth of all increments timed out. Reads and writes had no failure.

**Cause.** `IncrementRouter` chose the leader by replica order and liveness. A node behind a broken link stays up, because the third rack reaches it.
Deltas cannot be hedged or repeated, so each one that went to that node failed: after a connect timeout, 3 s of silence, or its deadline.
The existing probe of an idle connection did not help, because it waited for that silence, and the call then went to the same node.

**Fix.** Before it sends deltas to a replica of its datacenter that has not answered it for 250 ms, the router probes it. The probe waits for 250 ms, or an eighth of the remaining time if that is less.
A replica that misses it is asked last for 2 s. The last candidate gets no probe. Only the increments of the first 250 ms of a fault can still fail.

**Rejected without a trial.** Preferring the replica in the coordinator's rack: a counter would have three leaders instead of one, and a link between two nodes of a rack would still fail it.

**Cost.** One round trip for a forwarded increment after a gap of 250 ms, and none under steady load. During the fault, some increments wait for a failing probe.
A leader in another datacenter gets no such probe.

**Test.** `ForwardedIncrementTest.AvoidsALeaderBehindABrokenLink`.
