# Strict verification of a restarted disk

## Problem

Release 0.3.0 let one *continuous* witness verify a restarted disk: a process that, according to that disk, had been observing the node. That is an
inference from timing. It failed whenever the witness had been cut off, or the holder of the lost writes had a stalled disk or was being removed. Four
expected-failure tests showed stale `QUORUM` reads. Each earlier patch (pause counts, isolation counts, inherited observations, new neighbors, provisional
spans) closed one schedule, and a peer's state had become its membership in ten containers.

Call the restarted node X, the absent replica P and the third Q. Two runs look the same to X and Q. In one, P is dead and X reboots. In the other, Q is cut
off, P and X acknowledge a write, P dies, and X is restored from a copy. Only a recorded fact can tell them apart.

## Options

| Option | Result |
|---|---|
| More timing rules | None can separate the two runs. |
| Always wait for every other replica | Safe, but two of three processes could not crash with one returning, which is the standard quorum test. |
| A log entry that bars only writes with a down node | A model found two stale reads, and a pause that moves between nodes blocked all writes. |
| Leases from the voters | They only shorten the undetected interval, and make every write depend on the metadata quorum. |
| Position file, waivers, and the operator's statement | Chosen. Each is a recorded fact, and each covers the restarts that the one before cannot. |

## Design

`VerificationStateMachine` runs rounds of fences, replays and relays, and has one `WitnessProgress` for each peer. `VerificationEvidence::covers_span` is the
whole rule for a span. `DiskVerifier` only sends requests, `DiskChecker` records losses, and `WaiverRecorder` saves waivers. A unit test visits every state
that any order of events reaches with two witnesses, and compares the decision with an independent record of what happened, in both directions.

A coordinator whose own log fails can complete a write with the other two replicas. So a waiver needs a barrier on every active replica, not only on the
node that saves it. The barrier needs no fence and no sync there: a coordinator already repeats a write whose topology has changed.

A waiver for a delivery is saved only in the suspended node's datacenter. The replay of records from an outage is deferred, which is safe only if the
delivery has put them on a local quorum.

The same delivery lets a lost disk or block be rebuilt without the suspended replica: the third one then has every write that the other two had acknowledged.
A first version required an unchanged placement, which an empty node's readmission changes. It is not needed, because a replica that gains a range later copies all of its quorum writes.

Until all members run 0.4.0, one continuous witness still suffices, because 0.3.0 leaves neither a position file nor a waiver. Inherited observations, new
neighbors and provisional spans are gone at every feature level.

## What the plan had missed

The models had one rollback, one table and no schema. Three further holes appeared while the rule was written down as code.

1. **An unverified disk acknowledged writes.** X starts from a disk older than P's suspension, and completes a write with the cut-off P. X then starts from
   the later disk, whose waiver is still in force. In the same way, an old disk and a cut-off Q acknowledged writes to a dropped table. A replica now refuses
   writes under the condition that already kept it from coordinating them. This adds one predictable virtual call to a replica's write.
2. **A total loss trusted the schema of any one witness.** The rebuild then split the loss by the tables that this witness knew, and forgot the others. It now
   needs the metadata log or all members.
3. **A list of unverified spans vouches for everything else.** With old metadata, that includes ranges that the node has gained since. They now count as
   unknown, like later tables.

## Costs

- Below five nodes, a reboot or a move beside a dead replica waits for it or for `confirm-disks`. With three nodes that stops `QUORUM` reads and writes.
- At any size, the same holds if two replicas fail within about 15 s, or a rack is down.
- A drained node is suspended only after 5 minutes, so a neighbor that reboots before then waits.
- A position file turns the rollback of the last second, which a replay would repair, into a full comparison with all replicas.

A trusted disk gains availability that 0.3.0 lacked. It serves at `ONE` when it restarts alone, serves `LOCAL_QUORUM` without the other datacenter, needs no
comparison after a dropped backlog, and does not wait for ever for a witness with a frozen core or an unreadable log.
