# A repeated write revives an expired row (open)

**Found by** reasoning in [clock-steps.md](../../design/clock-steps.md). An independent model that tested recovery showed it on real processes.

**Symptom.** A client sent an insert with a TTL of 3 s over a broken link, and again through another node. TCP delivered the first request after the expiry, and the row was back.
A plain retry does the same.

**Cause.** A TTL counts from the arrival, and of two cells with one timestamp the later expiry wins.

**Failed attempt.** A write with a TTL whose default timestamp was 1 s to 1 hour old first read its rows. If they had a cell with that timestamp and TTL, which had arrived
when the timestamp was current, the write took its expiry. That passed the original case. An independent model that tested the change found four bugs, so it was undone before any release.

| Bug | Cause |
|---|---|
| Without any fault, an acknowledged first write was stored as expired | Another statement with that timestamp and TTL had written the row, or a static cell |
| A retried batch on one partition became visible in part | Each statement read separately, and those whose read timed out got a whole TTL |
| Batched backfills were 8 times slower | One serial read for each statement |
| On a connection that carried only retries, the second one still restarted its TTL | The connection looked like that of a slow clock |

**Why no safe fix exists.** In one run, a client retries a write. In another, an application that uses an event's time as the timestamp writes the event again, to renew or backfill it.
The nodes get the same bytes at the same times. The first run must keep the expiry, and the second needs a whole TTL. One answer is wrong, and only the whole TTL loses no acknowledged write.

| Considered | Verdict |
|---|---|
| Take the expiry only of cells with the same position, path and value, in one read for each partition | It still loses the second run's write, and a different statement that writes some of the same cells |
| Count from the timestamp if the connection's earlier ones were current | It shortens the TTL of a backfill on a shared connection, and after a backward step of the client's clock |
| Refuse such a write | It refuses the same clients |
| Let the earlier expiry win | It ends the renewal of a TTL with `USING TIMESTAMP`, and releases would not converge |
| Skip a write if its client has closed the connection | A close looks like the half-close of a backfill that awaits its responses, which a node serves. The FIN can also arrive after the execution, and a plain retry has none |

**Tests.** The expected failures are `LateWriteTest.*RevivesAnExpiredRow` and `WriteArrivalTest.WriteWithoutATimestampBehindAFullWindowBeatsALaterWrite`.
`LateWriteTest.NewWriteWithTheTimestampOfAnExpiredRowGetsItsWholeTtl` and `WriteWithAnOldTimestampReadsNothing` guard against the failed attempt.
