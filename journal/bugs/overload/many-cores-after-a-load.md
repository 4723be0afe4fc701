# Nodes of many cores made all reads late after a load

**Found by** a speed measurement. In the first 20 s after a load, at 4,000 operations/s per core, 3 nodes x 8 cores had 32 to 100% late reads, and 12 x 1 had 4 to 35%.
The cores reported over 88% busy while two thirds of the CPU samples were halted.

**First cause: the disk is saturated.** Both shapes share one disk, so 24 cores ask twice as much of it. After a load, a user is in 2.2 runs and over half of the lookups miss the cache.
That is 110,000 reads/s for 24 cores, and the disk served 73,000 to 78,000. For 12 cores it is 68,000 at first. This excess is late or refused with any scheduler, until
the cache has filled or the rolling merge has rewritten the preferred third of the data. It remains a known issue.

**Second cause: cores sleep in the kernel.** ext4 does not pass io_uring's request not to block to the block layer. Once its 256 tags are taken, a submission sleeps in `blk_mq_get_tag`. The core counts that as busy,
and its cache hits and writes wait too. That was the only wait of note in the kernel stacks of the core threads. There was none for a lock of the process or a page fault.

One node of 20 cores, a development build beside other work, with the depth forced for 2 s each in this order, at 7,000 operations/s per core:

| Depth | Cores asleep for a tag | Busy | Read p50 | Late reads | Disk reads/s |
|---|---|---|---|---|---|
| Steered, before the fix | 0.5 | 57% | 2.2 ms | 64% | 95,000 |
| 32 | Not sampled, 2.4 | 91, 83% | 7.8, 5.1 ms | 79, 67% | 97,000, 84,000 |
| 5 | 0 | 36% | 0.11 ms | 22% | 74,000 |

`ReadQueue` should prevent this, but each core learned the device's latency by itself:

- After a load the merges have the whole device, so the first lookups all find a queue. A core took that for the base latency, aimed at four times as much, and kept the queue from ever draining.
- A core at its least depth took the queue of the others for unavoidable, and then added its own.
- Reads that waited for a slot kept the depth of their arrival, so a lower depth took effect only after all of them.

**Fix.** Background reads bound the base latency too. The cores exchange their targets through core 0, and the least one applies to the least mean latency, so a target
rises only if it has risen on all cores. The least mean keeps one busy core from lowering the others' depths. Only the first waiting read is in the semaphore.

| Simulator: 32 cores, 110,000 reads/s for a device of 75,000, after merges | Most reads in flight |
|---|---|
| Before, with a draft of the [unavoidable latency](read-depth-stays-low.md) | 1,014 |
| The base from background reads alone | 799 |
| The least target alone | 1,014 |
| Both | 199 |
| Both, with its final version | 121 |

The device then completes 54,000 reads/s instead of 61,000, and the merges get the difference. The third change lowered the queue of `CoresThatOverloadADeviceInTurnKeepItsQueueShort` from 259 to 160; it was 232 without any.

**Wrong guesses.** That the cores' merges crowd out the lookups: they wrote 3 to 66 MB/s in the first 13 s, and with a hundredth of their allowance 49% of the reads were late, between
periods with 56 and 47%. A fixed depth of 2 halved the median latency, but the disk served 56,000 reads/s, and as many reads were late.

**Limits of the evidence.** The run with those figures had 14% of steal time, and 73% late reads at first. On average only 0.1 of its 24 cores slept, so the reported halt of two thirds was not reproduced on it.
Two alternating pairs then ran on a quiet machine, with 3 nodes x 8 cores at 4,000 operations/s per core. The target is still missed, and no control with nodes of one core ran.

| Build | Late reads in seconds 0-2, 2-5, 5-10 and 10-20 | Refused requests |
|---|---|---|
| 0.4.0 | 100%, 99.7%, 98.1%, 68.6% | 340,391 |
| 0.4.0, with 12% of steal time | 99.8%, 72.1%, 51.7%, 40.7% | Not recorded |
| `02287748` | 67.3%, 51.9%, 34.0%, 31.6% | 128,958 |
| `02287748` | 69.4%, 53.9%, 38.5%, 33.4% | 184,464 |

**Tests.** `ManyCoreDiskTest.*`.
