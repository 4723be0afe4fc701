# Fault tests on real processes

## Problem

The simulation runs the server's code on a model of the kernel, and its checker was written beside
it. An independent check needs real sockets, real files, and a checker derived from the promises
alone.

## Decisions

**No driver.** A driver reconnects, retries and reroutes, so its record does not say which node saw a
request, or how often. Each client thread has one blocking socket to one node.

**Floors, not a linearizability search.** Timestamps are chosen by the clients and unique, so each
row's order of writes is known. A read is checked against the highest timestamp that was acknowledged
or returned before it started, in O(log n). An absent row is explained by the oldest delete that is
new enough and had started.

**15% of puts go to a new user.** Under Zipf traffic alone, a lost write to a hot row is overwritten
within milliseconds and never observed. A user that is written once keeps the evidence until the end,
and it lets the files of stopped nodes be checked by token.

**Disk faults need a lagging replica.** With three complete copies, a node that wrongly serves an
empty disk still gives right answers, because every quorum has a good copy. The tests first stop one
node, so that two copies exist, then damage one and cut off the other.

**Replicas are compared without the server's help.** `admin compare-replicas` shares its scan with
repair, so a bug in that scan would hide itself. The tests cut every link and read each node at `ONE`.

## Findings

- `admin repair`, started 150 ms after a partition healed, failed 32 of 37 ranges. The peer had closed
  its side of an idle connection during the partition, and all 32 concurrent ranges used that
  connection before the close arrived. A range is now retried up to three times after a lost
  connection. The test is unchanged.
