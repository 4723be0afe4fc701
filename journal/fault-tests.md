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
- Writes failed with a timeout, long before their deadline, while a node joined or left: in 7 of 12 runs
  of the topology test. Several replicas gain ranges at once, and each fence closes that replica's
  connections with the writes in flight on them. A write that loses its connections is now repeated up
  to four times: 0 of 12 runs fail. The test is unchanged.

## Five machines

Five virtual machines with one or two cores each, three replicas, a cluster secret and a password,
tracked reads on, and the clients on a sixth. During 170 s of load: power loss on one node, power loss
on all five, a 2/3 partition, a pause, a one-way partition, and the destruction of the founding node
with its disk, which returned empty 50 s later and rebuilt itself in 1.3 s. A last power loss came
after the load had ended. Then one node was isolated under load, and no quorum request succeeded on it.

The history had 720,000 requests. 96,906 reads from isolated replicas covered each of 32,302 users
exactly three times. There was no violation. Repair found no difference, so catch-up alone had
converged the replicas. These machines keep unsynced `O_DIRECT` writes through a power loss, so the
run says nothing about missing syncs.
