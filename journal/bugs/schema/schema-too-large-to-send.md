# One CREATE TABLE kept nodes from rejoining

## How it showed

An independent model that tested resource limits created 150 columns of a large nested type and dropped the keyspace. The metadata
kept 294 MB, and a node with an empty disk was never admitted.

## Cause

Only the unexpanded change was limited. Each column copies its type, the type history keeps the copies, and the state travels as one message of at most 128 MiB.

## Fix

The proposer estimates the growth before it expands anything, and refuses it above the limits in [schema.md](../../../docs/manual/schema.md#limits). Applying a logged change is
unchanged, so nodes of different versions agree. Digests in the history would have changed its format.

## Cost

A change that adds anything traverses the schema once. Metadata that an earlier version has made too large stays so.

## Tests

`RequestLimitTest.ExpandedTypesOfExistingAndDroppedTablesAreLimited`. `OversizedSchemaTest.KnownIssue*` is an expected failure for the metadata of an earlier version, and needs about 1 GB.
