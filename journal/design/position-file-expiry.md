# Position files that expire

## Problem

After `confirm-disks` has ended the wait of a moved node, the [position file](position-file.md) on the old machine is still valid. If that machine starts the node beside
a replica that missed the move, [reads are stale](../bugs/recovery/old-machine-after-a-confirmed-move.md). Expiry had been rejected for its cost alone, without a trial.

## The trial

The commit "Try position files that expire" has it, and the next one removes it. A process renews its file each second. A file is valid for 20 s after that, and a
confirmed move waits as long. Each case ran once, on three real nodes. Node 2 moves, and node 3 misses that.

| Case | Without expiry | With expiry |
|---|---|---|
| The old machine starts node 2 after the new one has acknowledged writes | 100 of 100 reads are stale | All reads fail, which is right |
| It starts node 2 3 s after the command, on the side of the cut-off node 3 | Not run | **100 of 100 reads are stale** |
| No move: nodes 3 and 2 are killed, and node 2 restarts 25 s later | All reads succeed | **100 of 100 reads fail** |

## Why a fork remains

In the second case, every statement of the operator was true when it was made, and the file had not expired. From then on, nodes 2 and 3 have the same input as after a
restart of node 2 beside a dead node 1. That run must serve for as long as it lasts, so they keep renewing their files. A shorter lifetime only moves the boundary: any
restart that it permits can be this one. Renewing only in contact with all replicas would stop every cluster 20 s after it has lost a node.

So the operator has to keep the old machine from starting in either design, and `confirm-disks` must state that. Expiry limits that duty to 20 s. In exchange, each
restart after more than 20 s beside a dead replica needs `confirm-disks`, which breaks the promise for process restarts and makes that assertion routine.

## Decision

No expiry. The old machine now at least [cannot take its identity back](../bugs/recovery/replaced-machine-takes-identity-back.md) once it reaches a node that knows of
the move.
