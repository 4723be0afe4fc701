# Peers ignored their cached copies while a restarted node loaded its cache

**Found by** running `DiskOverloadTest.RollingRestartMakesFewReadsLate` with other seeds. With stock routing, 8 of 26 exceeded its limit of 0.5% late reads, and the mean was 0.44%.

**Symptom.** About two thirds of the late reads fell into the 300 ms after a start. The started node read three times as many blocks as usual. No result was wrong.

**Cause.** A core with a large cache fetches a key from its preferred replica even if it has a copy, so that the copies of an outage are evicted.
It resumed that as soon as the replica was up, up to 5 s before that had loaded its cache. Every hot key then missed there at once.

**Fix.** A replica that is up, but serves no clients yet, counts as recently slow. A coordinator then looks into its own cache first. Misses still go to that replica, so no disk read moves.

| Variant | Mean and worst share of late reads |
|---|---|
| Before, 26 seeds | 0.44%; 0.73% |
| A loading replica answers misses without data, 6 seeds | 0.26%; 0.49% |
| The fix, 20 seeds | 0.27%; 0.41% |

The second variant moves all misses to the peers for the whole load, which can take minutes.

**Cost.** A read plan already looked up the liveness. No real processes were measured.

**Test.** `RollingRestartMakesFewReadsLate`, whose limit is unchanged. Without the fix it fails only with some seeds.
