# A planned stop failed the writes of a client that had been computing

**Found by** an independent model that tested clients.

**Symptom.** A client's thread did not yield for 6 s, while a node drained and exited. Then 23 of 60 non-idempotent writes failed with `connection_failed`.

**Cause.** They were sent before the event loop had read the drain notice and the end of the connection.

**Fix.** The router's maintenance records when the event loop last ran. If that is over 1 s ago, a request that is not idempotent waits 2 ms for the input, and selects its route again.
A write that was issued before the computation and not yet sent can still fail, like one in transit.

**Test.** `ClientAvailabilityTest.DrainLosesNoWriteOfAThreadThatWasComputing`. Its first two versions passed without the fix, because a simulated socket is read even while its process is paused.
