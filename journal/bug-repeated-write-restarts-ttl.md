# A repeated write revived an expired row

**Found by** reasoning in [clock-steps.md](clock-steps.md). An independent model that tested recovery showed it on real processes.

**Symptom.** A client sent an insert with a TTL of 3 s over a broken link, and again through another node. TCP delivered the first request after the expiry, and the row was back.
A plain retry did the same.

**Cause.** A TTL counts from the arrival, and of two cells with one timestamp the later expiry wins.

**Fix.** A write with a TTL whose default timestamp is 1 s to 1 hour old first reads its rows. A stored cell with that timestamp and TTL, whose expiry shows that it arrived
when the timestamp was current, is its first copy. The write takes that expiry. Backfills and slow clocks store no such cell, so they get a whole TTL each time.

| Rejected | Reason |
|---|---|
| Count from the timestamp if the connection's earlier ones were current | It shortens the TTL of a backfill on a shared connection, and after a backward step of the client's clock |
| Refuse such a write | It refuses the same clients |
| Let the earlier expiry win | It ends the renewal of a TTL with `USING TIMESTAMP`, and releases would not converge |

**Cost.** One read for each partition of such a write, for at most half a write timeout in each request, which is added to its deadline. A connection whose
timestamps were never current reads only for those from before its first write. One whose clock has fallen behind reads for each write with a TTL.

**What remains.** In each row, nodes get the same bytes at the same times in both runs, and need to answer differently.

| The write must not count from its arrival | It must |
|---|---|
| A retry with `USING TIMESTAMP` | The renewal of a TTL |
| A retry from a wrong clock | A backfill that is run again |
| A retry after the first copy was purged; no node has a trace of that | A backfill; see [bug-write-after-purge.md](bug-write-after-purge.md) |
| A write without a timestamp that was repeated, or waited at its client | A write that was made just now |

Three further cases are choices. If the read fails, the write proceeds, because it may be a backfill. A copy within a second is not checked, and can add a second. Nor is one
after an hour, so that backfills of old data need no reads.

**Tests.** `LateWriteTest.*`. The expected failures are `RetryAfterThePurgeRevivesAnExpiredRow` there, and `WriteArrivalTest.WriteWithoutATimestampBehindAFullWindowBeatsALaterWrite`.
