# Idle connections took the descriptors of storage

**Found by** a tester of limits. With 4,096 open files, 2,100 idle connections made flushes and most requests fail.

**Cause.** Clients could take three quarters of the limit, and SSTables half.

**Fix.** Both shares are in `descriptor_shares.h`: a half and a quarter. The rest is for logs, files that are being written, and peers.

**Cost.** With a limit under 60,000, fewer clients can connect. SSTables are reopened sooner.

**Test.** `test_idle_connections_leave_descriptors_for_storage`.
