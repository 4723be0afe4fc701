# Row cache: what to keep

## Problem

`bid-lookup` made 0.29 disk reads per lookup. At 40,000 operations/s per core that is half of the disk's
operations and a fifth of each core. With Zipf 0.8 the keys at the margin of the cache are read once in
20 s, and those far outside it once in 60 s, so a policy needs a long memory to tell them apart.

## Simulation

A throwaway simulator replayed one core's share: 367,000 users of log-normal size and 12 million reads.
It reproduced the measured 0.29 for S3-FIFO. The figures are disk reads per lookup over the last third.
In *sessions*, 60,000 keys are active at a time, and each is read about ten times and never again, so 0.09
is the least possible. *Shift* reverses the popularity of the keys halfway.

| Policy | 500 MB | 760 MB | Shift, 760 MB | Sessions, 760 MB |
|---|---|---|---|---|
| S3-FIFO (before) | 0.287 | 0.224 | 0.224 | 0.102 |
| Known probabilities, most frequent keys | 0.248 | 0.187 | | |
| Known probabilities, most reads per byte | 0.217 | 0.155 | | |
| TinyLFU, window of 2% | 0.249 | 0.187 | | |
| The same, by reads per byte | 0.228 | 0.165 | 0.210 | **0.579** |
| And an adaptive window, first attempt | 0.239 | 0.177 | 0.222 | 0.104 |
| And slack for the window (chosen) | 0.231 to 0.237 | 0.171 to 0.173 | 0.200 to 0.221 | 0.095 to 0.098 |

The ranges cover counts that saturate at 15 and 31, and epochs of 32 and 48 hits per entry. Counting gains
0.04 and weighting by size another 0.02.

## What went wrong

- **A fixed window** was the best policy for the benchmark, and nearly shipped. On sessions, which is how
  real bid traffic arrives, it is six times worse than S3-FIFO: finished sessions keep their counts.
- **The first adaptive window** lost a fifth of the gain. Its target oscillates, and each time it shrank,
  entries entered the main queue unexamined. It now shrinks by admissions, unless it is 1/16 too large.
- **The first node of a sweep was a victim by default**, so two evictions in a row could remove the hottest
  partition. The simulation's averages hid that, and a unit test did not. A victim is now the worst of four.
- **Trimming large partitions at each pass of the sweep** would drop blocks after 10 s, since this sweep
  is much faster than S3-FIFO's queue. They are trimmed once in an epoch.

Not built: caching only the newest row of each group for marginal keys, which would save an estimated
0.02 and helps one query shape, and a denser row encoding, which would cost every hit.
