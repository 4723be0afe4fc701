# The cost of a cache miss and of a replica write

## Problem

At saturation `bid-lookup` cost 49 us per operation and 22 us when cached, with 0.3 disk reads per lookup.
That suggested 100 us of user time for a miss. The guess was wrong: a profile at 18,000 operations/s per
core gave 12 us in the process and about 16 us in the kernel. The remainder was smaller network batches
and reads that hedges repeated.

The profiles below are single runs at quarter scale, on a machine that was compiling, and latencies from
it mean nothing.

## The device

One thread, io_uring, random direct reads of 5.5 KB, while another process loaded the disk; microseconds
of CPU for each request:

| Requests per submission | Submission | Completion | The same with registered buffers and files |
|---|---|---|---|
| 1 | 22.7 | 10.8 | 22.0, 11.2 |
| 4 | 9.4 | 4.3 | 7.8, 3.1 |
| 16 | 5.7 | 1.9 | 5.1, 2.0 |
| One synced write of 4 KiB | 15.5 | 30.3 | |

Notifying the virtio device is a VM exit, and a completion is an interrupt, so a batch costs about 26 us
and a further request 6 us. A busy core therefore holds requests for up to `disk_batching_interval_us`.
Registration saves at most 2 us of a miss, needs locked memory that an unprivileged process lacks, and was
not adopted.

On an otherwise idle machine, at 210,000 operations/s, runs of 8 s in this order. All were beyond the
passing rate, and the data grew from run to run, so only neighbours compare:

| Disk interval, us | `min_sync_interval_us` | Syncs/s per core | CPU per operation, us | Late reads, % |
|---|---|---|---|---|
| 300 | 0 | 837 | 24.8 | 14 |
| 0 | 0 | 818 | 25.8 | 23 |
| 300 | 1,000 | 532 | 25.3 | 31 |
| 300 | 0 | 296 | 27.6 | 67 |
| 0 | 0 | 296 | 28.0 | 73 |
| 300 | 1,000 | 126 | 27.9 | 82 |

Disk batching gains 1 to 4%, which is within the drift; in local profiles the notification fell from 3.9 to
1.2 to 1.7 us per request. At saturation it gained nothing (230,000 and 232,000 operations/s, against
276,000 and 220,000 without it), because long iterations batch by themselves. A sync interval gains
nothing either: under load a sync takes over 1 ms anyway. It stays off.

What remains in the kernel is about 15 us for each read, of which the `mq-deadline` scheduler's lock and
merge attempt are a third, and ext4's block mapping a tenth. The scheduler `none` should help; it is a
system-wide setting and was not tried.

## The miss in the process

It fell from about 12 us to 5 to 8 us; the range is the uncertainty of the miss rate during the profile.
The changes were made together, so their shares are from the profiles, as percent of a core at 6,500 to
9,000 misses/s:

| Part | Before | After | Change |
|---|---|---|---|
| Allocation, in the whole server | 1.8 | 0.4 | The allocator's free lists lead through cold memory. Disk buffers are reused last in, first out, and one buffer serves all merges |
| Insertion and eviction | 1.5 | 0.8 | A partition is stored without splitting |
| Filters, indexes and resident blocks | 1.4 | 2.7 | A slot table replaces interpolation, and there are a tenth as many files. That did not pay for the runs that smaller memtables add, and for a second probe after the one for unknown keys |
| Checksums | 1.1 | 1.3 | A block takes 0.15 us on warm data; the rest is loading what the device wrote |

A small partition is merged once, in one step. An unknown key is answered without a coroutine.

## The replica write

`ingest`, microseconds of CPU for each replica write, at 126,000 and 206,000 of them per second and core:

| Part | Before | After | Change |
|---|---|---|---|
| Applying it | 0.86 | 0.43 | An arena, a median split instead of a sort, and a hint for the repeated leaf search. The larger batches of the higher rate help too: at 109,000/s, without the hint, it was 0.71 |
| Flush | 0.61 | 0.23 | A cursor instead of two searches for each key, and one checksum call for each block |
| Compaction | 0.45 | 0.44 | At a write amplification of 1.1 before and 1.8 after, with four times the data |
| Log, with its system call | 0.25 | 0.22 | |

A write of one row to a cached partition is spliced into place instead of merged, which leaves 1.3 to
1.4 us for each write in `store_benchmark`, with about half of them cached. The splice was not timed by itself.

## What really stopped `bid-lookup` at 17,000 per core

The profile said "disk": syncs took over 1 ms while 30% of the CPU was idle. The guess was the device's
limit, and it was wrong. The device did 21,000 reads/s of 100,000.

Runs of different builds were too noisy to compare, so a temporary build read its settings from shared memory, and
one long run switched between them every 2 s in random order. Quarter scale, 15,000 operations/s per core,
on a busy host whose disk gave 45,000 reads/s; three periods for each row:

| One change | Late reads, % | Disk reads per lookup |
|---|---|---|
| None | 11.2 | 0.327 |
| Reads aligned to 4 KiB | 10.0 | 0.332 |
| Syncs every 1.5 ms; every 3 ms | 10.7; 11.4 | 0.331; 0.336 |
| Background I/O in flight limited to 128 KiB; 64 KiB | 10.9; 5.7 | 0.331; 0.309 |
| **Data replica timeout of 20 ms instead of 1.5** | **0.2** | **0.235** |

A read that waited 1.5 ms for the disk was repeated as a classic read. The other replicas have not cached its
key, so that is two more disk reads, and the hedge budget of 10% of all reads is 40% of the misses. Ten such
timeouts also marked the disk as slow, which sent its hits to cold caches. Any stall of a few milliseconds
started the cycle, and it sustained itself. The hedge could not have met a 2 ms budget anyway.

Now a disk is slow only after 50 ms of timeouts, and a read leaves its data replica only if that is silent, or its
disk completes almost nothing. A first version without the last condition still hedged 1,000 reads/s per core on a
saturated disk.

## What remains, on a quiet machine

Full scale, with that timeout off, by the same method: four periods of 2 s for each cell at 29,000 operations/s per
core, and three at 35,000. Cells are the late reads in percent, overall and in the median second. The
reference has aligned reads, syncs on common ticks of 2 ms, and 128 KiB of background I/O.

| One change | 29,000 | 35,000 | Decision |
|---|---|---|---|
| Reference | 0.34, 0.24 | 1.09, 0.41 | |
| Reads aligned to 512 bytes | 0.52, 0.71 | 1.09, 0.83 | 4 KiB: `fio` gets 103,000 reads/s of 6.5 KiB at 512-byte offsets, but 144,000 of 8 KiB and 127,000 of 12 KiB |
| No sync interval | 1.09, 1.37 | 1.80, 1.59 | An interval; see [commit-log.md](commit-log.md) |
| Syncs every 1 ms | 0.89, 0.80 | 0.31, 0.26 | |
| Syncs every 4 ms | 0.24, 0.17 | 1.47, 0.31 | |
| No common ticks, which were meant to merge the cores' cache flushes | 1.77, 0.65 | 0.24, 0.22 | No ticks |
| 256 KiB of background I/O | 0.93, 0.42 | 0.44, 0.50 | It stays at 256 KiB |
| 64 KiB of background I/O | 0.53, 0.27 | 0.47, 0.33 | No: compaction got 60% of the rate that it needs |
| A pause of 200 us after each background request | 0.56, 0.67 | 1.00, 1.05 | No |
| No disk batching | 0.32, 0.24 | 2.68, 2.06 | It stays |

At 40,000 per core 2.5 to 11% were late. By `fio`'s figures the device was then 83% busy: 34% with 46,000 lookups/s, 34% with
the rolling merge, which read and wrote 65 MB/s for each core, and 15% with syncs. The resident runs therefore
got 28% of the store's memory instead of 20%. By calculation that saves 29% of the merge for 6% more lookups.

With all of this, steps of 8 s passed at 43,000 per core, but runs of 120 s failed at 40,000 and 36,000, each with
seconds in which over half of the reads were late. 32,000 passed. The short steps misled because they ran right after
the load, when the resident runs were half empty and the rolling merge slow. The gain of the 28% was not measured by itself.
