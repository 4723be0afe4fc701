# Client connections and admission

## Problem

A CQL client may pipeline 32,768 requests on one connection, announce a frame of 4 GiB, stop in the
middle of a frame, or never read its responses. None of that may grow a core's memory or delay
other clients, and the normal path has a budget of well under 1 us per request.

## Decisions

**Accept on core 0, then move the socket.** `SO_REUSEPORT` with one listener per core avoids the
move, but the kernel then chooses the core by a hash. The shard-aware port needs
`source port % cores`, the plain port needs the core with the fewest connections, and both must be
decided before `OPTIONS` is answered. A connection is moved once, so the cost does not matter.

**Copy each body once into a recycled buffer.** Executing from the socket's input would save about
100 bytes of `memcpy`, but the input could not be compacted until the slowest pipelined request
ends. The decoded request consists of views into that copy, so `EXECUTE` with up to 12 values
allocates nothing.

**One semaphore of bytes, not a request count.** A count does not bound memory, and a byte limit
alone admits a million 50-byte reads. Each request is charged its body, a fixed 8 KiB and the moving
average of its connection's response size. A burst on a new connection is still undercharged until
its first responses arrive.

**A second semaphore for large bodies.** The first design charged a frame when its header arrived.
Two clients that announce a large frame and then stall would have held the whole reserve, and
blocked every small request of the core until their timeout. Bodies up to 64 KiB are now charged
only once they are complete, and larger ones wait on their own reserve.

**Drain with `IsBootstrapping`.** Closing a connection with requests in flight gives an unknown
outcome, which the Java and Rust drivers retry only for idempotent statements. `IsBootstrapping` is
the one error that all of them retry on the next node unconditionally. gocql and the Node.js driver do not, so they were
recognized by name and served until their connections were idle. The refusal turned out to gain the others nothing: they keep
using the connection until it closes, and that races with a request in transit either way. Failed requests of one sequential
client, on a busy machine:

| Driver | Stops | Refused, then closed | Served until idle, then closed |
|---|---|---|---|
| Rust | 15 | 5 | 2 |
| scylla-driver | 15 | 3 | 3 |
| Java | 15 | 0 | 0 |
| gocql, which is served in both | 3 | 2 | 3 |

All drivers are now served. Only a client that has declared the widecore extension, and so moves away, is refused at once.

**The admin API refuses browsers by two independent tests.** It needs `POST` with
`Content-Type: application/json`, which a cross-origin page cannot send without a preflight, and it
refuses any request with `Origin`, which also covers DNS rebinding. Checking `Host` instead would
have refused operators who use host names.
