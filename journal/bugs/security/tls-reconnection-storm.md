# A TLS reconnection storm stopped all logins

**Found by** a review of field reports, with 14,000 clients that connect at once, time out after 5 s, and retry with a doubling delay.

**Symptom.** With an RSA 2048 key no login succeeded for 25 s or more, and peers and `/health` waited too.

**Cause.** All handshake steps of a core waited in one FIFO queue, and a handshake had three steps, the first of them without input. The signature
of each was computed, but its last step then queued behind all newer handshakes and ended after the client's timeout. Nothing checked whether the client had closed its socket.

**Options.**

- *More handshake threads* only raise the number of clients at which the queue collapses, and use CPUs that are not counted.
- *FIFO, skipping closed sockets,* was rejected on paper. Under overload the head of the queue is always the client that is about to time out.
- *Strict priority for peers and probes* would let anyone who reaches the HTTP port starve CQL clients. Each role has its own queue and two slots instead.
- *Later steps first, then first steps in LIFO order, skipping closed sockets.* Chosen. Its cost is that under sustained overload the oldest clients are the ones that time out.

One node of two cores, on a machine that was busy with builds, in one run each:

| | 0.3.0 | Fixed |
|---|---|---|
| Logged in after 5, 10, 15, 20 s | 952, 952, 952, 952 | 3,779, 7,859, 11,080, 14,000 |
| Failed attempts | 61,764 after 40 s, with no further login | 22,033 |
| `/health` during the storm | Three timeouts after 10 s | 26 to 43 ms |

The fixed node logs clients in at the speed of its signatures throughout.

**Related fixes.** No TLS connection sent `close_notify`, so wget failed on a ready node. Now a connection sends it unless it discards output, when the peer
must not mistake the stream for a complete one. HTTP responses gained `Content-Length`, `Date` and the headers that RFC 9110 requires with 401, 405 and 426, and `HEAD` works.
A streamed admin response still ends with its connection, because earlier admin clients cannot decode chunks.

**Tests.** `HandshakeQueueTest`, and `tests/integration/test_connection_handling.py`.
