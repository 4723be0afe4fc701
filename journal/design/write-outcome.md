# An explicit outcome of failed writes

## Problem

Six layers repeat a write, and each decided again whether it might be applied. They recorded the answer by rewriting the error code, or in the replica counts.
A timeout before anything was sent could not be told from one afterwards, which a counter needs to know.

## Decision

`Error` has an outcome and a retry action beside its code. Layers merge outcomes, and `protocol/error.cc` derives the CQL error. The defaults follow from the code,
so a timeout that nobody has examined is `unknown`. [Replication](../../docs/internals/replication.md#the-outcome-of-a-failed-write) has the table.

- **One loop for everything** was not built. The four lower loops resend the same cells, and logged batches, restores and forwarded requests use them without a statement. Only the evaluation of statements moved to `StatementRunner`.
- **Wrong guess: a replanned write that no replica has stored should get `Invalid`.** That is exact, but seven fault tests require a write failure, so the client still gets that.
- **A cost:** code that wraps an error in a new one must copy the outcome, since the code no longer implies it.
