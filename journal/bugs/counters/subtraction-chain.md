# `c = c - 30 + 10` subtracted 40

**Found by** an independent model that ran an application's statements.

**Symptom.** From 100, that statement gave 60, and `c - 30 - 10` gave 80.

**Cause.** The parser took everything after `c -` as one term.

**Fix.** The further operators of that term are inverted, so the chain applies from the left. Cassandra refuses such statements, but their meaning is clear. Collections have no arithmetic, so a chain on one is still refused.

**Tests.** `test_terms_apply_from_the_left`.
