# A switch hides a failed write that was read

**Found by** a model that reviewed the checker of the [campaign](../../measurements/production-events.md), which excused this result. It is open.

**Symptom.** A write through an alias times out, and only its isolated coordinator stores it. Step 1 of a refresh and the job run beside that node. When it returns, a `QUORUM` read returns the write.
After the switch, a `QUORUM` read lacks it. That breaks the promise that a `QUORUM` read is never older than an earlier one. No acknowledged write is lost.

**Cause.** A read makes its result permanent by repairing a quorum of the table that it reads. Nothing carries a failed write to the alias's other tables. By the code, the same follows if the write began after step 1, and only one of its copies was stored.

**Options.** None was built, so these verdicts are arguments. They do not show that no fix is possible.

| Option | Verdict |
|---|---|
| Step 1 waits for all replicas, so the job's input has every stored write | No refresh would work beside a dead node, which was a [bug](dead-node-blocks-added-table.md) too. It does not cover a write that fails after step 1 |
| Send every write through an alias as a logged batch | It covers writes after step 1, and those before it whose record a replay still finds. It adds a record and its deletion to each write, also between refreshes. The late replay has [a race of its own](large-replay-doubles-list.md) |
| A read through the alias also repairs the other tables | Catch-up can spread the write in the old table before any read, so each lookup would have to read all tables. A difference does not tell a failed write from a row that the job has changed or omitted |
| Catch-up forwards old writes to the added table | It also delivers acknowledged writes, which the load has, so [list elements double and omitted rows return](late-write-copies-half-a-batch.md) |
| The switch copies all items that are newer than the load | It needs a scan of both tables and the load's timestamp, and must fence the failed writes that still arrive. It also returns omitted rows |

The second option is the most promising. It changes the cost of every write through an alias, and needs measurements first.

**Remedy.** Repeat a failed write until it succeeds, as the manual asks.

**Test.** `AliasDeliveryTest.KnownIssueSwitchHidesAFailedWriteThatWasRead` is the expected failure, and checks the remedy. It runs in the simulator; no test shows the bug on real processes.
