# Corrected clocks lost their votes when their nodes stopped

**Found by** independent models that tested clocks, as side effects of [discarding the readings of stopped nodes](adjacent-clocks-outvote-majority.md) and of
[verifying a clock at the start](isolated-start-with-slow-clock.md).

**Symptoms.**

1. Five clocks stepped, three were corrected, and their nodes stopped. The other two dated writes with their wrong clocks again.
2. A node with a correct clock restarted beside a wrong majority, which then stopped. It kept refusing writes.
3. A node that refused all writes because of its clock passed `check-ready`.

**Cause.** A node knew only the last time on which its own process had agreed with the majority. So a correction looked like a wrong step, and a restarted node could judge no reading. Readiness ignored the clock.

**The rule.** A peer that answers always votes. The last reading of one that does not votes only if it shows the node's *accepted time*, or if no peer answers. The majority's time becomes the accepted one if the verified local clock
agrees with it, or if it was accepted before, which makes it a correction. A node that starts copies the accepted times of a peer, preferably one with the same clock. If no peer has any, the saved confirmed time is the first. They verify no clock.

| Case | Accepted time | Outcome |
|---|---|---|
| A cut-off minority steps, before or after the partition | Unchanged | The old readings outvote it |
| A minority steps and stops; another node steps later | Unchanged | The stopped ones do not vote, so the later one refuses |
| A majority steps and stops, also for a second time | Unchanged on the others | They date writes |
| The same, and one of the others has restarted | Copied from the peer with its clock | It dates writes once that peer does |
| All step, at once, gradually or in restarts; a majority is corrected and stops | Back at the first | The others refuse until they are corrected |
| A node restarts with the wrong clock of one peer; the correct majority is cut off | Copied, and correct on every peer | Both refuse |
| A minority starts together behind a partition | None | Unverified, so it refuses |
| A tie, or peers of an earlier release | Such a peer reports none | As before |

`check-ready` and `/ready` fail while the node's clock may date no write, with the text of `status`.

**What no fix can cover.**

- Run A: all clocks are right, and a majority steps forward an hour and stops. Run B: all have been an hour slow for as long as any node remembers, and a majority is corrected and stops. Every reading, message and disk is equal, and only real time differs.
  The others must date writes in A, so they do in B. Discarding no reading of a majority would make them refuse in both, which is the earlier outage. A restart of all nodes keeps the earlier time only if it takes less than the margin, since no clock of theirs measures the outage.
- If all of the others restart in those runs, no verified clock remains among them. They refuse in both, like a [minority that starts](isolated-start-with-slow-clock.md).

**Cost.** "Right, wrong, and most corrected" equals "wrong, corrected, and most wrong again by the same amount". If that majority stops, the others refuse in both until enough of it returns with their time, or is removed. A reading has up to 16 more times.

**Tests.** `StaleClockReadingTest.*`, `RestartedClockReadingTest.*` and `MinorityClockTest.NodeThatDatesNoWriteIsNotReady`. Run B is the expected failure `InitiallyWrongClockTest.KnownIssue*`.
