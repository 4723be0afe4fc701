# The C++ client counted the application's computation against a timeout

**Found by** an independent model that tested clients.

**Symptom.** A task computed for 60 ms and then read with a timeout of 50 ms. Every read failed at once.

**Cause.** The deadline started at the scheduler's cached time, which advances only between tasks. So did the hedge delay and the latency sample.

**Fix.** All three read the clock.

**Cost.** Three clock reads per request.

**Tests.** `ClientAvailabilityTest.TimeoutExcludesComputationBeforeTheCall`.
