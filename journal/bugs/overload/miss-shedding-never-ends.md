# Shedding of cache misses never ended for bounded clients

**Found by** a tester of limits. With 48 reads in flight on throttled disks, 1% were still refused 15 s after another client's burst, and none before it.

**Cause.** Each refusal extended the shedding by 250 ms. A shedding queue serves the newest miss first, so a saturating closed loop always has one that waits for 10 ms, and replaces it at once.

**Fix.** Shedding lasts at most 4 s. The queue then sheds again only if its backlog exceeds the limit, or has grown steadily for 500 ms.

**A wrong guess** was that growth tells an open loop from a closed one. A closed loop over three nodes gradually gathers on the slowest, which sees the same growth: 51 and 304 reads were
still refused 2 to 4 s after the burst. Only the final length differs, and all misses are late while the queue fills to find it. Growth therefore renews the shedding only for eight times the predicted duration of that fill.
A sustained overload with a small excess thus spends up to a ninth of its time unshed, and a closed loop can see refusals for 4 s times the limit over its backlog, and 4 s more. In the test they end 8 s after the burst.

**Test.** `BoundedConcurrencyTest.SheddingEndsAfterABurst`. Before the fix, 4% of the reads were refused for as long as it ran.
