# The client took a core without latency samples for the fastest

**Found by** the [run on 1,280 cores](../../measurements/where-the-time-goes.md). No result was wrong.

**Symptoms.**

- The servers received 54% more reads than the benchmark sent at 300,000 operations/s, 13% more at 750,000, and every `IN` query twice.
- In an overload, the nodes that rejected over 90% of their requests received 30,000 a second, and those that rejected under 5% received 18,000.

**Cause.** The client hedges or moves a request once its core is three times slower than the tail latency of a spare core. That latency expires after a second, and then counted as zero.
With three nodes it is always known. With 1,280 cores, a session sends each core about two reads a second, and an `IN` query every few minutes. A rejection records no
latency either, so a core that only rejects had the same zero.

**Fix.** A spare core without a recent sample has the typical latency of the whole session. One that has answered `Overloaded` in the last second is assumed to be no faster than the core in question.

| Simulated | Before | Only the session's latency | Only the rule for `Overloaded` |
|---|---|---|---|
| Hedged reads of sparse sessions, on uniformly slow links | 45% | 0% | Not run; no request is rejected |
| Failed reads of sparse sessions beside a node that rejects its third of the keys, five or six seeds | 56% to 61% | 51% to 53% | 13% to 25% |

**Wrong guess.** The session's latency was expected to cover both cases. It probably rises too slowly for the second, because the reads leave for the rejecting node before many have succeeded.

**Cost.** A hedge to a core without samples waits three typical latencies instead of 1 ms, if that is longer. Neither change has run on separate machines.

**Tests.** `ReplicaChoiceTest.UniformlySlowLinksMakeSparseSessionsHedgeNoReads` and `RejectingNodeTest.AttractsNoReadsFromSlowerNodes`.
The second failed to show the bug in three earlier forms. A busy session soon has one request admitted by the rejecting node, and avoids the node when that hangs.
