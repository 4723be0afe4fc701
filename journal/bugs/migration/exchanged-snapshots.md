# An import accepted another node's snapshot

## How it showed

An independent model that tested queries and migration against Cassandra 5.0.6 found it. With two exchanged `--snapshot`
addresses and one replica, it wrote 0 of 200 rows and exited with 0.

## Cause

The reader omits the partitions outside the named node's ranges, and nothing checked that the node had written the
files.

## Fix

The verification refuses a file that has such partitions and lacks the named node's host id.

## Options

Choosing the node whose ranges fit best is a guess: after a change from two replicas to one, both snapshots fit both
nodes equally.

## Cost

A node that has received files by streaming and then lost their ranges, or whose version records no host id, needs
`nodetool cleanup` first.

## Tests

`test_import_refuses_exchanged_snapshots`. `test_import_omits_the_rows_of_a_former_replica` shows that a right snapshot
still passes.
