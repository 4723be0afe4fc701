# Batching and shedding on a packet-limited network

The question for separate machines, whose network limits packets while the cores are idle, which loopback does not: does one link for each pair of nodes, or a longer send interval on each core's links, carry more operations?
[The run on 1,280 cores](where-the-time-goes-in-0.5.0.md) followed.

**Longer intervals carry as many or more, and need no new path for frames.** Ten nodes of 8 cores ran `bid-lookup` through `tests/scale/main_job.py`, in periods of 5 or 6 s. Steal time was 11% to 41%, so equal runs differ by up to half.
No answer was wrong. Cells are thousands of successful operations/s. The four series used 100 core-hours.

## Prototypes on release 0.4.0

Six client machines had 24 connections to each core. The commit "Add the prototype of one link for each pair of nodes" has the patch, and the next one removes it.

| Offered | 200 | 280 | 400 | 520 | 680 |
|---|---|---|---|---|---|
| Unchanged | 200 | 239, 230, 228 | 227, 210 | 159, 202 | 135, 212 |
| One link, a send every 200 us | 200 | 280, 280, 280 | 398, 370 | 359, 359 | 321, 328 |
| One link, every 1 ms | 200 | 280, 280 | 395 | 385 | 340 |
| All sockets at 4 times their full interval | 200 | 280 | | | |
| **At 12 times** | 200 | 280, 280, 280 | 400, 340 | **452, 434** | 430, 449 |

That flattered the intervals: with so few connections, they also batched the clients' sockets. The later series have more connections, up to the 384 of the full size.

## The first adaptive versions

| Clients | Version | Offered 200 | 320 | 450 | 700 |
|---|---|---|---|---|---|
| 6 machines, 192 connections per core | 0.4.0 | 178 | 189 | 124 | 104 |
| | One link | 195 | 291 | 238 | 236 |
| | Adaptive intervals between nodes, alone | 191 | 237 | 179 | 177 |
| | The client's limit, alone | 199 | 222 | 172 | 177 |
| 14 machines, 392 connections | 0.4.0 | 122 | 80 | 32 | 25 |
| | One link | 200 | 216 | 117 | 83 |
| | Adaptive intervals, also to clients | 200 | 187 | 184 | 175 |

- **With six client machines, their tunnels were the limit.** Three of them had a round trip of 500 ms while most servers had under 20 ms. A tunnel is one thread, so more and smaller machines carry more.
- **The fallback from datagrams to TCP fed the collapse.** From 200,000 to 320,000, a client machine's TCP segments rose from 54,000 to 140,000 a second. One link had the higher peak until that was fixed, and was not run with that fix.

## All changes against 0.4.0

Twelve client machines had 384 connections to each core. The versions alternated, each with its own client and data. The new one is `331741a0`.

| Client | Version | Offered 100 | 200 | 320 | 500 |
|---|---|---|---|---|---|
| C++ | 0.4.0 | 100, 100, 100 | 77, 105, 117 | 25, 52, 48 | 15, 24, 27 |
| | New | 100, 100, 100 | **200, 200, 200** | 216, 309, 262 | 164, 188, 203 |
| Stock routing | 0.4.0 | 100 | 96 | 42 | 23 |
| | New | 100 | **200** | 153 | 132 |

At 100,000, sends per operation fell from 2.8 to 3.1 to 2.3 to 2.5, and the read p50 from 17 to 53 ms to 11 to 14 ms. At 200,000 the new version made 1.5 sends, and had no error with the C++ client.

## Mistakes

One series lost its last two variants: an older build was started on a data directory that a newer one had written, and rightly refused it. So the server's shedding was never run alone on these machines.
