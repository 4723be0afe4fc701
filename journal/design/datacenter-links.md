# Traffic between datacenters

**Problem.** A coordinator sends each write to all three replicas of every other datacenter. The plan was a relay, which carries it across the link once.
Counting the bytes first showed that the copies are only half of the traffic. With three datacenters of three one-core nodes, a remote datacenter received
about 1,000 bytes for each write, at 391 writes/s per core. Three copies are about 510 bytes. The rest were watermark reports, which have an entry for each of eight peers.

## Changes

| Change | Before | After |
|---|---|---|
| Reports to other datacenters wait 8 ms instead of 1 ms. Bytes per write at 391 writes/s per core, alternating | 972, 1,071, 967 | 692, 690, 707 |
| The same at 2,000 writes/s per core, one run | 696 | 565 |
| A silent stream is taken over after 125 ms instead of 25 ms. Replayed writes of 15,900, simulated at a round trip of 80 ms | 2,039; 2,264 with the slower reports | 0 |
| Datacenters of equal shape get matching ranges. Remote nodes to which one of 42 sends its writes, for each datacenter (calculated) | Most of the 42 | 5 |

**Needless replays.** On [separate machines](../measurements/separate-machines.md), the nodes replayed 3,500 writes/s as soon as a second datacenter took writes.
A holder takes over a stream whose watermark stands still for 25 ms while its peer has 128 later records. A remote coordinator's watermark
lags by a round trip, so every pause in its writes looked like that. The simulation reproduced it; the machines did not run the fix. The cost is that, with several
datacenters, reads compare digests for up to 200 ms longer after a coordinator dies.

**Matching ranges.** The rings were staggered, so each of a node's 30 ranges overlapped other remote groups, and writes could rarely share a send. Now they
end within 2^-27 of the ring of each other. The order within that distance is random, since with `SimpleStrategy` the first datacenter would get the whole range.
The tiny ranges between them still make most remote nodes replicas of each other for the safety rules. A datacenter that is added to a cluster with tables grows one node
at a time, and does not match. The effect on sends was not measured.

## The relay is not built

It would save about 340 of the remaining 700 bytes. These are the obstacles:

- An acknowledgement is trusted because it arrives on the connection of the request, which an acknowledgement fence closes. A relayed write needs an acknowledgement
  message of its own that names the replica's process, and a check of the coordinator's incarnation on a connection from another node.
- A direct watermark can overtake a relayed write. The receiver would then keep that write pending and replay it.
- A frozen relay delays three replicas instead of one, so writes whose level counts remote replicas must stay direct.
- The random simulation has one datacenter, so it would not test any of this.

An alternative keeps the direct calls, and relays only the mutation's bytes. Every rule then stays as it is, but it saves less, and no packets.
