# Decimals in keys

## Problem

Positions and cell paths are compared as bytes, so equal values must have equal bytes. The decimals
`1.5` and `1.50` are equal, and a clustering value, set element or map key written as `1.50` was read
back as `1.5`. The differential test missed it because its decimals had no trailing zeros.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Append the scale to the component | `1.5` and `1.50` become two rows, and a write no longer replaces the other. |
| A suffix of the position that comparisons ignore | Every comparison in storage would have to find the suffix. |
| Keep the written form in a cell, only where it differs | Chosen. Storage is unchanged, and other key types pay nothing. |

## Details

- The cell of a clustering value must live as long as any cell of its row. A later write with a short
  TTL would replace it and then expire, so its path is the TTL: a row has one such cell per distinct TTL.
- The cell must not keep a row alive after its columns are deleted. The cells of dropped columns had the
  same need, so it shares their handling.
- Equal timestamps are resolved by comparing cell values. A map cell therefore starts with its mapped value
  in an order-preserving form; a length prefix would have changed the winner.
- `ALTER TYPE` can add a decimal field to a user type that is already a key, so all such keys use this form.
