# The slow-request log

## Problem

An operator must see whether a slow request waited in a queue, for the disk or for a peer, and a fast
request must not pay for that.

## Options

- **Per-core records of slow disk operations and peers, matched to a request by time.** It needs no
  change to the coordinator, but blames a slow peer that the request had hedged around. Not built.
- **A timestamp at each step.** About six more clock reads of 10 ns per request. Not built.
- **A trace that only long waits write (chosen).** A round already reads the clock at its start and its
  end, and knows which replica decided it. If it took 500 us, it adds that to the request's trace. A
  fast request resets the trace, passes one pointer and makes two comparisons; it reads no further
  clock and allocates nothing. This cost was not measured by itself.

Cores share no mutable memory, so the partitions of an `IN` query or a batch each get their own trace,
and the longest is kept. Scans are not traced. A first draft passed the request's trace to background
read repair, which outlives the request.

The time that an answer waits for a stalled coordinator is attributed to the peer. Correcting that
needs the arrival time of each packet.

## The key and the statement

An `IN` query runs in rounds, and the last round's token replaced that of the slow one; without any wait it was the round's first
key. The trace now keeps the longest wait of all rounds, and a line has no token if no partition stands out.

The statement is shown without its literals, which may be personal data. A prepared statement keeps that text from its compilation, and
a request stores only a view of its id or text, so nothing is copied or lexed until a line is written.

For `TRACING ON`, `system_traces` tables would need a write path, expiry and events on every replica. An error would break applications
that sample a share of their requests with the flag. A warning breaks neither, cqlsh prints it, and it can carry the same times as the log.
