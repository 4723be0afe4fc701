# The C++ client moved reads when all disks became slow

**Found by** the model that fixed the client's connections, when an unrelated change altered a test's random sequence.

**Symptom.** In `ReplicaChoiceTest.UniformlySlowDisksMoveNoReads`, over 0.5% of the reads went to a cold replica with 9 of 32 other seeds, also without that change.

**Cause.** Until the tail latencies of the other replicas have risen, each core seems slow several times. Each recurrence extends its ramp, which then outlasts the onset.
The first guess, the server's comparison of disks, was wrong.

**Fix.** A ramp of under 1 s excludes no key while all other replicas are slow and have at least a third of the core's tail latency. Two of the 32 seeds still exceed the limit.
Five others exceed the test's limit on disk reads, so the test remains sensitive to its seed.

**Cost.** A few comparisons for each request whose key a ramp excludes.
