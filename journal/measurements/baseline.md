# Baseline

The baseline is commit `96ce262`, the first that was measured to run the whole of `bid-lookup`
within its first targets: 20,000 operations/s per core cached and 8,000 with data four times memory.
Later versions are measured against it, alternately, with the newest `widecore bench`.

## Figures

`scripts/benchmark.sh` on an otherwise idle 32-core AMD EPYC virtual machine, three runs of 120 s each.
No run had an error or a wrong answer. The rates were chosen, not searched for.

| Workload | Per core | Read p50, ms | Read p99, ms | Read p99.9, ms | Late in the worst second | Write p99, ms | Disk reads per lookup |
|---|---|---|---|---|---|---|---|
| `bid-lookup` | 10,000 | 0.15, 0.15, 0.17 | 0.50, 0.52, 0.59 | 0.83, 0.80, 23.6 | 0.3%, 1.3%, 8.7% | 1.38, 1.67, 1.74 | 0.32, 0.29, 0.29 |
| `bid-lookup-cached` | 22,000 | 0.18, 0.19, 0.20 | 0.62, 0.67, 0.69 | 0.87, 1.01, 0.97 | 0.1%, 1.0%, 0.6% | 1.44, 1.41, 1.41 | 0.00 |

Peak resident memory per node was 2,063 MiB of 2,048 and 4,110 MiB of 4,096. During the `bid-lookup` runs
the host made the virtual CPUs wait for 88 s in all, which may explain the third run's tail.

One short search on `bid-lookup-cached` passed 43,000 per core for 3 s. In runs of 10 s, 43,000 and 38,700
failed once a flush began, and 34,800 passed. The limit of `bid-lookup` was not searched for.

## What failed first

Commit `d1a8876`, the first complete cluster, could not serve `bid-lookup` at 8,000 per core at all: every
read was late, at 140 us of CPU per operation and 2.5 disk reads per lookup. The load had left 22 GB of
31 GB outside the base runs, the extra reads saturated the cores, and saturated cores gave compaction no
time. Four changes went in together, so this measurement does not separate them: tracked reads, one
rolling compaction pass instead of tier merges, [reading new requests last](../design/admission-order.md), and
letting the load's backlog drain (about 65 s) before measuring. The last one matters: a cluster that
meets peak traffic with such a backlog still does not recover by itself.

The wrong guess was that copying and parsing would dominate the CPU. On this machine a dependent random
load took 190 ns within 16 MB and 430 ns over 2 GB (measured while other cores compiled), so the cost of a
request is mostly the number of distinct cache lines and pages that it touches, and the kernel's sends.
