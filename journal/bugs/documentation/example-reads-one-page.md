# The C++ examples read only the first page

**Found by** an independent model that tested clients, as a lead from reading the code.

**Cause.** `examples/bidder.cc` and the example of the manual ignored the paging state, so they would omit features beyond 5,000 rows or 1 MiB.

**Fix.** They disable paging. A result is then complete, or an error if it exceeds the size limit.

**Test.** None covers a large result of the examples.
