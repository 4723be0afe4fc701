# An increment was called invalid after its leader had restarted with fewer cores

**Found by** the simulation: seed 3981 of seeds 1,001 to 4,000 at `10f0c027`. The others passed.

**Cause.** Until a coordinator learns of the new count, the leader's node rejects its connections to the missing core with `not_found`. The router passed that on, and the client got `Invalid`.

**Fix.** Such a leader counts as unavailable, so the next replica is tried.

**Test.** `ForwardedIncrementTest.CoreThatARestartHasRemovedIsUnavailable`. The later [probe of a silent leader](broken-link-fails-increments.md) hides the bug unless the restart takes under 250 ms or that leader is the last choice.
So two tests with three replicas passed without the fix, one with planned restarts and one with a kill. This one has a single replica, and keeps it from reporting its new count.
