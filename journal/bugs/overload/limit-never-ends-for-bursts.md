# After late results, the client rejected most lookups of a sequential caller for ever

**Found by** an independent model that tested clients. It was a regression against 0.4.0.

**Symptom.** One caller sent 60 lookups, waited for them, and repeated, with a timeout of 50 ms. After its responses had been late for 0.3 s, only 5 to 16% of the keys were returned until the run ended.

**Cause.** Late results start a limit, and no exit applied. The caller's own burst held the latency at the target, and over 3% of each burst was rejected. The probe looks for a caller that stops sending or
has a constant number of calls. This one got its delayed rejections at its timeout, and sent the next burst within the probe.

**Fix.** A limit also ends if the session's calls fall to half during the probe, and their peak does not exceed that of the 120 ms before. The delayed rejections of an open loop always raise that peak, because the limit bounds it.
That needs a delay of two target latencies, so it does not apply to timeouts under 2.4 ms or over 120 ms. Every limit now ends after 10 s, as that of a core already did.

The first version compared only the peaks. A unit test showed that it then ended the limit of a session with a constant number of calls that all time out.

**Cost.** Under a lasting overload of the network, each session lets its queue grow again once in 10 s. That was not measured at scale.

**Test.** `SequentialBurstTest`. Its cases of 50 and 300 ms fail without the fix.
