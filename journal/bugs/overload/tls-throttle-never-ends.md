# With TLS, a throttled connection never answered its lookups again

**Found by** an independent model that tested the transport. No release had it.

**Symptom.** Eight TLS connections kept four lookups of 50 kB each in flight over a slow link. Two or three stopped, and were still silent 12 s after the link had healed.

**Cause.** The throttle waits until TCP has acknowledged the end of a response, which it computes as the sent offset plus the unsent bytes. While the kernel had a part of an encrypted step,
both counted that part. The offset then lay beyond all output, so the window never opened.

**Fix.** During a step, a TLS stream reports the offset at which that step began. The sum is then never above the final offset.

**Test.** `TlsStreamTest.SentAndUnsentBytesNeverExceedTheFinalOffset`.
