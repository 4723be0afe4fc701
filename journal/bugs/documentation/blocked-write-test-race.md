# The tests of blocked writes did not always block their write

**Found by** a failure of `BlockedWritePurgeTest` after an unrelated change. Other seeds of its fixture repeated it in 17 of 120 runs.

**Symptom.** The write succeeded although it should have waited past a purge. No deleted row returned: the write had run before the deletion.

**Cause.** The fixture fills a connection's output with reads, and had two races. Reads of an unknown response size enter the request class of large reads, which
a write overtakes by design. And the fixture sent its write after 1 s, the moment at which the node resumes a connection whose output has partly moved into socket buffers.

**Fix.** The fixture reads once before, so that all requests share one class, and waits past that resumption. The test now asserts that its write has waited. All cases pass with 80 seeds.

**Tests.** `BlockedWriteTest.*` and `BlockedWritePurgeTest.*`.
