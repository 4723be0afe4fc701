# SSTable compression

## Problem

Blocks were never compressed, and the table option had no effect, although one set of text features shrank by 44% with LZ4.
Incompressible data must not pay for it, and a miss must stay one round of reads.

## Does it pay on the benchmark?

Its values are random, but its positions, timestamps and expiry times repeat. One core, 40,000 users of `bid-lookup`, a development
build with the system's LZ4 and Zstandard libraries, on a busy machine. The CPU time is the user time of a `compact` that rewrites the
216 MB, in three alternating runs. The reads are 2,000 lookups of whole partitions that bypass the cache.

| `compression` | On disk | CPU time, s | Bytes tried | Reads per miss | Block bytes per miss | Device bytes per miss |
|---|---|---|---|---|---|---|
| Disabled | 216.3 MB | 0.39, 0.37, 0.36 | 0 | 1.00 | 5,447 | 9,544 |
| Default | 215.5 MB | 0.51, 0.39, 0.40 | 1.5% | 1.00 | 5,424 | 9,525 |
| LZ4 | 163.3 MB | 0.62, 0.60, 0.64 | All | 1.00 | 4,116 | 8,212 |
| Zstandard, level 1 | 156.4 MB | 1.29, 1.27, 1.33 | All | 1.00 | 3,941 | 8,036 |

LZ4 saves 24% of the bytes that compaction moves, but after alignment only 14% of those of a miss, and no request. It adds about
1.1 ns for each compacted byte, two thirds of compaction's user time. By that rate the default's sampling adds 1%; the runs above are too noisy to show it.

The default therefore compresses from a saving of a third, which the text passes and mere framing does not. A table that names a codec
compresses from an eighth. Whether LZ4 raises the benchmark's rate on a device that is saturated by bytes was not measured;
`widecore bench --table-options` can force it.

## Design

| Question | Choice | Why not the alternative |
|---|---|---|
| Unit | The existing blocks | Larger frames compress better, but a miss would read and decompress other users' rows |
| Decision | Each file samples 16 KiB, and pauses for a growing interval while that saves too little | A state for each table would sample less, but must be stored and follow changes of the data |
| Resident runs | Compressed like the others, in blocks of 4 KiB | Uncompressed, a flush could be larger than the base run that holds many times its rows, and the policy compares sizes |
| Checksum | Of the stored bytes | Scrub and streaming would have to decompress |
| Sizes in the policy | On disk, except for the garbage ratio and the filter's size | The disk and the resident budget hold compressed bytes |
| Before the node has its metadata | The newest format among the table's files | The import after a change of the core count runs then, and would have expanded all data |

Only level 1 of Zstandard was measured. A high level would take milliseconds for one block, during which the core cannot yield.

Many tests repeated one byte to fill files, or searched files for a value. Their tables now disable compression, as do two fifths of the simulation's seeds.
