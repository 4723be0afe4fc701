# Tasks that hold a core for over 1 ms

The target is that no task runs for over 1 ms of CPU time. Three one-core nodes with `stall_threshold_us: 700` ran each operation below a few times,
on a busy machine, shortly after `2b94a307`. The stall log gave the times and the functions.

| Operation | Longest task | Where |
|---|---|---|
| A value of 256 KiB; batches of 1,000 rows or partitions | Under 0.7 ms | |
| A range deletion or partition deletion over 200,000 rows; `CREATE`, `ALTER`, `TRUNCATE`, `DROP` | Under 0.7 ms | |
| A value of 1 MiB; of 4 MB | 1.1 ms; 4 ms | Copies into the mutation, the cache and the result |
| A batch of 10,000 statements | 1.9 ms | Decoding the frame |
| A map of 5,000 entries; of 50,000 | 4 ms; 45 ms | Normalizing the bound value. Merging the larger row takes 9 ms in a read or a flush |
| A range deletion that covers many cached range tombstones | 8 ms | Applying it to the cached partition |

All of these are one row, one value or one frame, and the code yields only between rows. That is **not fixed**: it needs resumable row merges.

## Sorting a bound collection

It used a `std::map` and three allocations for each entry. It now uses one buffer, and sorts only if the driver has not. The table gives the milliseconds in
long tasks for one write of a `map<int, int>`, in three alternating runs of development builds on one node.

| Entries | Before | After |
|---|---|---|
| 5,000, sorted | 5.7, 5.9, 5.9 | 2.6, 3.0, 2.9 |
| 5,000, shuffled | 6.0, 6.1, 7.2 | 4.3, 4.8, 3.9 |
| 50,000, sorted | 65, 69, 63 | 29, 29, 29 |
| 50,000, shuffled | 102, 126, 119 | 55, 55, 52 |
