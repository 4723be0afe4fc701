# Restarted voters, moves and suspensions

## Problem

Raft assumes that a voter never forgets. A disk that is restored from a copy breaks that, so a restarted voter asks the others what it once
sent them. Release 0.3.0 let three things end that wait early, and an expected-failure test showed a lost schema change for each:
the answer of one running voter, a removal or replacement of the missing voter, and its return without metadata.

## Options

| Option | Result |
|---|---|
| Let a running voter vouch, with better tracking of its own absences | A voter that is cut off cannot see a dead one return and commit. No tracking fixes that. |
| Hear one member of every majority | An exhaustive model forks the log with four voters, because the rolled-back disk predates the addition of a fifth. |
| Demote a dead voter, even from three to two | A demotion takes effect before its commit, and one lost disk of two then needs a quorum recovery. |
| **Hear other voters that are a majority by themselves** | Safe in all 96,192 states of that model (five voters, two entries, commits as single steps). Chosen. |

The position file keeps the rule from costing anything after a process crash. Only a reboot beside a missing voter of three, or two of five,
waits for the operator. With no implicit end of the wait, the elections whose first entry was a removal and the provisional address fence were deleted.

The model has no uncommitted entries. Reasoning about those added three rules:

- A silent leader may hold an acknowledgement that the voter has forgotten, and complete its commit later. So the witnesses first move to a much later term. That costs one election per reboot beside a dead voter.
- The voter elects no log that ends before a witness's. That limit used to expire after 10 s; now it ends only when the voter's own log is as new.
- A group of one or two can grow without a witness's vote, so its members also wait for the nodes that could have got the next vote.

## Moves

A moved node waited for every neighbor, so one dead node blocked all rescheduled pods. It now skips a neighbor that its earlier process had banned.
The disk proves that, because a suspension is saved only after all cores enforce it. The ban is permanent once the new address claim is in the log
before the resumption: the earlier process applies the claim first, and exits. With the claim in gossip only, a model finds a stale read.

## Wrong guesses

- The suspensions in the metadata at the start looked like enough proof. A copy that waits also saves later ones, and would trust them at its next start. The identity file keeps the epoch of the first start.
- A voter that found its rollback discarded all Raft state, and could no longer answer voters that had rebooted with it. The new record keeps the versions that the old one witnessed.
- The strict rule stopped two voters on a broken link, which an existing test found. A third voter now relays the request.
- Suspending a node with a full disk looked like suspending a stalled one. But disks fill together, and a suspended node serves no reads, so only a stall suspends, and only while no other node is down.

## Costs

- A suspended node needs the metadata quorum to resume. Hence suspensions need five voters, and no rack of three may hold a majority of the votes.
- Racks of sizes N, 1 and 1 cannot hold five votes under that rule, and get three.
- The publication of a suspension is delayed by up to 100 ms.

## Runs that no node can tell from ordinary operation

**Copies of two members.** Two nodes lose power and restart at new addresses, as pods do; or they are cut off, and copies of their disks start.
The third node and the new processes have equal disks and messages in both runs. Refusing would stop every unattended restart of a cluster of pods.
A lease does not help, because the originals are a majority and renew it themselves.

**Nodes that were declared lost.** Four of five nodes restart beside a dead one; or the operator has declared those four lost on the fifth, behind
a partition. Their input is equal, and the first run must serve.

**A read at `ONE` through a superseded process.** An isolated node must answer at `ONE`, and cannot know that a copy has started. It returns a value
that a client wrote, which is all that `ONE` promises.
