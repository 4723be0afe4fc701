# Copy stored masks as values

## How it showed

An independent model that tested queries and migration against Cassandra 5.0.6 found it. With a role that lacked
`UNMASK`, `ann@example.com` was stored as `a**************`, and `compare` agreed.

## Cause

Neither command looked at `system_schema.column_masks`.

## Fix

Both refuse a masked column unless `LIST UNMASK` or `LIST ROLES` shows that the role sees the values. `copy` checks
again at its end. `import` reads the files, which have no masks.

## Tests

`test_masked_column_needs_the_permission_to_unmask`.
