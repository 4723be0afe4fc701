# Multi-partition reads

## Problem

A ranking model reads one user and about 100 candidates for each bid. `IN` started a coroutine for each key, and sent each key of another core or node in
a message of its own. On 40 nodes, 92% of the keys are on other nodes. A page also ended at half its timeout and dropped the reads that had completed, so a query with
`USING TIMEOUT 1ms` could succeed after 43 pages and 77 ms, with twice the reads.

## Decision

Only the routing is new. A key is still coordinated by its owning core on a replica, through `ReadBatcher`, so the six rules of tracked reads have one implementation.
Keys travel in one part for each node of a greedy set cover, and in one cross-core message for each core.

| Option | Why it was not chosen |
|---|---|
| The receiving core reads from two replicas itself | Only replicas coordinate, so that a fence needs to reach only them. It would also need a second form of every tracked-read rule |
| One part for each (node, core) | With 32 cores a node, nearly every key has a core of its own |
| Hedging a late part by single reads | They cannot be cancelled, so they would need copies of the request. A part is an RPC call, and is cancelled by its destructor |
| One check for each pair of nodes | Not built. It would save most check messages on many-core nodes, for two more cross-core hops on each side |
