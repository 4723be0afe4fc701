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
