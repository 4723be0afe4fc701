# A restart made any clock trusted

Found by independent models that tested recovery, and power loss and clocks.

## How it showed

After a rolling restart with clocks 40 days ahead, a purge round removed unexpired values. With correct clocks again, its fence refused all
writes, `status` showed no problem, and rebuilding nodes did not help. A start with a slow clock made the correction count as a wrong step: purging
stopped for a day, and a dropped table's snapshot expired at the next restart.

## Cause

`ConfirmedClock` trusted its first reading, and purge state could only grow.

## Fix

The confirmed time is saved in `clock_state`, with the running time of a step that awaits confirmation, so that a node which is restarted daily still confirms it.
A gap of more than twice the margin counts as a step. A node adopts the confirmed time of its peers, and so does an empty node, which would
otherwise confirm a fast clock for all of them.

A fence can still be in the future if it is from an earlier release, or if most clocks were fast for over a day. `status` reports that, and `reset-purge-fence`
lowers horizons first and fences second. Old log records could then pass the lowered fence, so the reset refuses every write of an earlier epoch.
That at first included the writes of a node that joined later without copying a range, so a new node asks for the reset.

Lowering it automatically was rejected: "the clocks were fast and are now right" and "they were right and are now slow" are the same run for every node.
A step was at first confirmed after a day. Now [only the operator confirms it](lasting-clock-step-purges-values.md).

## Cost

One small file is saved every 30 s. After an outage of all nodes, the horizon and the expiry of automatic snapshots lag by its length until then.

## Tests

`WrongClockTest.JumpAcrossRestartsPurgesNothing`, the four cases after it, and `PurgeResetTest`.
