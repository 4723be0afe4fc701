# Authentication and TLS

## Problem

A node on a network must authenticate clients and peers, and may encrypt. An Argon2 hash and a TLS
handshake each take far longer than a 100 us slice, and a plain connection must not get slower.

## Decisions

**TLS is a socket over a socket.** A flag in the stream would put branches into every send and
receive. `TlsStream` implements the same interface over an inner `Socket`, so the plain path has no
new instruction. It costs two more copies and one more loop iteration per send. Kernel TLS would avoid
those, but needs a module that many machines lack.

**The built-in superuser comes from a file.** A first role in the metadata log would need a default
password or a bootstrap step, and would not work while a node starts or has no metadata quorum, which
is when an operator needs the admin API.

**Roles are part of the schema.** They then get ordering, persistence and per-core snapshots from the
metadata log, and a permission check is one map lookup on the core. A replicated table, as in
Cassandra, would make logins depend on data availability and need a cache with an expiry.

**A login holds no request memory.** Verifying inside the request's admission would let a few hundred
wrong passwords, each waiting for Argon2, take a core's whole reserve.

**The peer's proof covers the acceptor's address.** Otherwise whoever holds the address of a dead node
could pass a live node's challenge to a peer that connects to it, and forward the answer.

## Measurements

`docs/security.md` has the table. The first attempt offered 150,000 operations/s while other jobs used
the disk: all three variants overflowed the log queue, and the comparison was void. At 60,000, CPU per
operation is dominated by small batches, so the table bounds the cost of TLS at about 10% and does not
give it at saturation.
