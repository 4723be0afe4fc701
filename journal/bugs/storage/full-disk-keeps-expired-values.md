# A full disk kept its expired values, and so did its peers

**Found by** a tester, on real processes.

**Symptom.** Writes with a TTL filled one node's disk. 180 s after the last expiry, all three nodes still had 171 to 198 MiB, and the full one refused writes.

**Cause.** Three things, of which each could keep the disk full:

- A value was dropped only below the horizon of a purge round. A round needs the full node to have all writes, which it refuses.
- The reserve had no space for a compaction step, and was measured only once a second. Merges then took the rest, since a merge frees an input file only as it passes its end.
- A merge that failed for lack of space was retried before any purge.

**Fix.** Values are also dropped by time: `CleanupRule::expiry_horizon`. `DiskSpaceMonitor` gives each kind of work its own threshold. While merges lack space, `Compactor::shrink_sstable` rewrites one file at a time, smallest output first.
Recycled files were deleted only after writes had stopped, and spare log segments never. Both now go before writes stop.

The time horizon also ended the growth of disk use on slow disks, which had been blamed on compaction. With up to 20 to 90 ms for each request, `DiskUseTest` peaks at 43% to 62% of its bound.

**Options that were not built.**

| Option | Why not |
|---|---|
| Let replays use the reserve, so that a round completes | A backlog has no bound that a reserve could cover |
| Smaller steps of the ordinary merge | With 48 runs, a pass can need 48 files of space before it frees one |
| One time horizon for compaction and comparison | A cell with its value beats the same cell without, so a replica whose clock is behind would write the value back |

**Cost.** The reserve grows by two SSTables for each core. A log batch costs a few more additions and comparisons.

**Still open.** The keys of expired rows are purged only by a round. If they are most of the data, the disk stays full.

**Tests.** `Seeds/FullDiskCampaignTest.*`, `DiskReserveTest.*`, `test_expired_values_are_removed_beside_a_full_disk`.
