# Throttling the lookups of a congested connection

## Problem

At twice a link's capacity, [15% of that capacity succeeded](../bugs/overload/saturated-network.md). The cores were idle and their queues empty: responses waited in the kernel and the network until their clients had
given up. A stock driver has no limit of its own, so the server must see that delay, and must still tell an open loop from a closed one.

## Design

| Question | Decision | Rejected |
|---|---|---|
| What is measured? | The age of the oldest output that TCP has not had acknowledged, beyond two minimum round trips | Unsent bytes: the kernel accepts 4 MiB first. The smoothed round trip: it omits the socket's own queue |
| Where does the excess wait? | In the core, behind a window for each connection | Rejecting on delay alone. That sheds every closed loop that saturates a link |
| What does an open loop get before it is certain? | The newest lookup first. That restores throughput, and a mistake only reorders | Waiting in order for 2,048 requests, which takes 20 s at the simulated rates |
| What is certain? | 2,048 waiting lookups, as for the CPU | Any rule about growth; see below |
| Which target? | 200 ms from the release of a lookup to the acknowledgement of its response | 50 ms, on paper. A window that follows delay loses against any other traffic in the same queue, so it must tolerate ordinary buffering |

## The first version had a rule for each connection

It shed when a connection's backlog had doubled and took 1 s to deliver. These are from the simulator: three cores with 210 KB/s each, random replicas, a timeout of 500 ms, and twice the rate of a closed loop, which was 527 in 2 s.

| Lookups that succeeded in seconds 2-4, 4-6 and 6-8 | Rule for each connection | One rule for the core, newest first while the backlog grows |
|---|---|---|
| 1 connection per core | 308, 545, 518 | 541, 557, 532 |
| 16 connections per core | 24, 144, 147 | 363, 476, 508 |
| Rejections of a closed loop of 100 in 20 s | **253** | 0 |
| The same of 200, from 3 to 13 s after a burst | **7,593** | 0 |

- **Wrong guess: a closed loop has a level backlog.** Only its sum is level. Its requests drift to the slowest core, and that looks like an open loop for seconds. The second version, in the table,
  demanded growth by an eighth of the responses in six consecutive checks. It passed twelve seeds, and after an unrelated change rejected 364 lookups of a closed loop of 300. Growth now only reorders.
- A connection with five responses a second has too few samples for any trend. It also finds its window slowly: with 16 connections per core, 7 of 12 seeds served only 69% to 78% in seconds 2-4.
  Its peaks are rare too, so it is [reordered for 3 s after each](../bugs/overload/sparse-connections-serve-expired-lookups.md).

## On real TCP

Three nodes of one core, 128 connections each, stock routing, checked answers, and `htb` on the responses at half of their demand for 12 s. Three alternating runs; the new version was a development build.
The capacity is 4,000 operations/s per core of 1,450 bytes each, which is an estimate.

| Version | Successful reads in seconds 7-10, % of the capacity | Failed writes | Errors ended after |
|---|---|---|---|
| 0.4.0 | 33 to 51; 19 to 23; 13 to 20 | 26,373; 30,217; 29,993 | 0 s, over 3 s, 0 s |
| With the throttle | 97 to 103; 96 to 103; 95 to 104 | 0; 0; 0 | 1 s in each |

On a quiet machine with six nodes, every second had 89% to 99%, and no read was late from the second second after the event.

In the simulator, the links between nodes share the limit. At thousands of lookups a second, their delay fills the request memory, and the admission queue sheds in time even without the throttle. So only the tests of
`CongestedConnectionTest` at low rates, with a burst or with a blocked link fail without it. None of those sends unprepared lookups.

## Limits

- When the load falls but the link stays slow, up to 2,048 old lookups are still served with its spare capacity. At 90 lookups a second that takes most of a minute, in which newer ones can time out.
- A window is at least one lookup. With 1,000 connections that share 500 responses a second, the delay is 2 s.
- Writes are not throttled, and only the connections to clients are measured. The delay between nodes counts once a window exists.
- Below 2,048 waiting lookups, the excess times out at its client instead of being rejected. That recurs with each verification.
