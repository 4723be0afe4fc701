# A node exited after a restore of a disk from before a move

**Found by** the simulation: seed 5269 at 72a99f94. It was a known issue, and release 0.4.0 has it too.

**Symptom.** A node moved away and back, and then started from an image from before both moves, 50 ms before its peers. It exited with "another process has started as host id", although none ran.

**Cause.** A start repeats the address claim only if a peer tells it of a later one. After the start, every later claim counted as that of a running successor.

**Fix.** A claim that has the machine tag of this process was made with this data directory, whose lock this process holds. The process then executes its program again, with the same process id.
That start claims, fences and verifies like any other. A claim from another machine still ends the process, and so does any claim after `SIGTERM`.

| Rejected | Reason |
|---|---|
| Adopt the later claim in the running process | Its process may have ended before it had fenced a predecessor on another machine |
| Claim and fence in the running process | Raft and the position file already rely on the old claim |
| Start no service before a peer answers | A node could no longer start alone |

**Limits.** The result equals that of the packaged service, which restarts a failed process. Two machines can have one fingerprint; the restarted process then refuses to start while its successor can be reached.

**Tests.** `test_image_from_before_a_move_rejoins_without_a_supervisor` has the real restart. The simulator only reports the request, so `AddressChangeTest.DiskFromBeforeAMoveRestarts*` and the
seeds start the next process themselves. A seed accepts that only from a restored disk that may lack the claim of a move, a takeover by a clone or a data loss: once, and before the disk is verified.

**A regression of this fix.** An independent model sent `SIGTERM` while the runtime was being torn down for the restart. In 6 of 8 runs it was discarded, and the node started again.
The runtime now checks for a pending or forwarded signal after its teardown. No test of the repository hits that interval.
