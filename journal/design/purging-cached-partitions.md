# Purging cached partitions in place

## Problem

`bid-lookup-steady` failed in its last 10 s, when a tenth of the data had become purgeable and the purge began. Each partition from which a step purged anything was removed
from the row cache, with its read count. With a TTL that is nearly every partition, so each pass of a merge emptied the cache. This was found by reading the code.

## Options

| Option | Verdict |
|---|---|
| Leave the cached copy as it is | Rejected: it would keep expired rows for as long as it is read, and could hide a late write that the stored partition shows |
| Remove it, but keep its read count | Rejected on paper: still one miss for each cached partition and pass, all within the seconds that the pass takes |
| Rebuild it from the step's output | Rejected on paper: that needs the runs which were flushed during the step |
| **Apply the purge to the copy** | Chosen |

The copy also holds the writes outside the step, and more may have arrived since the partition was merged. So after the commit the purge rule is checked again, on the copy:
every purgeable item must be older than all data outside the step. If that fails, or the step itself kept a purgeable item, the copy is removed as before. So is a
partition that is cached only in part.

## Result

Development builds on one core of 128 MiB, side by side, one run each: `bid-lookup-steady --users 40000 --rate 4000 --ttl 200`, with `purge_margin_s=10`. That TTL is
short for the write rate, so the live data shrinks by half during the run. No answer was wrong.

| Disk reads per lookup in the 10 s before | 30 s | 60 s | 100 s | Whole run |
|---|---|---|---|---|
| Purged partitions leave the cache | 0.21 | 0.21 | 0.25 | 0.22 |
| They are purged in place | 0.14 | 0.10 | 0.05 | 0.11 |

The second build also has some unrelated changes, none of them to the cache. Latency was not measured.
