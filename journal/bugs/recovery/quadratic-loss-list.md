# A decommission held core 0 of each gaining node for seconds

**Found by** an independent model that tested membership changes.

**Symptom.** With 300 empty tables, one task of a node with four cores took 266 ms, and with 600 tables 1.4 s.

**Cause.** A gain adds one loss for each core, table and range, and each addition searched all earlier ones. The restrictions of all cores were then rebuilt after each copied span.

**Fix.** The losses are kept in order, so a gain appends. While 1,000 or more remain, the rebuilder publishes its progress every 200 ms. It yields while it plans.

**What remains.** Listing the replicated spans and splitting the losses take linear time without yielding. With 300 tables, six tasks took 8 to 26 ms in the `dev` build on a busy machine.

**Cost.** With that many losses, a copied span is served only from the next publication on.

**Test.** `UntrackedDataTest.ManyLossesAreKeptInOrderAndAreAllServedAfterTheirCopy` checks the order and the batches. No test measures the stall, because the simulator has no CPU time.
