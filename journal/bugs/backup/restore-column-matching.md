# A restore omitted live columns, and filled a vector of another dimension

## How it showed

An independent model that tested the operator's tools renamed a field of a user type after a snapshot. The restore omitted every column of that type,
and `check-restore` said `complete`. A new field did the same to sets and map keys. It also restored vectors of 3 elements into a column of 768.

## Cause

Types were compared by their field names even where the column id proved that it was the same column, and any mismatch within one table
counted as a dropped column. The dimension of a vector is in `CqlType::name`, which was not compared.

## Fix

A column that still has its id matches whatever its field names are, and any other mismatch of it is an error. A user type may have gained
fields everywhere but in a partition key. Dimensions are compared.

## Cost

None.

## Tests

`RestoreTest.ColumnsSurviveChangesOfTheirUserType` and `VectorOfAnotherDimensionIsOmittedAndNamed`.
