# check-safe-to-stop approved stops that caused outages

## How it showed

Independent models that tested membership and the operator's tools stopped an approved node beside a dead joining node, and about 45% of `QUORUM` writes
failed. With one node of a datacenter down, the stop of a second one failed all its `LOCAL_QUORUM` writes.
A stop was also approved beside a replica that refused writes because its flushes failed.

## Cause

The check used only the current placement, as one group for all datacenters. Of the errors of a disk, it knew only a full one.

## Fix

It also checks the next placement and the node's datacenter, against the replication factor. A suspended node is no longer ready, so it does not count,
nor does one whose last flush failed.
A datacenter with one or two replicas loses its local quorum with any stop. The check fails there too, says that waiting does not help, and names
`--allow-local-quorum-outage`, which disregards only that.

Another independent model found that the flag also approved the stop of a datacenter's last running replica, which fails `LOCAL_ONE`, and that no report named that level.
It is now a hazard of its own, which the flag accepts only with a factor of 1.

## Cost

With three replicas, a node that shares a range with a joining node is not safe to stop until the join has ended.
A restart loop in a datacenter with one or two replicas needs the flag.

## Tests

`StopHazardTest.*` and `StorageCommandTest.NoStopIsSafeBesideAReplicaWhoseFlushFails`.
