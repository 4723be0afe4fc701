# A round trip that rose above 200 ms left each connection one lookup in flight

**Found by** an independent model that tested clients. It was a regression against 0.4.0.

**Symptom.** The delay between a client and the nodes rose to 250 ms, with unlimited bandwidth. Of 300 lookups a second, 12 succeeded for as long as that lasted.

**Cause.** The window's target was 200 ms plus two of TCP's minimum round trips, which Linux remembers for 300 s. Every response missed it, whatever the window was. The simulator hid this, because its minimum followed the link at once.

**Fix.** A delay that remains while every window of the core has one lookup becomes the base of the target.

The first version let each connection decide alone. In `SparseConnectionsKeepTheirThroughput`, each then took the queue of the others for its base, and the results in 2 s fell from 522 to 226.

The second version passed in the simulator, but relapsed every 6 s on real processes. Wrong guesses: that TCP's congestion window needed a target of twice the base, and that an idle probe had reset it.
A trace showed single acknowledgements after 3 to 120 ms, whose origin is unknown, and each one reset the base. Now only a probe of an uncongested connection does. The case then had no timeout after its sixth second.

The third version accepted any number of connections. A further model overloaded a link with 100, whose single lookups alone exceeded the target. Their queue became the base, and the results within 1 s fell
from 73-83% of the capacity to 38-55%. A base is now accepted only with at most eight congested connections on the core, which restored 69-80%.

**What remains.** With more connections the bug is unchanged: one core cannot tell the two cases apart without an experiment. Finding the base takes several round trips: in the simulator, 720 of 2,400 lookups timed out in the first 8 s at 250 ms, and 1,545 at 400 ms. A queue of other traffic that keeps
varying around the target, or another congested client of the core, can prevent it. Beside scans that filled a link's queue, about half of the lookups still timed out; 0.4.0 had no timeouts after 6 s.

**Tests.** `CongestedConnectionTest.DelayThatTheLookupsDoNotCauseFailsNoneForLong` and `QueueOfManyConnectionsIsNoBaseDelay`.
