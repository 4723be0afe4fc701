# Address changes

## Problem

Peers were addressed, counted in quorums and certified by IP address, and a node refused to start at another one. A pod gets a new
address at each start, so the StatefulSet example needed one Service for each pod. Addresses are also reused: after a restart of all pods, a
node's old address may belong to another replica, whose answer would count for the wrong member.

## Where the address is kept

| Option | Outcome |
|---|---|
| An entry of the metadata log | Rejected: when all voters move, the log needs the addresses that it is to commit. |
| The first address as a permanent name, translated in the RPC layer | Rejected: a new node may get that address, and logs would show addresses that no longer exist. |
| A versioned claim for each node, merged by maximum and gossiped | Chosen. |

The claims are written into each node's copy of the topology, so they are saved, published to the cores and shown in `system.peers` by the code
that exists for the metadata. The price is that two nodes may have different addresses at one epoch, so no command of the log may depend on them.

## What a connection proves

The host ids are in the padding of the preamble and not in its record. The MAC covers the record as each side serializes it, so an added
field would fail the authentication with every older node. The `accept` frame repeats both ids after the authentication. The accepting side checks too, because the
connecting side sends requests before it has the `accept` frame.

## Two copies of a disk

A copy that replaces a dead original is a rollback, which the witnesses already repair. The new problem is only that both run.

- "The newest process wins" lets an accidental copy stop a healthy node, and lets two supervised copies displace each other for ever. So a
  copy first asks all members whether the original answers them, and makes no claim before one member has answered.
- A superseded process exits instead of claiming again, because a disk is verified only at a start.
- Requiring all other replicas, or all other voters, to confirm a move would exclude two quorums in every partition. It would also leave a cluster
  of three without a metadata quorum for good if one disk is lost while the others move, which is the ordinary failure of a StatefulSet. A moved node beside a dead
  peer cannot be told from a copy beside an unreachable one. Availability was chosen at first; the wait was [added later](../bugs/metadata/copy-second-quorum.md).

## Simulation

The first 540 seeds with the new faults had one failure: a read at `ONE` through an isolated, superseded original missed a write at
`ALL` (seed 1419). Only a lease could prevent that, and an isolated node would then stop serving `ONE`. The checker now exempts, for reads at `ONE` only, the
writes that were acknowledged while a superseded copy ran.

The node id was first saved in the file `identity`, with the Raft id and then the address as fallbacks, on the guess that losing both files during a
move was too rare to matter. One of 2,000 seeds with random fault kinds did that (41732), and the node chose the member that had its new address before. The id is now
in the file `metadata`, the only one that needs it.

After that fix, 4,000 seeds pass that each have `address_change` or `disk_clone` beside a random subset of the other kinds. Each of the five planted bugs of
this feature fails within 7 seeds. The simulation starts a copy only while all other nodes can hear of it, and its moved nodes have the setting `host_id`.
