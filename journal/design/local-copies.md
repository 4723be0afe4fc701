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

## Copies that an outage leaves

The vote alone was not enough. After a rolling restart, stock routing still made 0.27 disk reads per lookup. The probable cause is that the other replicas had loaded the restarted node's keys, and a stock driver's hits kept them cached.
In the simulator, 15 s after a node had been frozen for 3 s, there were still 9% more disk reads than before.

Once the cache holds a quarter of the storage memory, a key that has not won its slot therefore goes to the preferred replica without a look into the local cache. Its copy gets no hits, and is evicted.
The disk reads in that simulation then returned to their earlier level. Counting only one in eight hits of a copy was rejected on paper: a new copy would need several loads before the cache admitted it.

## Results

All are single runs, as disk reads per lookup.

| Machine and state | Sample of 1 in 32 | Vote | C++ client |
|---|---|---|---|
| Busy machine, 6 nodes, copies of one data set, 40 s of warm-up | 0.45 | 0.29 | |
| Benchmark machine, 12 nodes, after a rolling restart, without the bypass | 0.30 | 0.27 | |
| The same machine, consecutive runs on other data | | 0.25 | 0.23 |

The first run with the sample also had errors and many late reads, which adds disk reads. In the second row, 25,000 operations/s per core had 11.6% late reads with the sample and 3.6% with the vote, so **both failed**.
On real processes, the bypass was compared only without an earlier outage, where it cost almost nothing: 0.206 disk reads per lookup against 0.204.

The fetch itself now needs one coroutine instead of five. A profile had put those frames at about 0.35 us per operation; the gain was not timed by itself.

## Costs

- In a large cache, a key that shares its slot with a more frequent one is always fetched, and so is an absent key, which the local filters could have answered.
- A working set that would fit into the caches three times, but is read uniformly, may get few copies, so its reads keep their fetch.
- The mean result size understates a table whose queries return small slices of large partitions. It then gets more copies than pay.
