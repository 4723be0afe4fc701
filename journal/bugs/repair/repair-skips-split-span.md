# A repair of selected tables skipped a part of a span after a join

**Found by** an independent model that tested the operator's tools, as a lead from reading the code.

**Symptom.** The repair of a span that a join had split succeeded, although replicas of its first part still differed. It showed in a simulation, and was not reproduced on processes.

**Cause.** `repair --keyspace` lists its spans once. It gave each to a replica of the span's last token, which skips the tokens that it does not replicate.

**Fix.** A span is split by the current ring when its turn comes. A node that ends a repair without being a replica of the whole span reports an error.

**Cost.** A repair that overlaps a topology change fails in more cases, and must be run again.

**Tests.** `OutdatedSpanTest.*`.
