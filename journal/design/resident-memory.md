# Giving resident memory to the row cache

## Problem

On a core of 512 MiB, [resident runs](compaction.md) had a fixed 123 MiB and the row cache about 285. A tenth more cache saves 8% of the
disk reads of `bid-lookup`, and [nothing else helps as much](dense-partitions.md#the-optimum) within minutes. But half the resident memory doubles the rolling merge,
which would add about 1.8 to the 11 bytes that are written for each flushed byte (calculated), and that figure must not rise.

## Options

| Option | Verdict |
|---|---|
| Keep the largest upper run on disk | Rejected on paper: a resident MB saves 44 reads/s or more at 28,000 operations/s, and a cached one 12 |
| A smaller fixed share | Rejected on paper: it adds writes, most of all at 17 times memory and on a single node |
| A lower standby ratio, to pay for them | Rejected: [it adds reads after a failure](compaction-by-read-role.md#the-alternative) |
| Compress all files with LZ4 | Rejected on paper: each miss would decompress its block and several resident ones, about 1 us per operation |
| Flush the rows of cached partitions to a run that is not resident | Not built. They are up to half of the appends, so it should free as much without any compression, but it doubles the runs and slows a cold cache |
| **Compress only the standby spans, and spend the saved writes on an earlier rolling merge** | Chosen |

## Design

- **The cache borrows what the resident runs do not need.** The budget itself is unchanged, so a burst of writes or a failed peer can still use all of it, and
  a merge that lags costs cache and no extra read. The runs cannot take lent memory until the cache has freed it, which keeps the heap from overshooting. The loan
  grows by 1/64 of the budget each second and shrinks at once. This also serves tables that are rarely written.
- **Standby files of a table with lookups are compressed from a saving of an eighth.** They take most of the writes, and LZ4 saves 24% of the benchmark's rows.
- **The start of the rolling merge follows the measured saving**, so a table with incompressible rows, or without standby spans, merges as before.
  A table that was already compressed now merges earlier too. It writes more than it did, but less than an uncompressed one.

## Simulated results

`ReadRoleTest.CompressionOfStandbySpansFreesResidentMemoryWithoutMoreWrites`: 48 MiB of data, a budget of 2 MiB, a third of it read, and overwrites of 1.6 times the data.
The rows compress by about 28%. The runs are deterministic.

| | Written MB, with flushes | Share of the budget that the cache may borrow |
|---|---|---|
| No compression | 614 | 0.18 |
| The rolling merge is credited with the saving of 10 bytes for each flushed one | 640 | 0.28 |
| Of 8 bytes, and standby runs do not take the freed memory | 639 | 0.52 |
| **Of 6 bytes** | 595 | 0.47 |

A lookup took 1.01 disk reads in all of them.

**Costs**, all calculated: LZ4 takes about 0.5 us per operation of `bid-lookup`, about what the avoided misses save. A read of a failed peer's keys decompresses its blocks,
and fewer of its small runs are resident.

## On real nodes

**With the [dense form](dense-partitions.md), against a build with neither.** Release builds on the quiet machine, two clusters of six nodes side by side, 256 MiB per core, 24,000 operations/s per core,
four runs of 28 s. The older build also had a change to the quorum checks that saves about 0.06 sends per operation. The shares of late reads were equal.

| | Before | After |
|---|---|---|
| Disk reads per lookup | 0.222, 0.228, 0.235, 0.244 | 0.187, 0.191, 0.198, 0.206 |
| Bytes written per byte of new rows | 13.4, 12.4, 12.1, 15.1 | 11.5, 11.2, 10.4, 12.8 |
| CPU per operation, us | 32.9, 32.6, 32.1, 32.3 | 31.9, 32.4, 33.2, 33.5 |

**The compression and the earlier start by themselves.** One development build, side by side with compression disabled, on a busy machine: 3 x 1 core of 96 MiB, 80,000 users, half of the
operations writes, three runs of 100 s. The cache of one node grew from about 43.5 to 47 MB, and the files ended 11% smaller. The disk reads are too noisy to show that gain, because late reads were hedged.

| | Disabled | Default |
|---|---|---|
| Bytes written per byte of new rows | 13.9, 17.9, 18.6 | 13.5, 17.6, 17.9 |
| Disk reads per lookup | 0.32, 0.29, 0.32 | 0.33, 0.27, 0.32 |

## Wrong guesses

- **The freed memory is free.** Standby runs took it, because their rule gave them whatever the read spans left.
- **A pass frees twice the size at which it starts.** Partly used chunks and whole steps make it less, so the first credit raised the written bytes by 4%.
