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

## Measurements

`widecore bench bid-ranking` without writes, with 128 MiB per core and `idle_poll_us=0`; three alternating runs of 4 s each. A bid is one user's lookup and the stated
number of keys. "Single" is the same binary with each key routed by itself, as before. Messages are internode frames: requests, responses, pings and background traffic.

**The CPU times are only good for comparison.** They are from the `dev` build (`-O1`, assertions) at low rates, on a machine with a load average of 100 to 200, where a
wake-up costs more than a read. No latency was measured. Hedges of the servers and the client, which that load causes, are included.

| Nodes x cores | Keys | Messages per key: single | Parts | Server CPU per key, us: single | Parts |
|---|---|---|---|---|---|
| 3 x 1 | 5 | 0.40 to 0.60 | 0.34 to 0.52 | 40 to 42 | 33 to 43 |
| 3 x 1 | 100 | 0.09 to 0.18 | 0.08 to 0.17 | 6.9 to 7.1 | 5.9 to 6.9 |
| 6 x 2 | 5 | 3.2 to 3.3 | 2.5 to 2.6 | 174 to 195 | 176 to 177 |
| 6 x 2 | 100 | 1.47 to 1.56 | 0.36 to 0.46 | 31 to 35 | 25 to 28 |
| 6 x 2 | 1,000 | 1.55 to 1.69 | 0.23 to 0.27 | 32 to 33 | 21 to 24 |
| 12 x 1 | 5 | 4.3 to 4.4 | 3.3 to 3.5 | 212 to 232 | 192 to 221 |
| 12 x 1 | 100 | 2.57 to 2.59 | 1.03 to 1.17 | 49 to 54 | 39 to 44 |
| 40 x 1 | 100 | 7.2 to 7.6 | 4.0 to 4.7 | 296 to 322 | 203 to 219 |

On 40 nodes, hedges repeated about 75% of the keys in both variants. With warm caches and without hedges of the client or of parts, a bid took **14.3 parts and 144 to 152
messages**, of which 17 were background traffic. Single routing then took 402 to 430, with about 20 hedges that could not be disabled.

The two choices by themselves, with 100 keys:

| Nodes x cores | Variant | Parts per bid | Sends per bid | CPU per bid, ms |
|---|---|---|---|---|
| 12 x 1 | Single routing | 0 | 83 to 84 | 4.9 to 5.4 |
| 12 x 1 | Parts to the preferred replicas | 12.1 to 12.4 | 81 to 82 | 4.5 to 5.2 |
| 12 x 1 | Parts by set cover | 3.6 | 57 to 58 | 3.9 to 4.4 |
| 6 x 2 | Single routing | 0 | 58 to 60 | 3.1 to 3.5 |
| 6 x 2 | Parts to the preferred replicas | 5.3 | 53 to 56 | 3.3 to 3.4 |
| 6 x 2 | Parts by set cover | 1.2 | 31 to 35 | 2.5 to 2.8 |

In a separate series on 6 x 2, one client request for each key took 4.4 to 4.7 ms and 73 to 75 sends per bid, and `IN` took 3.9 ms and 37 to 41 sends.

## What was learned

- **Grouping alone gains almost nothing.** It halves the messages, but single requests to one peer already shared a send. The gain comes from the cover, which involves fewer nodes.
  The variant with preferred replicas is one line in `list_candidates`, and was not kept.
- The cover costs cache memory: it sends keys to replicas that do not prefer them, which then loaded one miss in 32. While they warmed up, 19 to 24 keys of a bid took a remote
  tracked read, against 14 to 16 with single routing. A table that is much larger than the caches was not measured.
- A cut result understates the size of its partition. With a reservation from that size, the second read was discarded too, so a second wave allows the whole byte limit.
- A partial result needs the receiver of a part to give up a round trip before the deadline. A strict query does not, since it would then fail early.

## What remains

- Checks are most of the remaining messages: on 40 nodes about 100 of 130. `ReadBatcher` shares a check among keys with the same replicas, and always asks the next node id, so
  a node's keys involve three or four checkers. A second cover, of checkers, would reduce that.
- The keys for another core bypass the limit on single reads that wait for one slow core. Admission and the reservations of waves bound them.

## Latency of a bid

A bid waited for the send interval three times in a row: for its part, for the check, and for the part's response. A wave of at least 16 keys now sends its parts and their responses at once.
One run of 8 s each on the benchmark machine, with 12 nodes x 1 core and 500,000 candidates. The change also included [local copies](local-copies.md) and [expedited second rounds](socket-batching.md#second-rounds).

| Bids/s per core | p99 before, ms | After |
|---|---|---|
| 500 | 1.47 | 1.08 |
| 1,000 | 1.74 | 1.83, while `perf` was recording |

The cores were a third busy at 1,000, where the interval is short, so these runs show no gain at that rate.

- **Reservations split waves.** Each key reserved at least 16 KiB, so by calculation a core with 512 MiB read only eight concurrent bids in one wave each. After a stall, the others took several waves in sequence.
  A key now reserves 2 KiB and eight times its table's recent results, up to that size, which allows about 40. The effect on latency was not measured.
- **The deadline** of a lookup with `USING TIMEOUT` now counts from its arrival, and also ends its waits for new metadata. Default timeouts still start after admission: otherwise every read that a pause had queued would fail.
