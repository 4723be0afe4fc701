# A purge time that only elapsed time raises

## Problem

Five known losses came from wrong clocks, each with an expected failure.

- The confirmed time followed a backward step only after one to two days. A founder's corrected error
  therefore stayed in it, and a later forward step of all clocks purged unexpired values.
- A node without a confirmed time trusted its wall clock, or peers of 0.1.0 and 0.2.0, which trust any
  clock. That gave two losses during upgrades.
- A corrected majority lost its votes when it stopped, and the others used their wrong clocks again.
- A founder noticed only after a second that new members outvoted it.

The code had been patched 21 times, and had 5 flags and 8 offsets.

## Options for the purge time

They were compared by reasoning. Only the last was built.

| Option | Outcome |
|---|---|
| `min(time + elapsed, median)` in the metadata log | Safe in a model. Every update makes all nodes save their metadata, each change of leader loses time, and a second, local form is needed until all nodes are upgraded |
| The same formula on each node, with the maximum of the peers | The model shows that a returning node undoes a lowering |
| The same with the minimum of the peers | Each node's downtime would delay the whole cluster |
| The same with the maximum of (generation, time), where each lowering starts a generation (chosen) | One mechanism at every feature level, in the existing clock request, without a log entry |

Generations are not agreed on, so two nodes can start the same one. Both then took their time from a
verified majority, and the later time wins. A node that saves a generation and stops before a peer has
read it imposes its downtime as a lag when it returns. That costs disk space only.

**No automatic rejoin.** A draft let the purge time rejoin the wall clock daily if it lagged by at most
the margin, and 0.3.0 also did so at each restart. Small steps then add up: six restarts that each gain
4 minutes put the time 24 minutes ahead. The rejoin was meant for the losses at changes of leader and
from low readings. The first do not exist here, and a tolerance of one second absorbs the second.

**A brief backward step.** Following it at once would leave a lag of its full size. The purge time
therefore stops at the last round, which is irreversible anyway. After a step of all clocks by 1,000
hours, the lag is under a minute.

**Logged stamps.** The commit log limits a write's stamp to the purge time plus the margin. With a time
that can fall or be unknown, peers would refuse the replay of new writes. The limit is now at least
the purge fence of the node and of its peers, which replaces two offsets that existed for old disks.

**A wrong guess:** that a cluster without purge rounds purges nothing. A repair of 0.1.0 stores a horizon
from a fast clock, and compaction would apply it. Compaction now waits until the purge time has reached
the horizon.

## Outvoted clocks

"Right, and most step" and "wrong, and most are corrected" are the same run. 0.3.0 kept up to 16
accepted times to guess between them. Now the outvoted nodes refuse writes in both, and the history is
gone. The sample of a large cluster no longer prefers live nodes, because a cut-off minority became the
majority of its own sample. A node that steps makes its peers compare at once, and not within 30 s.

For the founder, a clock reading in the join request was rejected: the delay of a request has no bound.
A node instead holds its writes for one comparison when new members come up that could outvote it.

## The monotonic clock

The rate of the time stamp counter was measured once, in the first 5 ms. After a start during an imitated
slew of one twelfth, the purge time lagged by 2 s after 36 s. Each core now reads the kernel's clock once a
millisecond, and interpolates. The same run then lags by at most a second. The check for the end of the
interval replaces the check for a missing counter, so a reading still has one branch. Parameters that all
cores share were rejected, because they need a sequence lock on every reading.

## Costs

- Every outage of all nodes adds its length, and up to 30 s, to the lag until `confirm-clock`. 0.3.0
  ignored outages of up to twice the margin.
- If a majority steps wrongly and then stops, the others refuse writes until it returns or until
  `confirm-clock`. Three tests that expected service in that run now expect this.
- A slew counts as elapsed time, so a wrong time server that slews all clocks is followed.

## Tests

Seeds had only skews within the margin. The fault kind `clock_step` now steps clocks by up to 1,000 hours
around restarts, and forms half of its clusters with fast clocks. It catches each of three planted bugs
within the first four seeds.
