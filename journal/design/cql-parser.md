# A recursive-descent parser, and schema changes validated in the log

## Parser

CQL has many keywords that are also valid names (`key`, `json`, `ttl`, `type`), and errors must
give a position or name an unsupported feature. Bison needs a rule that lists the unreserved keywords
and would have conflicts at `SELECT json ...` and at `(int) ?` against a tuple. PEGTL handles those, but
needs a separate message and action for each rule. Neither was built: recursive descent with four
lexemes of lookahead does both in place, without backtracking.

The first error moves the cursor to the end of the input, where nothing matches. So the grammar
functions have no error checks, and need no exceptions.

With clang 19 `-O2` on an AMD EPYC shared with compilers, the benchmark's SELECT and INSERT parse in
1.9 to 3.1 us, and a list literal of 10,000 integers in 1.3 to 1.9 ms. Parsing does not yield, so a
large literal holds its core for that long; the limit of 300,000 lexemes bounds it. Bind markers
avoid it.

## Schema changes

A log entry is the statement with its names unresolved, not the resulting schema, and every node
validates it while applying it. The alternative, validating on the coordinator and committing with a
compare-and-set on the schema version, makes concurrent `CREATE TABLE IF NOT EXISTS` calls retry.
The price is that validation is part of the replicated state machine: a release that accepts more
must not be sent such a change until all nodes run it.

With 1,000 four-column tables (189 KB serialized), applying one `CREATE TABLE` takes 32 us because
unchanged tables are shared. Deserializing the whole schema takes 860 us.
