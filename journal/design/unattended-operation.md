# Restarts and removals without an operator

## Problem

A rolling restart was a loop that the operator ran on one node at a time. `check-safe-to-stop` is only a reading, so two automations that ran it together could both pass.
The StatefulSet had to use `OnDelete`. A dead node stayed a member until someone removed it, and its ranges had two copies meanwhile.

## Restarts

| Option | Verdict |
|---|---|
| A lease in the metadata log | It needs a new entry type and an expiry, and restarts 1,000 nodes one by one |
| `check-safe-to-stop` in `ExecStop` | Two nodes can pass together, and it would also block the shutdown of a whole cluster |
| An admin command | The unit and the hook would need a superuser's password |
| **A signal. The node announces its stop, and then checks again** | Chosen. The announcement is the existing health report, so there is no new message. Nodes that share no quorum restart together |

Two nodes that see each other's announcement both withdraw, and retry after a random delay. The signal is `SIGURG`, because 0.3.0 ignores it:
`SIGUSR1` would have killed all nodes of a cluster that had not been upgraded yet.

## Removal

It calls the same code as `remove-node`, and none that overrides a check. It is off by default: a removal cannot be undone, loses the writes at `ONE` that only the
dead node had, and needs space that only the operator can plan.

The first rule was that the remaining racks suffice. That would have removed all but one node of a rack without power, one after another, and moved the rack's data to the last one.
So the delay does not run while more than two nodes are down.

## Not tested

No container engine, Kubernetes or systemd was available. The tests send the signal to real processes, and compare the exit status with the unit file.
