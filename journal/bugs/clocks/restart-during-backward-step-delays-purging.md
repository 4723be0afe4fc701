# A restart during a brief backward step delays purging

**Found by** an independent model that tested the handling of [backward steps](lasting-clock-step-purges-values.md).

**Symptom.** All clocks were two hours slow for 32 s, in which each node restarted and a confirmation period ended. After the correction, purging lagged by two hours until `confirm-clock`.

**Cause.** `clock_state` lacks the highest reading of the period, so its end lowers the confirmed time to the slow clock.

**Open.** No fix was tried. Saving that reading changes the format. The saved candidate cannot replace it, since the step has lowered that too.
With the saved confirmed time instead, a node that restarts daily would never accept a lasting backward step, and would trust a later forward one.

**Test.** Expected failure: `ConfirmedClockTest.KnownIssueRestartAcceptsABriefBackwardStep`.
