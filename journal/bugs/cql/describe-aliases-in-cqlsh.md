# `DESCRIBE ALIASES` failed in cqlsh

**Found by** an independent model that followed the manual as a new operator.

**Symptom.** cqlsh printed `KeyError: 'create_statement'`.

**Cause.** The result had only names. cqlsh expects that column for every subject that it does not know as a list.

**Fix.** Each row also has the alias's definition.

**Test.** `test_cqlsh_describes_aliases`.
