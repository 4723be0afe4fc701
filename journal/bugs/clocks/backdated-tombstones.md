# A tombstone that is dated before the write that it covers

## Problem

Seed 61070 at `21aa0b07` read a value that had been overwritten 19 s earlier. The steps were:

1. A value is written at time 3. All replicas store it, and one disk is copied.
2. All clocks step back by 29 s. The margin is about 1 s.
3. A newer cell with a TTL of 2 s is written at time -17. The purge fence refuses it on two replicas. The third has an old disk without
   that fence, stores the cell, and replays it to the others.
4. The purge time has followed the clocks back. When it reaches 0 again, a round purges the expired cell. Its cutoff for replays is still below 3.
5. The copied disk returns, and replays the value of step 1. Nothing covers it any more.

A horizon is one margin below the cutoff for replays. That is enough only if every write that precedes a tombstone is dated at most one margin after it.
The fence normally ensures that, but only where a recent round has raised it. No rollback is needed for step 3 if a replica has been down for long.

Stating that assumption showed a second case, which no seed had found. One coordinator's clock may be a margin ahead and another's a margin behind,
so the two times can differ by two margins without any step. A directed test returned the old value at the first attempt.
Both cases need `gc_grace_seconds` below the clock error, and client timestamps.

## Wrong guesses

- The log of the seed ends with a rolled-back node that loses power 30 ms after it has found its disk older than a purge round. That looked like the cause, and was unrelated.
- The newer write had failed on two replicas, so the history checker seemed to have blamed a write that was never applied. A trace of every stored record of the partition showed the third replica.
- The first regression test damaged a cursor file to force the replay. It passed without the fix, because the log had been released. It needs the old disk.

## Options

| Option | Verdict |
|---|---|
| Refuse replays of client writes by purge epoch, like copies | It needs no clocks. But a replica that restarts within seconds of any round would cost a repair of all its data |
| Never lower the purge time, and refuse writes that are a margin before it | A cluster that was founded with fast clocks would need an operator before its first write |
| Let each replica note the writes that it stores out of order | Misses a replica that gets the older write by repair |
| Put the horizon two margins below the cutoff | Closes only the second case, and keeps all dead data 5 minutes longer |
| **Hold the horizon until the cutoff has passed the time before the step** | Chosen for steps. It delays purging by the size of the step, and refuses nothing. `status` reports it, and `reset-purge-fence` ends it |
| **Record no time after the median clock's** | Chosen for skew. The log already limited the time, to a margin after the purge time |

`BackwardStepTest` has both cases, and each returns the old value without its rule.
