# The decommission of a drained node never ended

## How it showed

An independent model that tested the operator's tools ran `drain` and then `decommission`. The transition waited for that node, and meanwhile no other was ready or took a snapshot.

## Cause

A node counts itself as up when it checks a topology change, although a drained one has announced that it is down.
The ranges that a node gains counted as lost data for its readiness.

## Fix

The command is refused unless the node serves. A node stays ready while it copies gained ranges.

## Cost

None.

## Tests

`DrainedNodeTest.StartsNoDecommissionThatWouldBlockSnapshots` and `StopHazardTest.NodeThatCopiesGainedRangesIsReady`.
