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

TLS on all ports adds about 10% to the server's CPU time. The table has three alternating runs of
`widecore bench bid-lookup --users 275000 --duration 6`, with `--rate 60000` and `--concurrency 2048`, on
3 nodes of 2 cores with 128 MiB each, over loopback, on a busy 32-CPU virtual machine. Other jobs set
the tail latency, and the data fragments from run to run.

| TLS | CPU per operation at 60,000/s, us | Read p99 at 60,000/s, ms | Saturation, 1,000 operations/s |
|---|---|---|---|
| None | 53, 59, 63 | 8.7, 2.2, 1.0 | 197, 190, 146 |
| `cql_tls` | 56, 61, 64 | 10.2, 1.7, 1.2 | 182, 168, 145 |
| `cql_tls` and `internode_tls` | 59, 63, 71 | 8.7, 0.7, 59.8 | 179, 179, 138 |

A first attempt offered 150,000 operations/s while other jobs used
the disk: all three variants overflowed the log queue, and the comparison was void. The table's runs
were always in the order none, client TLS, all TLS, on data that kept fragmenting, which overstates the
cost a little.

**A burst of logins.** 200 clients opened TLS connections to one node of two cores and logged in, in a
loop, while 8 more sent wrong passwords, for 6 s during 60,000 operations/s of `bid-lookup`.

| Version | Logins in 6 s | Read p99 without the burst, ms | With it, ms | Stalls |
|---|---|---|---|---|
| First | 901, 907, 726 | 3.5, 1.3, 4.7 | 2.8, 4.5, 4.6 | 1, in a read |
| With a pause after a wrong password | 1,874, 1,552, 1,709 | 0.9, 0.7, 0.7 | 0.8, 0.9, 2.2 | 0 |

The cores were never the problem, but each step of a handshake waited on the auxiliary thread behind a
password hash. The second row had less data and a quieter machine, so the pause's own gain is not
isolated. Handshakes still share that thread with hashes.

## Passwords on the HTTP port, and unverifiable certificates

With `cql_tls` but not `http_tls`, `widecore admin` sent the superuser's password in clear. It did so with
`http_tls` too, if `--tls-ca-file` was forgotten, because the credentials were in the first request.

| Option | Against |
|---|---|
| Refuse `cql_tls` without `http_tls` | An upgraded node does not start, and Prometheus must move to TLS with it. |
| The client never sends a password without TLS | Breaks every cluster that chose to run without TLS. |
| The port accepts both protocols, a node with TLS refuses `/admin/` in plaintext, and the client sends a password in plaintext only after a 401 (chosen) | One more round trip without TLS. Whoever can alter packets can forge the 401, so only `--tls-ca-file` protects against that. |

Verifying a reloaded certificate with the node's own `tls_ca_file` is not enough: replacing both files at
once passes that check, and still cuts the node off. So the authorities in use and each running peer
verify it too. The peers are asked by an RPC over the existing connections and not by a trial handshake,
whose failure under TLS 1.3 gives the client no reason. A peer that is down, or runs 0.1.0, is not asked.

## Limits that stay

**TLS is off by default.** It needs an authority that only the operator can provide: generated certificates that nobody verifies would not stop whoever
can alter packets. Requiring it would keep every existing cluster from upgrading. A password and a cluster secret are required on a network address, and a
running cluster can [enable TLS](../bugs/security/secret-change-needs-outage.md) one node at a time.

**Any certificate from `tls_ca_file` is a member, and members are trusted.** A joining node is in no list yet, so the authority is the list. Where it also
signs for others, the cluster secret is the second factor. Raft does not tolerate malicious members, and each member can read and write the data anyway.
A host id certificate omits the address on purpose; one that lists it too can be verified by stock drivers.

**Handshakes share a thread with hashes.** Each core queues at most two hashes, and pauses after a wrong password, so the delay is bounded. Another
thread would take CPU time from the cores, on behalf of peers without credentials.
