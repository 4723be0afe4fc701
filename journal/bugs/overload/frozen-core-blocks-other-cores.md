# A frozen core blocked the requests of other cores

**Found by** testers of clients and of earlier leads, who stopped one thread as a debugger does.

| Symptom | Cause | Fix |
|---|---|---|
| `IN` queries, and relayed reads and writes, got no response. They kept their request memory, so the healthy core rejected 83 of 100 lookups of its own keys | `run_on_core()` has no deadline, and lends the caller's data | `run_on_core_until()`, with owned copies |
| `PREPARE` got no response | It awaited all cores | The same. A core that lacks the statement answers `Unprepared` |
| After two `ALTER TABLE` statements, all requests on the table timed out | The next publication awaited the last on all cores. So did changes of liveness | Each core has its own queue. The published epoch still counts all cores |
| With core 0 frozen and the node suspended, 9% of a cluster's writes failed as timeouts | The other cores kept logging writes that every peer refused | A peer's refusal starts a probe of core 0. While that is unanswered, `RequestRefusal` refuses all requests before any effect |
| A write beside a frozen core 0 sometimes got no response | It can await a comparison of clocks on core 0. This cause is from reading the code | A bounded call, after which the write is refused |
| 6 of 8 `count(*)` queries over 20 MB timed out | Each span waited 200 ms for its hedge | The coordinator avoids a node for 2 s after it has delayed a span |

The [design](../../design/bounded-waits.md) has the alternatives, and what remains.

**Tests.** `FrozenCoreTest` and `tests/faults/test_frozen_core.py`.
