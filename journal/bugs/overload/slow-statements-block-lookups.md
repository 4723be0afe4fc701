# A few slow statements stopped all requests of a core

## How it showed

An independent model that tested resource limits started 16 `count(*)` scans, and a lookup took 4.8 s. With 24 `CREATE TABLE`
statements and no metadata quorum, a read at ONE took 24 s.

## Cause

Any statement without an earlier response was charged for a page, 4 MiB of the 32 MiB that all requests shared. The eighth
did not fit, and all connections waited behind it.

## Fix

Ordinary requests, large reads, scans and metadata changes have separate memory, and each connection has a queue for each. The class comes
from the plan, so an unprepared statement is compiled first and then queued again if it is not ordinary.

Classes alone left one connection able to fill a class, with 4,096 writes to a paused replica. A class that has admitted nothing for 1.5 ms
now serves the connections that hold little from a reserve. Letting small requests pass the first one was rejected on paper: a large one would starve.

## Cost

All classes together may hold about 12% of a core's memory instead of 3%; the measured heap still limits them. An EXECUTE looks its statement up once more,
and an unprepared scan, large read or schema statement is compiled twice. Throughput was not measured. Scans still take turns with other scans.

## Tests

`WaitingStatementTest.DelaysNoLookupOfAnyConnection`, `NodeTest.ConnectionThatHoldsAllRequestMemoryStopsNoOther`.

## Regression: repeated Unprepared

An independent model that tested the schema fence saw 924 prepared scans get `Unprepared` three times in a row. PREPARE requests are ordinary, so
they overtook a queued scan and evicted its statement. A request that moves to another class now reserves its statement, and the cache evicts reserved statements
last. Keeping the plan in the request was rejected on paper, because that memory would have no bound. Test: `MissedRemovalTest.QueuedScanKeepsItsPreparedStatement`.

## Regression: aggregates blocked large writes

An independent model that tested the new limits saw 1 MB writes wait 9 s. Unprepared statements over 16 KiB queued behind slow reads in the large class, and held
the frame memory of all connections there. They are now ordinary, so a slow unprepared read of that length uses ordinary memory, as it did before the classes.
Queued prepared reads over 16 KiB still hold frame memory. Test: `NodeTest.LargeUnpreparedWritesDoNotWaitBehindSlowReads`.

Another independent model saw only two such writes run at once on a core of 128 MiB: their response size was never recorded, so each reserved a full page.
It is recorded now. Test: `NodeTest.LargeUnpreparedWritesRunConcurrently`.

## Queued requests had no deadline

Slow requests of many connections used up a class and its reserve, and a scan with a timeout of 10 ms waited for seconds. It was a known issue of the fix above.
A queued request now gets `Overloaded` once its connection has had no admission in that class during the request's whole timeout.

| Considered | Verdict |
|---|---|
| Count from the arrival | A client that pipelines more than fits would get errors instead of back-pressure |
| Subtract the wait from the execution's deadline | Requests would be admitted with no time left, do their work, and fail |
| Compile each queued statement to learn its `USING TIMEOUT` | That needs the memory for which it waits. It gets the default timeout |

**Cost.** A connection that others starve gets an error where it used to wait. A request can take its timeout twice: once queued, and once executing.

**Tests.** `StarvedRequestTest.*`. They replace the expected failure `NodeTest.ScanWaitsBehindSlowScansOfManyConnections`.

**Regression.** An independent model that tested loads saw 104 of 1,000 compressed writes with `USING TIMEOUT 60s` get `Overloaded` after the default timeout, because their frames were not decoded.
A compressed `EXECUTE` of up to 64 KiB is now decompressed into a temporary buffer to read its timeout. A larger one waits without a limit, as before: no admission covers that buffer.
Tests: `StarvedCompressedWriteTest.*`.
