# A bulk load is shed if there are no lookups

**Found by** a tester of limits. With 8,000 inserts in flight for each node, 81% to 87% got `Overloaded`. Beside lookups, up to 15% did.

**Cause.** Only the bulk class was exempt from shedding, and without lookups no request entered it. Beside lookups, a request waited in the ordinary queue until its classification, and could be shed there.

**Fix.** The queue of a connection that sends only writes is exempt whatever the class of its requests. It does not count as overload, and its connection is not read beyond a quarter of the queue's memory.
A request is classified before it is shed. Putting all such writes into the bulk class was rejected on paper: that class has half of the memory, starts at 16 requests in flight, and compiles an unprepared statement twice.

**Cost.** An open-loop flood of writes on connections without reads gets no errors. TCP slows it, and it times out at its client, as it did beside lookups.

**Tests.** `NodeTest.BulkLoadWithoutLookupsWaitsInALongQueue` and `AdmissionQueueTest.BulkLoadIsNeitherShedNorASignOfOverload`. Two tests and the simulation provoked rejections with just such a load. Their connections now send a read first.
