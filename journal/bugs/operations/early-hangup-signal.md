# An early SIGHUP killed a node

**Found by** an independent model that tested the product, once.

**Symptom.** A `SIGHUP` 5 ms after the start ended the process.

**Cause.** The runtime blocked the signal only after the configuration and the cgroup limits had been read.

**Fix.** `widecore server` blocks it first. While the executable is loaded and its flags are parsed, the signal still has its default effect.

**Test.** `test_hangup_signal_before_the_configuration_is_read`.
