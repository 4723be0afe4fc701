# Idle connections failed writes and silenced the probes

**Found by** an independent model that tested limits and security.

**Symptom.** With a limit of 4,096 open files, 4,500 silent connections to the internode port failed 90% of writes. On the HTTP port, 300 delayed
`/health` by 9.5 s, and 100 wrong passwords delayed the admin login of another address as long.

**Cause.** The internode port had no limit. The HTTP port stopped accepting at its limit, and passed no client address to the authenticator.

**Fix.** Both ports use `ConnectionLimiter`: a new connection replaces the oldest one of the address that has the most. A handshake moves between
cores and into TLS, so the limiter shuts the descriptor down instead of closing a socket object. It also cancels a waiting login. Connections from members' addresses are counted but normally not evicted: after a restart thousands arrive at once, and would evict
each other before any handshake ends.

**Cost.** At a limit, a slow handshake or login may have to be repeated.

**Tests.** `NodeTest.IdleConnectionsAreBoundedAndEvictOnlyThoseOfTheirAddress`, `test_admin_login_overtakes_wrong_passwords_of_another_address`.

**Regression.** An independent model that tested this fix took all slots with idle connections from one member's address, and a restarted member could not
connect. An address's connections beyond half of the slots are now evictable, so a member with more concurrent handshakes may have to repeat some.
Test: `NodeTest.IdleConnectionsOfAMemberDoNotBlockTheInternodePort`.

## Three remaining ways to fill a port

| Symptom | Fix | Test |
|---|---|---|
| Connections without a login filled `max_connections` | The CQL port evicts them too. At most 64 evicted ones may still be closing | `test_idle_cql_connections_keep_no_client_from_logging_in` |
| Six addresses filled a separate limit of 192 waiting admin logins, so others got 503 | Logins are evictable, and that limit is gone. Addresses without a recent failure are verified first | `test_wrong_passwords_of_many_addresses_fail_no_admin_login` |
| Two members' addresses took half of the internode slots each | Beyond an equal share, a handshake is protected for only 0.5 s | `NodeTest.IdleConnectionsOfTwoMembersDoNotBlockTheInternodePort` |

Before its hash, a wrong password from a new address looks like a right one, so enough of them still time out a first login.
