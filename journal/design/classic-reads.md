# Classic reads and internode connections

These choices were made by reasoning and checked in the simulator; the alternatives were not built.

## Digests

Under concurrent writes a mismatch on a hot partition is routine. Cassandra's protocol then pays a
second round trip for the data. Here the request carries the *expected* digest, and the replica answers
with nothing or with its data, so a mismatch costs only the repair. The digest needs the local result
first. That is free for a cache hit; after a miss it would serialize two disk reads, so the peer is
asked for data instead, which costs about 1.5 KB.

## Grouped reads

A replica omits each group after its first live row, so results have holes. Truncating the merge at the
first hole would cost a round per group. A hole is harmless if the merge has a live row at or before its
start, which covers the common case of one replica having a newer version. Only a row that another
replica deleted ends the result early. A randomized test compares 20,000 divergent replica sets with
their full merge.

Continuing with the same limits would advance one row per round through rows that only one replica has
deleted. The limit therefore grows eightfold while no live row remains: `LIMIT 1` passes 4,990 such rows
in fewer than 10 rounds.

## Hedging

The delay follows the 97th percentile of replica latency, but its upper bound comes from the *spare*
replica, so a frozen peer cannot raise it. Budget alone would strand reads on a frozen peer, so a peer
that has answered nothing for 3 ms is hedged for free; an overloaded one keeps answering. With a paused
peer, the slowest of 5,000 simulated reads takes under 1.5 ms.

A wrong guess: retrying a deferred hedge every millisecond looked free. Under overload those timers
took 18% of the CPU. The interval now doubles.

## One connection for both directions

With a connection per direction, a core with two peers makes up to four sends per loop iteration. Sharing
one connection lets its requests and its responses leave in the same send. The price is a tie-break when
both sides connect at once, and that a reader may never pause for back-pressure, since two paused
readers would deadlock; calls are refused instead.
