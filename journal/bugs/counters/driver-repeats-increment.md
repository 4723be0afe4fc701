# Python's cassandra-driver counted increments twice

**Found by** an independent model that followed the manual as a new user.

**Symptom.** With 15 node crashes, 81,493 increments succeeded without an error, and the total was 81,513.

**Cause.** The driver's default policy sends any request to the next node after a lost connection, whether or not it is marked as idempotent.

**Fix.** None is possible in the server. The manual names a safe policy for each driver.

- The repetition has the same bytes as the original, on another connection. Protocol v4 has no request id, and the driver sends no client id.
- Only the timestamp distinguishes it from a new increment, and does not suffice. Two processes on one host can send an equal increment in the same microsecond. At 60,000 increments per second on one key from many clients, about 6% share their microsecond with another. Dropping those would lose acknowledged increments of correct clients.
- Even with a unique id, the second leader could not know whether the first will apply its copy, which may be in a stalled log. Each increment would need a cell of its own, or consensus.
- A crashed node sends no error, so no error code can stop the retry. Refusing this driver's increments would also refuse those with a safe policy, which the server cannot see.

**Tests.** `tests/drivers/test_counter_retries.py` kills the node that has received an increment. With the documented policy, none of the six stock drivers sends it again. With its default, `cassandra-driver` does.
