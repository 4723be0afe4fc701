# A witness with a damaged or old disk verified a rolled-back one

**Found by** an independent model that tested the [fix for an empty witness](empty-witness-verifies-disk.md). Release 0.4.0 has the bug too.

**Symptom.** Replica 3 was down while replicas 1 and 2 acknowledged writes. Node 1 rebooted from an image. Node 2 had a damaged log, a missing core directory, only its metadata, or an old
disk that its position file revealed. It logged its loss, but all nodes became ready, and `QUORUM` reads missed the writes.

**Cause.** Only an empty disk or an unreadable `recovery_state` kept a witness from counting. These losses also remove its observations, or the log from which it replays the last second.

**Fix.** Every loss of log records or of a later state calls `RecoveryState::forget_observations`. A member with metadata but without that state counts as empty.
A fence request has the sender's last position of the witness, so a witness with an old disk learns of it before it answers. Of two images with writes between them, the older one is
thus detected, and the newer one waits. A position does not advance on an idle node, so images without a write between them count as simultaneous.

**Cost.** A node that reboots beside one old disk waits for `confirm-disks`, even if its own is intact. That is why the rule had been dropped before. But the intact disk equals an image
of itself, and the only node that could tell has lost the evidence. About 80 tests of rollbacks and the simulation's operator now confirm the disks that were not restored.

**Tests.** `DamagedWitnessTest.*`.

## Two images of the same moment (open)

No rule of the three replicas can detect these.

- Run A: all three lose power at time t, and return.
- Run B: node 3 loses power at t, and images of nodes 1 and 2 are taken at t. Those two acknowledge a write, and return to the images. Then all three start.

Each node has the same disk, no position file and the same clock in both runs, so it acts the same. Run B must not serve, so run A could not either: every power loss of a cluster would
need `confirm-disks`, which would make that assertion routine. The third replica cannot learn more, because it does not run between the image and the return.

| Considered | Verdict |
|---|---|
| Wait if both disks show that node 3 was down before they stopped | It misses run B, and stops a cluster whose nodes were shut down one after another |
| Members that share no range with the two observe them too | Not built. It needs a member outside the three that runs in between. Neighbors in other ranges already do that |
| Clients remember the positions | Stock drivers cannot, and a new client has none |

## Two images of an idle cluster (open)

That argument does not cover images from different times without a write between them. The commit "Try positions that advance on an idle node" raised `gain_count` after 10 s without a write, and the next one removes that.

| Simulated case | Without it | With it |
|---|---|---|
| Two images 30 s apart, then lost writes | Stale reads | The reads fail, which is right |
| Two images of the same moment | Stale reads | Stale reads |
| Writes are paused, all disks are imaged 15 s apart, and all return to those images | All reads succeed | **600 of 600 reads fail** |
| The tests of `recovery_test` that existed before | Pass | **17 fail.** In the two that were examined, a rebooted peer waits for `confirm-disks` beside an image that is only older in time |

The third row cannot be avoided: for the nodes it equals the first, with the third replica stopping at the time of its image. The trial is also unsafe as built, because an old disk that
runs for a while raises its count past a gain that it lacks. A counter of its own would cure that, with a new disk format and message field, but leave the second and third rows.

`LostQuorumTest.KnownIssueTwoOldImages*` are the expected failures, and `ClusterReturnsToImagesFromOnePauseOfItsWrites` is the third row.
