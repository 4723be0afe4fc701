# A client that stalled inside a frame header or TLS record stayed connected

**Found by** a tester of guards, who waited for 135 s. The manual promises 60 s.

**Cause.** A connection awaited a whole header without a deadline, and could not see an incomplete TLS record.

**Fix.** The deadline starts with the first byte of either. A timer is armed only if the remainder has not arrived with it.

**Tests.** `NodeTest.ClientThatStallsInsideAFrameHeaderIsDisconnected` and `TlsStreamTest.InputEndsIfThePeerStallsInsideARecord`.
