# The old machine serves stale reads after a confirmed move

**Found by** an audit of the known issues, and reproduced by an independent model that followed its leads.

**Symptom.** Node 3 was down. Node 2 moved to another machine, and the operator ran `confirm-disks`. After `QUORUM` writes the running nodes died, the old machine started
node 2 again, against the third statement of that command, and node 3 returned. 100 of 100 `QUORUM` reads were stale.

**Cause.** Only the fence of a move outdates the old machine's position file, and the command skips it.

**Open.** [Position files that expire](../../design/position-file-expiry.md) close this history, but a start within the lifetime still forks.

No rule of the nodes can close it. In both of these runs node 3 stops, node 2 is killed, and later nodes 2 and 3 start without a reboot while node 1 is down:

- Run A: nothing else happens.
- Run B: in between, a copy of node 2 is confirmed elsewhere and acknowledges writes with node 1. Then both die.

Nodes 2 and 3 have the same disks, position files and clocks in both runs, and no process of theirs ran in between. Run A must serve, by the promise for process restarts. So run B
serves too, unless the copy acknowledges no `QUORUM` write before node 3 knows of it. That is the wait which `confirm-disks` exists to end.

**Test.** Expected failure: `test_return_to_the_location_before_a_confirmed_move[machine]`, which used to require the stale reads.
