# The advice on idempotence lost list elements

**Found by** an independent model that tested clients.

**Symptom.** With the driver settings of `docs/manual/overload.md`, one `DELETE items[0]` deleted two elements in up to half of the lists, and an insert with `now()` in its key stored two rows.

**Cause.** The page called every write with a client timestamp idempotent, except an append, and told Java users to mark all statements so. The driver then sent a slow write twice.

**Fix.** The manual names all writes that cannot be repeated. The server is unchanged, so there is no test: the protocol has no request id, and the same two requests can be meant as two.
