# Third series of 0.4.0: the final rates, an outage and earlier versions

This series measures what the [second](second-series-of-0.4.0.md) left out, and repeats the headline runs on `6abe4092`. Its five parts each ran on a fresh 32-core virtual machine.
The results are in [performance.md](../../docs/internals/performance.md), [failure-scenarios.md](../../docs/internals/failure-scenarios.md) and [large-core.md](large-core.md). This entry has the runs that those omit. Rates are per core.

## The host decides whether 28,000 passes

| Commit and size | Seconds | Steal, % | Mean disk read, ms | CPU per operation, us | Read p99, ms | Late reads, % |
|---|---|---|---|---|---|---|
| `258e76f5`, full | 40 | 0.52 | 0.33 | 30.5 | 5.90 | 3.93 |
| `497d0664`, half | 30 | 0.01 | 0.18 | 26.6 | 1.25 | 0.20 |
| `6abe4092`, full | 20 | 0.03 | Not recorded | 29.3 | 1.83 | 0.72 |

The commits and sizes differ too, so the host is the likeliest cause, not a proven one. On the first host 24,000 also failed, with 0.86% steal time and 4.2% late reads.
The rule for the long runs was fixed beforehand: 28,000 if a probe had under 0.4% late reads, and otherwise 24,000. Disk reads per lookup grow by 40% during them, so a narrow pass would not last.

## The outage

A run on those machines may last 15 minutes, so the cut lasted 510 s, at the full rates and with the full data. Its first 30 s had 2.6% late reads, and every later 30 s had 0.4% to 0.9%.
The replay sent 490,000 writes/s and made 1.28% of the reads late; the only full outage, on `3042c79`, had 243,000 and 6.5%. The cluster was restarted before `compare-replicas`, which found no difference.
Which seconds had the 1,863 rejected writes was not recorded.

## What failed

- **The steady run shared its machine with builds and tests**, at a load average of over 100. Some requests failed in 138 of its 180 intervals, and up to 70% in the last 130 s, while the measured CPU time per operation rose from 47 to as much as 186 us.
  Earlier such episodes ended by themselves; this one lasted to the end. Memory and file sizes did not change, and the backlog ratio rose from 0.65 to at most 0.91. A lack of CPU is the likely cause, but the machine's load was not recorded.
- **Both runs with data 17 times the memory lost their host**, with 3.8% and 16% steal time. That workload still has no passing run on 0.4.0.
- **Short runs had flattered two workloads.** Small partitions passed 20 s at 20,000 on `3ede056d`, and `ingest` passed 10 s at 30,000. Both failed 60 s on `6abe4092`. The builds were not alternated, so a regression is not excluded.
- **The first cached run failed**, 5 s after the load and the read that fills the cache. The next two passed. The cause was not found.
- **Bids need a warm cache.** Just after the candidates were loaded, 500 bids/s took 12 disk reads each, and over half were late on both shapes. On the fleet, `258e76f5` then failed 15 s at 1,000 with 2.3% late, at 370 us per operation.
- **A mistake:** `slow_request_threshold_ms=2` moves the late reads from `cql_late_reads_total` to `cql_slow_requests_total`. The first profile read the former, and so has no counts by cause.
