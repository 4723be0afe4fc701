# Slewed clocks purged live values

**Found by** an independent model that audited the documented limits, and reproduced by another with a preloaded library.

**Symptom.** All clocks ran fast by 1/12, chrony's highest rate, and were then corrected. 100 of 100 unexpired values were gone. With the default margin that takes over two hours.

**Cause.** The purge time ignored steps, but advanced with `CLOCK_MONOTONIC`, which a slew accelerates too.

**Fix.** Each second, and before it reports its time to a peer, a node compares that clock with `CLOCK_MONOTONIC_RAW`. It lowers the purge time by the gain, beyond an allowance of 1 s that refills at 500 ppm.

| Option | Verdict |
|---|---|
| Advance by the smaller of the two clocks | Rejected: an oscillator that is slow by 100 ppm would lag 52 minutes a year, and every small correction would add to that, until `status` asked for `confirm-clock` on a healthy cluster |
| Subtract only above the highest gain so far | Rejected: a fast oscillator would build up credit for a wrong slew |

**Cost.** A correct forward slew, as of a clock that was far behind, delays purging like a step does. A wrong slew below 500 ppm looks like a slow oscillator and is still followed. It needs 14 days to reach the two margins by which purging lags.

**Tests.** `ClockStepTest.RoundAfterASlewOfAllClocksLosesNothing`, `ClockStepTest.CorrectionsOfAnOscillatorDelayNoPurge`.
