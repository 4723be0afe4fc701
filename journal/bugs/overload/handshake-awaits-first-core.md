# A new connection hung beside a frozen core 0

**Found by** `test_frozen_core.py`, which occasionally got no response on a busy machine. The node had logged no frozen core, and applied the statement after the thaw.

**Cause.** A connection sent `READY`, and then waited for core 0 to release its handshake slot before it read another frame. The tests freeze core 0 just after `READY`.
An earlier guess had blamed the harness for freezing the wrong thread.

**Fix.** The connection releases the slot in the background. Sending `READY` only after the release was rejected on paper, because the handshake would hang instead.

**Cost.** At `max_connections`, an eviction that crosses the release can end a connection whose first statement has begun. Before, it ended the connection before that statement.

**Test.** `NodeTest.ConnectionServesIfTheFirstCoreStopsDuringItsHandshake`.
