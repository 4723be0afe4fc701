# A topology change reported a wait that had ended

**Found by** a sweep of the whole-cluster simulation: seed 4748 of `--only partition,schema_change,suspension,table_change` at `28f4a43`.

**Symptom.** For about 95 s after a restarted node had been verified, `status` said that the transition waited for it because "no other replica has
verified its disk". That could lead an operator to run `accept-data-loss`.

**Cause.** A node answers with the last error of its stage. A replica that stays in a range which loses replicas then pulled the rows of the others
without replacing that error.

**Fix.** It pulls from one source after another, and reports that activity with the source's address, as the handover does. Before, it went through
all sources for each span. The pulls and their concurrency are the same, so there is no cost.

**Test.** `MembershipTest.LowerReplicationFactorNamesTheSlowSource`.

**Not fixed.** The seed failed because its topology changes took 200 s, where the simulation allows 120 s. A fifth of its messages are delayed by up to
50 ms, and the pulls and the handover's repairs need round trips for each range, table and peer. With a longer timeout it passes every check.
