# A former replica kept deleted rows

## How it showed

An independent model that tested the operator's tools restarted a crashed node after a join. It replayed its last writes to a node that had given their ranges away.
After their deletion, `erase-deleted-data` left about half of 200 values there, and a backup of the empty table revived 94 rows.

## Cause

The sender cannot know whether the receiver has newer metadata, and the receiver stored whatever it got. Snapshots, restores and the erasure
ignored which tokens a node replicates.

## Fix

A replay carries the sender's placement epoch, and a receiver that is not behind it skips the tokens that it does not replicate. Earlier
releases have left such rows, so snapshots and restores also omit them, and the erasure discards them.

A damaged snapshot keeps such rows: no topology change copies a dropped table, so its node may have the last copy of a range.
Another independent model suspected that its restore revives them, and a test confirmed it. They now count as damaged spans, which need `--include-damaged-spans` unless the keyspace has one replica.
A snapshot of 0.1.0 records no ranges, and is not filtered.

A node whose disk was rolled back to before a topology change kept the ranges that it had released, which cost only space. It now compares the metadata with which it started
to the present one, and repeats the cleanup if it has lost a token without one. As for an erasure, that waits for the metadata quorum and a stable ring, and a removed node discards nothing.
A cleanup at each start was rejected: it flushes, and splits the files that span a foreign range. If the node restarts again between saving the newer metadata and the cleanup, the rows still stay; remembering
that needs a new field in a state file. An attempt saved the placement epoch of the last cleanup in `recovery_state`, and passed this bug's test. It was not kept: it can cause needless cleanups after a restart,
and with it `RepairTest.TransferFollowsDifference` measured 10.15% instead of 9.99%, against a limit of 10%, probably only through another random sequence. The placement epoch of the last cleanup in `recovery_state` fixed that in a test, but was not merged: it alters the simulation's
random sequence, and `RepairTest.TransferFollowsDifference`, which measures 9.9% to 10.1% depending on that sequence, then exceeds its limit of 10%.

## Cost

On a node that does not replicate every token, `erase-deleted-data` needs the metadata quorum and a stable ring.

## Tests

`LateReplayTest.FormerReplicaStoresNoReplayedWrite` and `FormerReplicaTest.*`, of which `KnownIssue*` is expected to fail.
