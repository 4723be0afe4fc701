# Stock routing: which keys every replica caches

## Problem

A stock driver sends a lookup to any replica. Two of three reach one that does not prefer the key, and fetch it from the preferred replica unless they have a *local copy* in their cache.
One such fetch in 32 used to load the key locally instead. The fleet then made 0.33 disk reads per lookup, against 0.25 with the C++ client, and the shared disk limited its rate. There were two causes:

- A local load reads two or three runs, because its tokens have the standby role. Most of these loads were for cold keys, whose copies were evicted unused.
- A copy that was admitted stayed as long as any other partition with as many reads. But a hit on a copy saves only a fetch of about 5 us, and a hit on a preferred partition saves a disk read and about 35 us.

By calculation, a copy pays for the 10,000 to 30,000 most read of 2,200,000 users, which have 31 to 39% of the reads. The sample would eventually copy about 175,000.

## Options

| Option | Assessment |
|---|---|
| A lower sampling rate | Not built. It only delays the growth of the copies |
| A lower weight for copies in the cache's policy | Not built. After a failure the same entries save disk reads, so the weight would have to follow each read's reason |
| A count-min sketch with a threshold | Not built. It needs aging, and a threshold in reads per second fits no other load |
| **A majority vote in each slot of a hash table** | Chosen. A key gets a copy when it leads all other keys of its slot by eight reads. The slot count is the only parameter, and nothing ages |
| Steering drivers to the preferred replica through the system tables | Rejected on paper. Drivers derive a key's replicas from the tokens and the replication factor, so they would have to be told a factor of 1. They would then have no replica to fail over to, and tools would see a false schema |

The slot count is the storage memory divided by 16 times a table's mean result size. The candidates of `bid-ranking`, which are small, thus get many more copies than users do.

**A wrong first version** derived the slot count from the whole memory budget. `StockRoutingOverloadTest`, whose caches have a tenth of that, copied so many keys that its disk reads kept growing.

## Costs

- A working set that would fit into the caches three times, but is read uniformly, may get few copies, so its reads keep their fetch.
- The mean result size understates a table whose queries return small slices of large partitions. It then gets more copies than pay.
