# `SELECT *` of the C++ client exchanged two fields

**Found by** an independent model that tested drivers.

**Symptom.** A type `(x int, y int)` and its table were created again with `(y int, x int)`. A prepared `SELECT *` returned `y` where the application expected `x`.

**Cause.** The id of `SELECT *` does not cover its columns, and `is_type_extension` ignored field names in order to allow `RENAME`.

**Fix.** A name may change, but not move to another field.

**Cost.** None.

**Tests.** `ClientSchemaChangeTest.WildcardRefusesAFieldNameThatHasMoved`.
