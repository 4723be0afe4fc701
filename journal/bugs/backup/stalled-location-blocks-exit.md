# A stalled backup directory blocked the exit

**Found by** an independent model that tested backups.

**Symptom.** After `SIGTERM` or `SIGURG`, the node closed its ports, and exited only when the stall ended. A stalled `snapshots` filesystem did the same.

**Cause.** The runtime joined the thread of the blocked call.

**Fix.** It waits for a second, and then ends the process without destructors, since the call uses their objects. The cores and the threads of the data directory have stopped by then. A request to a backup directory also fails after a minute, so that its job goes to another node, or the command ends.

**Cost.** A directory that stalls for minutes fails the command, which can be resumed.

**Test.** `test_stalled_directory_fails_the_command_and_delays_no_exit` and `test_blocked_snapshot_file_delays_no_exit`.
