# The documented upgrade loop never ended with one or two local replicas

**Found by** an independent model that tested the operator's tools.

**Symptom.** `check-safe-to-stop --allow-local-quorum-outage` always failed against a node of 0.1.0 or 0.2.0, with "has no parameter".

**Cause.** The manual prescribed the flag for upgrades too. The running node performs the check, and earlier releases neither know the flag nor need it.

**Fix.** The changelog's upgrade steps and the manual say to omit it for those nodes. No code changed, so there is no test and no cost.
