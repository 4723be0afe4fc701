# The full outage on 0.4.0

One node of three was cut off for 900 s under 37,500 writes/s and 60,000 reads/s. This is one run of the release build of `65760d09`, with half of the usual data and memory,
because the disk did not hold more. All nodes shared that disk. Steal time was 0.43%, just below the limit for a latency verdict. A few small tests ran on other CPUs until the first minute of the cut.

```sh
scripts/scenarios.sh --users 1100000 --memory-per-core 512M --rate 100000 --fill-s 30 --client-cpus 6-11 outage
```

The node missed 33.8 million writes. The backlog drained in 83 s, the replicas were then identical without a repair, no write failed, and no answer was wrong.
The heap stayed between 862 and 932 MiB. Peak resident memory was 106% of a node's 1,024 MiB.

**The latency target was missed.** Of all reads during the event, 1.74% were late against a limit of 1%. Before it 0.43% were, and afterwards 0.17%. Of the writes, 1.03% took over 10 ms.

| Seconds | Phase | Late reads, % | Worst second, % | Seconds with over 5% | Rejected reads |
|---|---|---|---|---|---|
| 0 to 120 | Cut | 1.26 | 9.0 | 5 | 329 |
| 120 to 300 | Cut | 0.80 | 8.1 | 3 | 0 |
| 300 to 600 | Cut | 2.39 | 46 | 30 | 9,017 |
| 600 to 900 | Cut | 1.76 | 28 | 32 | 2,547 |
| 900 to 984 | Replay | 2.17 | 13 | 7 | 0 |
| 984 to 1,039 | Compaction on the returned node | 1.66 | 6.4 | 4 | 0 |

Against the [run of `3042c79`](scenario-runs.md), which had the full data and another host, the replay is faster (83 s instead of 139) and makes fewer reads late (2.2% instead of 6.5%),
but the cut is worse (1.7% instead of 0.69%). The late reads of the cut come in bursts. Their cause was not found: merges on the two survivors and the host's steal time are the suspects.
