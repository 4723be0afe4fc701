# TRUNCATE and DROP kept no snapshot

## How it showed

An independent model that tested the operator's tools found three ways: a snapshot of another cluster had the same name, `dropped_table_retention_s`
was 100 years, or the statement ran in the cleanup stage of a join.

## Cause

Any manifest under the name counted as the node's own from before a crash. The expiry time wrapped in 32 bits. A joining node began to
track drops only after the cleanup, in which the former replicas discard its ranges.

## Fix

The manifest's cluster, node and table are compared, before writing and before the expiry, and any other snapshot is renamed. Choosing another
name for the new one would have broken the equal names on all nodes. The expiry time saturates. Tracking starts before the node takes part in a transition.

## Cost

A snapshot under the name of an automatic one may be renamed.

## Tests

`SnapshotTest.TruncateKeepsItsSnapshotBesideOthersOfThatName`, `ExpiryKeepsTheSnapshotOfAnotherNode` and `LongestRetentionKeepsTheSnapshot`;
`UnreplicatedSnapshotTest.TruncateInTheCleanupOfAJoinCanBeUndone`.
