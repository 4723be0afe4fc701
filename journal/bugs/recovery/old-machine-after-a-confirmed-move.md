# The old machine serves stale reads after a confirmed move

**Found by** an audit of the known issues, and reproduced by an independent model that followed its leads.

**Symptom.** Node 3 was down. Node 2 moved to another machine, and the operator ran `confirm-disks`. After `QUORUM` writes the running nodes died, the old machine started
node 2 again, against the third statement of that command, and node 3 returned. 100 of 100 `QUORUM` reads were stale.

**Cause.** Only the fence of a move outdates the old machine's position file, and the command skips it.

**Open.** [Position files that expire](../../design/position-file-expiry.md) close this history, but a start within the lifetime still forks.

**Test.** Expected failure: `test_return_to_the_location_before_a_confirmed_move[machine]`, which used to require the stale reads.
