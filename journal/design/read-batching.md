# Batching cached reads

## Problem

Each cached read ran its own round: a timer, a digest, a frame with a checksum each way, and a hedge for
4% of them. That was about 9% of a core. Reading the cache was another 8%, nearly all of it waiting for
three dependent loads.

## Options

- **Leases, so that a read needs no check.** Rejected: two replicas must answer.
- **Read after the check,** with the check's round trip hiding the loads. Rejected on paper: a cache miss
  would start its disk read one round trip late.
- **Close a batch when the peer's socket is due.** Twice the batch size, but it couples the coordinator
  to one peer's socket and delays misses.
- **One batch for each loop iteration.** Chosen. It adds no delay, and the batch is an ordinary
  `ReadRound`, so it has hedging and failure handling without new code.

A check is a table id and a token, and its answer one bit. The price is a second exchange when the bit is
clear: 0.4% of reads at 40,000 operations/s per core. The slot table grew from 16,384 to 65,536 and
watermarks leave after 1 ms instead of 2, to keep that share low.

## Results

At 40,000 operations/s per core, on a machine that was compiling, an operation went from 21.3 us with
socket batching alone to 19.9 us, and hedges from 1,800 to 800 a second. The second run had 100,000 users
instead of 250,000, so this is only an indication. On a quiet machine both changes together lowered the
cost at saturation from 16.6 to 9.6 us.

## An overload that did not end

The first version collapsed at 67,000 operations/s per core, with 21 log syncs a second. Admitting a read
had become cheap, so the one foreground queue grew to thousands of tasks, and the commit log's task got
one slice of 80 us for each pass through it. Replicas then differed, and read repair added more writes.
The three foreground classes now have a queue each and equal time, and a forced admission slice lasts 20
us instead of 80. The same load then gave 878 syncs a second and no error.

## Smaller changes

Timed only in profiles, as shares of a core:

| Change | Before | After |
|---|---|---|
| Buffers of up to 4 KiB come from the free lists of coroutine frames: `mi_malloc` | 3.2% | 0.5% |
| Groups are skipped without building a boundary: `ResultBuilder::consume_block` | 3.1% | 2.2% |

The second profile had 22% idle time and the first 11%.

## Profile-guided optimization

A build trained on both lookup workloads was compared with the plain one on a quiet machine, at 100,000
operations/s per core: 9.5 against 10.7 us, and 9.6 against 10.1 us. At 60,000 it was 13.4 against 15.4 us.
So it gains 5 to 13%. A committed profile would go stale silently, so `scripts/build.sh --profile-guided`
trains on a local cluster, with five workloads of different schemas and a repair. That takes 3 minutes on 32
cores, and needs io_uring during the build, so it is not the default. At 80,000 per core, in three runs that did
not alternate, tasks of the read class took 3.37 against 3.68 us per operation, and p99 was 2.10, 2.03, 2.36
against 3.34, 2.75, 2.36 ms. Saturation in runs of 1 s was not better: 93,000 to 98,000 against 94,000 to 115,000.

## Memory stalls: no gain

Many samples are first stores to a coroutine frame or a response buffer. Three remedies changed nothing. Times
of the read class on a quiet machine, in us per operation, against 3.68:

| Change | Time |
|---|---|
| Prefetch the next free block of the pool | 3.65 |
| Prefetch the next read's frames and rows when a batch resumes | 3.82 |
| Recycled response buffers, as before, instead of the one freed last | 3.52 |

## Second rounds

The guess that second rounds set the p99 was wrong: at 100,000 per core they are 0.26% of reads, and
mismatches 0.19%. Near saturation nearly all late reads come in bursts, while a core is behind.

## A result cache: not built

Caching encoded responses, validated by the slot of the last write, would hit for about a quarter of the
reads of `bid-lookup-cached` and save an estimated 0.6 us for each operation.

## One check until the send is due

With 128 connections per core each request arrives alone, so "one batch for each loop iteration" was one round, timer and
frame for each read, although the frames then waited for the same send. The option that was rejected above is now used
for the check only: the cache is still read at the end of the iteration, so a miss is not delayed.

- **Every plan prefers the next node id,** not only batches in clusters of up to six nodes. Otherwise the checks of cache misses
  pass each link in the other direction and double its sends. The test that had prevented this showed a real flaw: a peer
  counted as silent only because nothing else was asked of it. A ping now accompanies the request to a data replica.
- **Misses in the batch** were considered and not built. The check of a single read must stay, because it falls back to
  a classic read in the same exchange, so that would be a third path for about 2% of the CPU.
- **Reads as an array of records, without coroutines,** were not built. In a profile the replication layer had 6% of a core, and
  the CQL layer without the rows 9%, of which a rewrite would remove an estimated half.
- **A hot key no longer ends the batch; only a heavy one does.** The most read of 250,000 users passes 4,000 reads/s at 24,000 operations/s
  on each of 12 cores, and then made three nodes send a check for nearly each of its reads. Not timed by itself.

Three alternating runs of 3 s on a quiet machine, with the profile below and the [socket changes](socket-batching.md#sparse-connections),
against 83755f4. The changes were not timed apart. **The comparison flatters them:** both servers were driven by the new client, whose
preferred replicas the old server does not share, so it forwarded reads of unknown users.

| Cached | 83755f4 | With the changes |
|---|---|---|
| 3 x 1 cores, 128 connections, 40,000 per core: CPU per operation, us | 20.6, 21.2, 22.4 | 18.5, 18.1, 17.1 |
| 3 x 2 cores, 85,000 per core: read p99, ms | 3.3, 7.1, errors | 1.67, 1.83, 1.54 |
| 3 x 2 cores, saturation per core | 93,000, 96,000, 101,000 | 130,000, 122,000, 117,000 |

## The profile is committed

Nobody who ran the documented build command got the gain of profile-guided optimization, so `cmake/release.profdata` is now part of the
source, as Go's `default.pgo` is. A stale profile is harmless: a function whose control flow has changed is compiled without one.
Functions of internal linkage are named without their directory, or no profile would match another checkout. The file has 3 MB, and 0.7 MB compressed.
Its gain on workloads outside the training has not been measured by itself.

## Reads as records

A cached prepared read ran three coroutines, and its rows passed through two buffers of its own. In a profile with 128 connections per
core, the kernel had two thirds of the busy samples, the rows 8%, and all else of a read 8%, so at most about 4% could be gained.

Now the connection's recycled request state holds the whole read. `ReadBatcher` plans it, checks it and calls it back. A miss, a clear bit
or a second page turns it into a task at that point, so there is one implementation, which `Coordinator::read()` wraps in an awaiter. Reads at `ONE` use it too.

The machine was heavily loaded, and runs in sequence differed by more than any gain (12.5 and 13.8 us for one binary). So two clusters of 3 x 1 cores ran at the same
time, and then with their CPUs and data swapped, for 4 s each and without a profile-guided build. The figure is the time of the `read` class divided by that of the
unchanged `write` class, which cancels a part of the host's noise.

| Change | Operations/s per core, connections per core | Before | After |
|---|---|---|---|
| Only: read a hit after its check, into one shared buffer | 40,000, 4 | 5.40, 4.85 | 5.15, 6.01 |
| Also records, and one shared response buffer | 40,000, 4 | 3.95, 3.93 | 3.76, 4.15 |
| | 15,000, 128 | 5.48, 6.15 | 5.81, 5.24 |
| Also a smaller record, and a second prefetch after the check | 50,000, 4 | 4.15, 4.42 | 3.95, 3.89 |
| | 50,000, 4, 2% writes | 19.7, 21.4 | 19.2, 18.1 |
| | 18,000, 64 | 4.50, 4.10 | 3.89, 4.59 |

With few connections that is about 8% of the read class, or 0.4 us of 15. **In the total CPU time per operation no gain was visible,** and with many connections
none was visible in the read class either. The guess that frames and allocation cost 1.5 to 2 us was wrong: the samples on them were first touches of cold memory, and they moved to
the first touch of the record. Reading after the check made `RowTranscoder` a quarter cheaper, but touches the cache entry twice.

Not built:

- **Encoding straight into the socket's buffer.** The copy from the shared buffer is 0.04 us per operation, and a paging state, a hint,
  compression or a failing selector changes the frame after its rows are known.
- **A plan for each batch instead of each read:** at most 0.13 us.

The largest cost left in the process is `ResultBuilder::consume_block`, at 0.45 us, which follows the row headers to skip groups.

## `IN` and large partitions: measured, not changed

On six nodes of one core, with 40,000 cached keys a second and one run of 3 s on a busy machine, an `IN` over 40 users took 41 us of CPU for each key, against 54 us for a routed single
read. It had 95 internode frames, but only 29 sends, since the frames to one peer already share a send. A verb that carries all keys of a peer would save only the frames and
their rounds, an estimated 5%, and was not built. 3% of the busy samples were backtraces of the stall detector, probably because its timer stays armed in a short sleep.

With partitions of 1 MB at 5,000 operations/s per core, the read class took 17 us of 92 us per operation, before and after the records. The kernel's sends and wake-ups are the largest costs at that rate.
