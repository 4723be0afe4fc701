# After late results, the client rejected most lookups of a sequential caller for ever

**Found by** an independent model that tested clients. It was a regression against 0.4.0.

**Symptom.** One caller sent 60 lookups, waited for them, and repeated, with a timeout of 50 ms. After its responses had been late for 0.3 s, only 5 to 16% of the keys were returned until the run ended.

**Cause.** Late results start a limit, and no exit applied. The caller's own burst held the latency at the target, and over 3% of each burst was rejected. The probe looks for a caller that stops sending or
has a constant number of calls. This one got its delayed rejections at its timeout, and sent the next burst within the probe.

**Fix.** A limit also ends if the session's calls fall to half during the probe, and their peak does not exceed that of the 120 ms before. The delayed rejections of an open loop always raise that peak, because the limit bounds it.
That needs a delay of two target latencies, so it does not apply to timeouts under 2.4 ms or over 120 ms.
A limit that has lasted for 2 s, or 10 s with a short timeout, also ends when nearly all calls of the session have just ended.

The first version compared only the peaks. A unit test showed that it then ended the limit of a session with a constant number of calls that all time out.

The second version ended every limit after 10 s. A further model showed that this is shorter than a queue of writes needs to drain: at twice a link's capacity, 11,483 and 14,239 writes succeeded in 100 s instead of
about 19,200. It also showed that a caller with one `IN` query in each call has too few rejections for the peak rule, and waited for up to 8 s.

The third version ended a limit after 2 s whenever the session had no other call. Then 19,774 writes succeeded, and that caller recovered within 3 s. But a further model ran twenty sessions of 20 lookups/s
at twice the capacity: they got 19 to 83 results a second, instead of 187 before any of these changes, and under 10 without a limit. A session without another call now loses only a limit that keeps missing its target.
Those sessions then got 162 to 194 results a second once they had settled, in three runs, and the sequential caller recovered in 3 to 6 s.

**Cost.** Those twenty sessions had about 2,000 timeouts in 70 s instead of 1,000. Nothing was measured at scale.

**Test.** `SequentialBurstTest`. Its cases of 50 and 300 ms fail without the fix. `PathThrottleTest.LimitLastsUntilTheSessionHasNoOtherCall` fails with the second version, and `SparseSessionKeepsALimitThatHoldsItsTarget` with the third.
