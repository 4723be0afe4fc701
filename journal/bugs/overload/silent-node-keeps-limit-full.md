# A silent node made the client reject every `IN` query for 30 s

**Found by** an independent model that tested clients. No release had it.

**Symptom.** Two nodes paused for 6 s, and one resumed. Lookups and writes recovered at once, but all `IN` queries failed with `overloaded` for another 24 s.

**Cause.** Abandoned requests count against a limit, because they are still in the queue. Those at the silent node filled the limit that all nodes share. Only results change a limit, and none came until the connection was closed.

**Fix.** A limit without results and admissions admits one more request after four times its target latency. If that one meets the target, the limit ends.
Ending it without that trial was rejected by reasoning: a node behind a full link also returns nothing for seconds.

**Test.** `MultiReadShortageTest.SilentNodeDoesNotKeepTheLimitFull`. The rejections still last for about a second.
