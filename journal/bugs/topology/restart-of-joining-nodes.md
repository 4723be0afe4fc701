# `SIGURG` stopped all joining nodes at once

**Found by** an independent model that tested topology changes.

**Symptom.** Six nodes were joining, and all exited within 50 ms. Half of the `QUORUM` writes failed until they were back.

**Cause.** A node that does not serve clients yet restarted without any check. But writes need a quorum of the new replicas, and all of those can be joining.

**Fix.** A process that has begun a join defers the restart until it serves, and then makes the usual checks.

**Test.** `StopHazardTest.JoiningNodeRestartsOnlyOnceItServes`.
