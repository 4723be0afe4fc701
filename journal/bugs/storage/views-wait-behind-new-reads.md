# Read views waited behind new reads, and memory reached five times the budget

**Symptom.** 1,600 underestimated reads of 1 MB peaked at 2,500 MiB on a core of 512 MiB, in six of eight runs of `test_many_large_uncached_reads`.

**Cause.** A result above 256 KiB is read again through a view, and the request keeps its first result meanwhile. The heap gate served reads in the order of arrival. Once it had closed,
each view waited behind all first reads, and each of those added another result that waited.

**Wrong guess.** The new queue of misses seemed guilty, because one run without it passed. The metrics showed that no miss had waited in it; the failure depends on timing.

**Fix.** A read of a snapshot passes the gate before any new read. `HeapGateTest` checks the order, and 11 further runs peaked at 552 MiB or less.
