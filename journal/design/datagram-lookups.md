# Lookups in datagrams

## Problem

With 130 connections per core, each request arrives alone, and the kernel's network code took nearly half of an operation's CPU time.
Batching cannot remove that: two responses for different clients are two packets.

## What one exchange costs the kernel

A small program served 40,000 requests a second from 128 sockets, with the benchmark's response sizes (1.4 KB on average). It read 24 KB of cold memory for each request, and
polled every 200 us. The table has the server's time in its receive and send calls, in us per exchange, for three alternating runs. The machine was a virtual Xeon at
2.1 GHz with Linux 7.3, and was busy with builds. The veth pair had an MTU of 1,500.

| Transport | Loopback | veth |
|---|---|---|
| TCP through io_uring, as before | 7.4, 7.1, 7.4 | 7.6, 7.9, 7.8 |
| The same, with responses 0.6 to 3 ms late, which causes empty acknowledgements | 7.7, 7.8, 8.0 | 7.6, 7.7, 8.0 |
| One UDP socket, `recvmmsg` and `sendmmsg` with segmentation offload | 5.0, 5.2, 5.2 | 5.1, 5.6, 5.5 |
| The same without segmentation offload | 6.8, 7.0, 7.1 | |
| One UDP socket through io_uring | 5.7, 5.3, 5.2 | |
| A connected UDP socket for each client | 5.5, 5.6, 5.7 | |
| `AF_PACKET` rings | | 5.9, 6.2, 6.4 |
| `AF_XDP`, in copy mode | | 4.3, 4.0, 4.4 |

Receiving was cheapest through io_uring (0.7 against 0.9 us), and sending through `sendmmsg` (4.2 against 4.6 us), so the server combines them.

**What a network card would change.** On loopback and veth, the sender's CPU runs the receiver's protocol stack. That was 48% of a TCP send and 42% of a UDP send. With a card, the server
would run the same code for its requests instead, and the driver. Both protocols pass a whole response as one buffer here, as they do to a card with segmentation offload. A card that has that offload for TCP
but not for UDP would lose a part of the gain; the row without it shows the most that can be lost. None of this was measured on a card.

**Wrong guesses.**

- *A datagram costs a third of a TCP segment.* It costs two thirds. Most of the cost is allocation, copying and waking the receiver, which both protocols have.
- *`AF_XDP` is several times cheaper.* That holds only for a card's zero-copy mode. Here it saves 1 us more than UDP, needs privileges, and does not work on loopback.
- *Larger batches make each send cheaper.* Polling without a pause, or every 400 us, changed a TCP exchange by under 0.7 us. Reno and CUBIC cost the same as BBR.

## Options

- **A reliable stream over datagrams, below TLS, for clients and nodes alike.** It needs acknowledgements, a copy of each response until then, and a new source of the arrival times that
  order writes. Rejected on paper: it is most of TCP again.
- **Quorum checks in datagrams.** Rejected on paper. Checks share their sends with writes and delivery reports, whose order matters. Those would still need their TCP sends, so the number of sends would rise.
  Even all internode traffic in datagrams would save under 1 us per operation on a busy core.
- **Writes in datagrams** would save about 0.5 us per operation. A repetition after a lost response would apply a write twice, or restart its TTL.
- **Lookups only, with every recovery on the connection.** Chosen. A lookup can be repeated, and its response is its acknowledgement. [The protocol](../../docs/internals/datagrams.md) has the details.

The first design repeated a request on the connection after its timeout. That executes every slow request twice, exactly when the server is overloaded. It also lets one stream id get two responses, because a large
result travels on the connection, and the second would answer a later request. Asking for a new channel first solves both, and changes the keys too.

## Result

Two clusters of six one-core nodes ran `bid-lookup-cached` side by side on an otherwise idle EPYC machine, with 130 connections per core, and swapped their CPUs between three rounds.
Both had the same binary, and one generator had `--no-datagrams`. The host's steal time was 0.5 to 1.9%, so **the late shares only compare the two, and establish no passing rate.**

| Operations/s per core | Lookups by | CPU per operation, us | Late reads, % |
|---|---|---|---|
| 30,000 | TCP | 29.1, 27.4, 28.3 | 21, 2.9, 3.2 |
| 30,000 | Datagram | 27.6, 27.0, 26.8 | 17, 0.6, 1.1 |
| 38,000 | TCP | 25.7, 25.0, 25.4 | 68, 36, 51 |
| 38,000 | Datagram | 24.0, 23.6, 23.3 | 13, 6, 7 |

The gain is **1.7 us, or 7%, near the peak**, and 2.5 to 3 us in the client. That is less than the 2.3 us that the small program predicts for five lookups in six operations, probably because a less loaded core also
shortens its batching intervals. On a machine that was saturated by builds, with a median latency of several milliseconds, datagrams gained nothing, since TCP then batches.

A session's connections share one UDP socket, so these runs had fewer receiving sockets than a real fleet. Datagrams of different connections never share a send.

**Faults on real processes,** in one run each over a veth pair: an MTU of 1,280 without segmentation offload, 2% loss of responses, a firewall that drops all datagrams from the start or from the middle of the run,
and a frozen or killed node caused no error and no wrong answer. Two of about 27 short runs with datagrams, and none of 10 without, had a read p99 of 1 to 3 s. The machine had six times as many
runnable threads as CPUs and a saturated disk. Sixteen of those runs were attempts to reproduce this, which failed, so the cause is unknown.

## Costs

- A node has one more open port for each core.
- A datagram never shares a send, whereas TCP batches by itself once a core falls behind. So dense connections stay on TCP, and a timeout returns a connection to it for a while.
- A lost datagram delays its lookup by 20 ms. TCP needs 200 ms or more to repeat a single lost segment.
- A connection has 32,767 stream ids for requests instead of 32,768.
