# A founder ignored the clocks of the first members for up to 30 s

**Found by** an independent model that tested clock steps, on real processes.

**Symptom.** A node with a clock that was an hour fast started alone, and two nodes with correct clocks joined. Ten seconds later it still dated writes.
They hid later overwrites that were acknowledged at `ALL`.

**Cause.** A measurement without peers counted as complete, so the next one waited for the interval of 30 s or for a step. A node without readings accepts any clock.

**Fix.** The step check, once a second, also starts a measurement if a selected peer is up and has no reading. The rules for the readings are unchanged.

**Rejected.** Refusing writes until the first reading, because a new cluster with correct clocks would then refuse writes. So the founder still trusts
its clock until the next step check and its measurement, about a second after it sees the new members up.

**Cost.** One selection of peers a second, and one more measurement when a node joins or the sample changes.

**Test.** `FounderClockTest.IsComparedWithNewMembersBeforeThePeriodicMeasurement`, with a slow, a correct and a fast clock.
`WrongFounderClockTest.KnownIssueIsAcceptedUntilTheNextStepCheck` shows the remaining second.
