# A founder's fast clock confirms a later step (open)

**Found by** an independent model that tested clock steps.

**Symptom.** Only the founder's clock was two days fast at the cluster's creation, and was corrected. A later step of all clocks by 25 hours and a repair purged all unexpired rows. 0.2.0 kept them.

**Cause.** The confirmed time stays ahead of the corrected clock, by the code for one to two days, and so covers the step. No fix has been tried.

**Test.** `FastFounderClockTest.KnownIssue*`.
