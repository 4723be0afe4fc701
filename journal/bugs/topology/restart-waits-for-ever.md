# Planned restarts waited for ever with few replicas

**Found by** two independent models, which tested topology changes and followed the manual.

**Symptom.** Neither `SIGURG` nor `check-safe-to-stop --allow-local-quorum-outage` ever allowed a restart on a single node, with a table of two replicas, or beside a keyspace of one replica that had no table.

**Cause.** The check included keyspaces without tables. The flag accepted only local quorums that can never spare a node.

**Fix.** Keyspaces without tables do not count. The flag accepts every quorum that needs all its members, but not a stop of the last running one of two replicas. The only member of a cluster restarts at once.
With two replicas `SIGURG` still waits, because it promises to fail no request. Its status names the other procedure.

**Tests.** `tests/integration/test_planned_operations.py`.
