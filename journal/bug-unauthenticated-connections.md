# Idle connections failed writes and silenced the probes

**Found by** an independent model that tested limits and security.

**Symptom.** With a limit of 4,096 open files, 4,500 silent connections to the internode port failed 90% of writes. On the HTTP port, 300 delayed
`/health` by 9.5 s, and 100 wrong passwords delayed the admin login of another address as long.

**Cause.** The internode port had no limit. The HTTP port stopped accepting at its limit, and passed no client address to the authenticator.

**Fix.** Both ports use `ConnectionLimiter`: a new connection replaces the oldest one of the address that has the most. A handshake moves between
cores and into TLS, so the limiter shuts the descriptor down instead of closing a socket object. A waiting login cannot be ended that way, so those
have their own limit. Connections from members' addresses are counted but normally not evicted: after a restart thousands arrive at once, and would evict
each other before any handshake ends.

**Cost.** An address gets 503 for more than 32 concurrent unverified admin logins. A flood from the machines of two members still delays inbound internode
connections, and connections that never log in still count towards `max_connections` on the CQL port until they time out.

**Tests.** `NodeTest.IdleConnectionsAreBoundedAndEvictOnlyThoseOfTheirAddress`, `test_admin_login_overtakes_wrong_passwords_of_another_address`.

**Regression.** An independent model that tested this fix took all slots with idle connections from one member's address, and a restarted member could not
connect. An address's connections beyond half of the slots are now evictable, so a member with more concurrent handshakes may have to repeat some.
Test: `NodeTest.IdleConnectionsOfAMemberDoNotBlockTheInternodePort`.
