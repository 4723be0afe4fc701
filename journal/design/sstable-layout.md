# SSTable layout: block size, compression, files and the manifest

## Problem

A cache miss should cost one disk read of little more than the partition (5.4 KB on average), with
indexes in at most 1.5% of the data, and creating and deleting files must not stall reads.

## Block size and compression

Commit 1eb7e37 has both alternatives, and 2bdf3e2 removes them. The setup is that of
[compaction.md](compaction.md); each column is one run on a heavily loaded machine.

| | 4 KiB (chosen) | 16 KiB | 4 KiB with LZ4 |
|---|---|---|---|
| Disk reads per miss | 0.83 | 0.83 | 0.84 |
| Bytes per read | 5,409 | 13,508 | 4,063 |
| Data on disk | 4,481 MB | 4,480 MB | 3,387 MB |
| Indexes and filters, of the data on disk | 0.41% | 0.26% | 0.55% |
| Busy time of the cores in the compaction after the load | 8.8 s | 11.3 s | 17.7 s |
| Busy time of the cores during the lookups | 46.9 s | 55.6 s | 56.8 s |

The disk is limited by requests, not by bytes, and no variant saves a request. LZ4 saves 24% of the
space although the values are random, which was more than expected: positions, timestamps and expiry
times repeat. It about doubles the CPU time of compaction, which the rolling merge pays on every pass.
Compression came later, for data that gains more: [sstable-compression.md](sstable-compression.md).
Larger blocks save memory that is not scarce: at 0.41%, 100 GB per core needs 410 MB. Partitions of
one 100-byte row come closest to the limit of 1.5%, which a unit test checks.

## Index search

A dependent memory load costs 200 to 430 ns on the test machine, and a lookup visits about 7 runs.
Tokens are uniform, so the index is searched by interpolation. Prefetching the filter line and the
interpolated entries of all runs before using any of them (ad83a30) reduced the profile samples in
`open_partition` and `find_blocks` from 248 and 254 to 169 and 183, in alternating runs.

## Files

Free files are overwritten instead of deleted, because ext4 mounted with `discard` trims on deletion.
During the first 35 s of a load 58% of the SSTables reused a file, and afterwards 99%. A random salt
in every checksum makes a file's old contents invalid. One large file with an extent allocator would
also bound the descriptors, but it needs hole punching to return space. Growing the files with the
data keeps a core near 1,000 descriptors more simply. Neither deletion nor extents were measured.

## Manifest

Compaction commits several times a second, and replacing a file by renaming costs two filesystem
journal commits each time. Two copies that alternate would avoid that, but corruption of the newer
copy would silently roll the core back. Each commit therefore overwrites both, one after the other.

The crash test caught a missing data sync, a missing directory sync and an unsynced manifest write,
when each was planted. It missed the reuse of files that a failed but applied commit names, which now
has a test of its own.
