# Clients without a login exhausted memory with large handshake frames

**Found by** an independent model that tested roles, TLS and bad input.

**Symptom.** 6,000 connections each sent all but one byte of a `STARTUP` of 64 KiB. A node of 128 MiB reached 499 MiB. Complete frames with a long `DRIVER_NAME` took it to 438 MiB.

**Cause.** A socket may always receive what its reader waits for, also beyond the core's input budget, and the handshake waited for whole bodies without a permit. The name was retained whole.

**Fix.** A handshake body above 1,280 bytes needs a permit from 1 MiB per core. Its connection is closed if it waits 2 s for that, or stalls for 0.5 s while others wait. The driver's name, the credentials
of a pending login and the text that an error repeats are cut to their useful sizes.

| Option | Verdict |
|---|---|
| A limit of 4 KiB for handshake frames | Rejected: 30,000 connections still take 117 MiB, and the protocol lets a driver send any options |
| The permits of large requests | Rejected: clients without a login would delay those with one, and that path buffers 16 KiB before it takes a permit |

**Cost.** During such a flood, a correct client whose `STARTUP` exceeds 1,280 bytes can be refused. Smaller frames need no permit.

**Still open.** Each connection has a fixed cost, which is large with TLS, and which only `max_connections` limits. See the [known issues](../../../docs/known-issues.md).

**Test.** `test_large_startup_frames_without_a_login`.
