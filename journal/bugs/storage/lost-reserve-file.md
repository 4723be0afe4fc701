# A node with a full disk did not start after a power loss

**Found by** an independent model that tested power losses.

**Symptom.** Each start failed with "recovery_state.tmp: No space left on device".

**Cause.** The last rename of an exchange, from `.old` to `.reserve`, is not durable. Nothing looked at `.old` afterwards.

**Fix.** A missing or empty reserve is replaced with `.old`, unless that is a link to the current file.

**Rejected.** Another directory sync only narrows the window.

**Cost.** None.

**Tests.** `ReservedFileTest.OldFileOfAnInterruptedExchangeBecomesTheReserve`,
`ReservedFileTest.LinkToTheCurrentFileDoesNotBecomeTheReserve`.
