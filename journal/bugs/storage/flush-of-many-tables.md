# A flush of many tables made writes time out

**Found by** an independent model that tested the storage engine.

**Symptom.** A bulk load into 700 tables got write timeouts on a slow disk.

**Cause.** The flush created, wrote and synced one file after another, and frees its memory only at the end.

**Fix.** It finishes up to 16 small files concurrently.

**Cost.** Their buffers. A much slower disk can still pause the log for longer than a timeout.

**Tests.** `RunWritingTest.FlushWritesTheFilesOfManyTablesConcurrently`.
