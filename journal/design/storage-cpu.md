# The storage engine's CPU time in the main job

## Problem

A profile of `bid-lookup` gave the storage engine about 4 us of each operation, in many small functions. The guess was
that cold CPU caches cost half of that, and that prefetching and fewer copies would be the gain. It was mostly wrong.

## Method

Three nodes of one core ran 20,000 operations/s each, on a virtual Xeon (Sapphire Rapids) that was also compiling.
CPU time is from `perf record -e cpu-clock`, without the polling loop. Equal periods differ by 1 us per operation, so only
large changes show in the total. Variants were switched every 2 s in random order within one run, or ran side by side
on the three nodes. No latency was measured.

## A missing `vzeroupper`: about 1 us per operation

The profile by function showed nothing unusual. The profile by instruction did: the most expensive instruction of the scanner,
the partition reader, the flush and the log was each time a trivial SSE instruction, such as `xorpd`. Each was the first one after a checksum.

ISA-L 2.30 computes CRC32C with AVX-512 and returns without `vzeroupper`. The next SSE instruction then stalls. A checksum followed by one such instruction takes:

| Bytes | ISA-L, ns | With `vzeroupper` | ISA-L's SSE variant |
|---|---|---|---|
| 508 | 222 to 234 | 38 to 41 | 29 to 32 |
| 4,572 | 295 to 328 | 106 to 118 | 221 to 230 |

The server computes a checksum for each block and each log sector. User time per operation, in us:

| | Six periods | Mean |
|---|---|---|
| Before | 15.8, 14.6, 15.2, 16.0, 15.4, 14.1 | 15.2 |
| With `vzeroupper` | 15.9, 13.5, 13.5, 14.4, 13.2, 13.2 | 13.9 |
| The SSE variant, two periods | 15.7, 15.1 | |

Side by side, the ratio of user to kernel time fell from 1.00 to 0.94, which is 0.9 us. It was lower in five runs of six.
AMD's processors are not known to have this stall, so they probably gain nothing.

## The search for a run's file: up to 0.4 us

A miss searched each run's files with `std::lower_bound` over entries of 48 bytes. Every step was a cache miss followed by an unpredictable branch,
so the runs were searched one after the other. A run now also keeps its files' last tokens in one array, which is searched without branches.

Side by side, `find_sstables` took 0.47, 0.65 and 0.75 us per operation before, and 0.12 to 0.23 afterwards in six measurements. The whole storage engine
fell by less, 0.2 us on average, which is within its noise. Some cache misses probably moved to the callers.

The first version was wrong: `restrict_runs` filled a run's files directly, so the array stayed empty, and compaction looped for ever. Seeds and the
storage tests hung. Each search now asserts that the two sizes are equal.

## What gained nothing

| Experiment | Result |
|---|---|
| Prefetch a block that the device has written, before its checksum | The checksum of 5.7 KB fell from 0.70 to 0.64 us, or 0.015 us per operation. In the server it first seemed to gain 0.4 us, which was noise |
| Map the hot code on huge pages, by aligning the segment and `MADV_COLLAPSE` | Three runs side by side suggested 0.8 us. Nine periods each, switched within one process, gave 14.52 against 14.45 us |
| Find the groups of `GROUP BY` with SSE2 comparisons and no branches | In a microbenchmark, 46 rows took 0.83 to 0.93 us instead of 1.02 to 1.07. That is 0.07 us per operation, too little for a second, unportable loop |

## Disk requests

A miss of an existing partition made about 1.03 disk reads, so at most 3% can be saved there. Log writes added 7% to the requests of the lookups, and flush and
compaction 1 to 2%. These are the server's counters, which omit the cache flush and the inode write that the kernel adds to a sync.

Not tried: io_uring seems to batch the device's notification only if a submission has more than two entries. Notifications take 0.3 to 0.8 us per operation,
and over half of that is outside such a batch. Padding a submission of two reads would save an estimated 0.1 us.
