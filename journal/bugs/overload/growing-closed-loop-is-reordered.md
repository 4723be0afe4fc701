# A closed loop on a congested link timed out, because its lookups were reordered

**Found by** an independent model that tested clients. It was a regression against 0.4.0.

**Symptom.** 150 callers of the Java driver started over 20 s behind links of 300 kB/s. A quarter of their requests timed out. Release 0.4.0 answered all within 1.07 s.

**Cause.** Each new caller was a new peak of the backlog, so the newest lookup was served first. In a closed loop each response brings a newer one, so the oldest starved.
After a timeout the caller sent another lookup beside the abandoned one. That was the next peak, so the reordering sustained itself.

**Fix.** Reordering helps only if the ordered queue would miss a timeout. It now starts when the oldest lookup has waited for 1.5 s, or when a backlog above 64 has grown by a quarter of the responses.

The first version left the rule for backlogs above 64 alone. In the test, 114 callers drifted until one of three connections had 66, and 14 of them timed out.

**Cost.** An open loop below 1.25 times a slow link's capacity, or with few requests on each connection, is served in order until it waits for 1.5 s. Its clients with shorter timeouts get few results until then.

**Test.** `CongestedConnectionTest.GrowingClosedLoopIsServedInOrder`.
