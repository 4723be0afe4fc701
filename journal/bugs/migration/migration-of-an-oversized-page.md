# A migration retried a page that was too large

**Found by** an independent model that tested clients.

**Symptom.** With rows of 300 KB, Cassandra returned a page of over 256 MiB. `migrate copy` retried it for a minute, and failed with "invalid frame".

**Cause.** The client closes a connection at a response over its size limit, and failed all of its requests with `connection_failed`, which is transient.

**Fix.** The request of that response fails with `protocol_error`, which is not retried, and `migrate` advises a lower `--page-size`. It does not lower the page size by itself.

**Cost.** None.

**Test.** `test_oversized_page_is_not_retried_and_names_page_size`, in which a proxy announces such a frame.
