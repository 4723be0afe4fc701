# Reads failed after a link had healed

**Found by** `BrokenLinkTest` with another seed of its fixture, in one of 304 runs.

**Symptom.** A broken link had stalled the change to replication factor 2. Just after it healed, four `QUORUM` reads got `Unavailable`.

**Cause.** Each lane has its own reconnection backoff of up to 200 ms. The bulk lane reconnected first and completed the change, which left the two ends of the link as the only
replicas of some ranges. Their foreground lanes were still backing off, so each counted the other as down.

**Fix.** A connection on any lane ends the backoff of the other lanes to that core.

**Tests.** `RpcTest.ConnectionOnOneLaneEndsTheBackoffOfTheOthers`. All cases of `BrokenLinkTest` pass with 16 seeds, including the one that failed.
