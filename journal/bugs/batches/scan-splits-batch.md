# A scan showed a part of a batch on a small partition

**Found by** an independent model that read the code behind the promises, after which the promise was narrowed.

**Symptom.** Beside writes that give two rows of a partition equal values, a scan returned different ones, in one page and without a fault.

**Cause.** A step of a scan ends at a total of rows or bytes, of which each core has a share, and so usually inside a partition. The query read the rest of that partition later.

**Fix.** The query discards a partition that a step has cut short, and reads it from its start as a query by key does.

**Cost.** At most one partition's first part is read twice in each step. A scan of partitions of about 128 KiB reads up to twice the bytes.

**The same in later pages.** A page that resumed inside a partition read it in steps of 64 KiB, and so could split a batch whose rows were all in that page.
Its first read now has the limit of a first page.

**What remains.** These are not impossible, but each needs a mechanism that the store lacks.

| Case | It needs |
|---|---|
| A partition that spans two pages | A snapshot that any node can resume at any later time. The rest of the partition in the paging state would be one, at up to 256 KiB in each request |
| A read of over 256 KiB | A snapshot on each replica between the rounds. Memtables and the cache merge in place |
| A larger partition under repair | [Staged repair writes](../../design/repair-isolation.md) |

| Considered | Verdict |
|---|---|
| Read a large partition twice, and repeat until both passes agree | A partition that is written more often than it can be read would never be returned |
| One read of up to the size of the response | It holds a core for milliseconds, and a filter or an aggregate covers any size |
| Repair with a higher limit if each replica has much that another has deleted | It only moves the limit, and multiplies the reads of each mismatch in a large partition |
| First send each replica only the deletions | They can be a part of a batch too |

The third option cannot be completed with bounded reads, which is an argument and not an attempt. For any limit, take two runs in which the replicas agree up to it, and
each stores only rows that another has deleted. In one run two rows of a batch follow, and in the other a gigabyte of live rows. A read cannot tell them apart. Repairing its slice splits the
first run's batch, and refusing or reading on fails the reads of a large partition that has missed a deletion. Only staged repair writes would serve both.

**Tests.** `PaddedPartitionTest.Scan*` and `SecondPageShowsAWriteToItsOwnRowsAsAWhole`. The other two of that suite and `LargePartitionRepairTest.RepairSplitsABatch` are expected failures.
