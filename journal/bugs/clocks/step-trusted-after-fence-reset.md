# A clock step after reset-purge-fence was trusted at once

**Found by** a model's reading of the code, and reproduced in the simulator.

**Symptom.** Clocks were 40 days fast, were corrected, and the fence was reset. After a step of 20 days the next round set the horizon 20 days into the future.

**Cause.** The confirmed time only limits the wall clock, and stayed fast for up to two days after the correction.

**Fix.** A reset lowers each node's confirmed time to its wall clock, and saves it. It never raises it, as `reset_offsets()` would on a node that is still fast; only tests call that.

**Test.** `WrongClockTest.StepAfterAResetIsNotTrusted`.
