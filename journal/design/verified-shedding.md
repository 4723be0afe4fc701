# Shedding that verifies its cause

## Problem

An open loop must be shed, and a closed loop must wait. Before shedding starts, the length of the queue tells them apart. Afterwards nothing does: the queue is short, and both have overdue requests.
So [shedding never ended](../bugs/overload/shedding-never-ends.md).

## Options

| Option | Verdict |
|---|---|
| Stop shedding periodically, and resume if the queue is long again | An early version did so by accident. Each pause makes all requests late: 14,136 in a second of the unit test, whose limit is 8,000 |
| Always serve the newest request first, and reject only beyond 2,048 | Rejected on paper. Every rejection would be late, by over a second at a small excess, and each overload would end with a full queue |
| **Periodically defer overdue requests instead of rejecting them** | Chosen. Newer requests stay fast. An open loop accumulates 2,048 again, and a closed loop cannot |

The verification ends when the queue's length has reached no new maximum or minimum in two checks. A bounded client can set only a limited number of those, so its deferred requests cannot starve.

## Costs

- A deferred request that is then rejected fails later, by the time in which the excess reaches 2,048 requests.
- A request that may be a `USE` is not deferred, since later ones must not overtake it.
