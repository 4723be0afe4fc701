# The power losses of a test preceded the move that it tested

**Found by** an unrelated change, whose further file write made `CoreCountTest.PowerLossAtAnyTimeLosesNothing` fail with "too few power losses interrupt the move".

**Symptom.** 4 of 150 seeds failed in that way, and no seed lost data. The others had 40 consecutive interruptions, and no move ever ended.

**Cause.** The test, not the server. Its uptimes were at most 102 ms. A move starts after 87 ms, or after 157 ms once a start with the old count has been interrupted, and ends 290 ms later.
So the test interrupted only the first steps, and none at all once it was in the second state.

**Fix.** The uptimes are up to 1.6 s, and the test also requires three moves that end after an interruption. 200 of 200 seeds pass.
