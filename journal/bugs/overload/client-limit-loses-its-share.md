# The client's limit loses its share to clients without a limit

**Open. Found by** a tester, on real processes. No result was wrong.

Raw CQL writers saturated internode links of 80 Mbit/s between three nodes for 20 s, and two benches offered 2,500 reads/s each. The servers were the same in all rows.
The figures are means of 18 s for each bench, on a machine that also ran builds. The median read took 550 to 890 ms.

| Client | Successful reads/s |
|---|---|
| 0.4.0, which has no limit; two runs | 439, 507, 485, 543 |
| With the limit; two runs, one with the first attempt below | 148, 222, 161, 208 |
| The second attempt | 319, 238 |
| The second attempt, with a longer interval in which the restart delay doubles | 249, 351 |

## Cause

**Wrong guess: the limit of a core, with its target of 1.2 ms.** A trace of all limits showed that it never started.

The limit on each node's lookups started, with a target of 250 ms. The writers kept the latency at mostly 250 to 650 ms whatever the session sent, so the limit fell from about 90 to about 12.
It ends after ten consecutive late updates. But an update took half a second, and every few updates one was within 1.5 times the target, which resets that count.

## Attempts

1. End a limit after 0.8 s at 64 times its target. That never applied.
2. End it after 0.8 s of late updates if it is below half of its initial value. It then ended after 4 to 14 s, but the varying latency often started it again within 2 s, at a rate that was measured under the
   previous limit. That recovered about a third of the loss, and would also end a needed limit after a large reduction of the capacity. It was not kept.

A fix has to measure whether the latency depends on the limit, and keep that result across restarts.
