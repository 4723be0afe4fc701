# Clustering keys as comparable bytes

## Problem

Storage and replication compare clustering keys in every merge and seek. With keys in CQL wire form,
each comparison needs the table's types, so every replica would need the right schema version before
it could accept a write.

## Options

| Option | Comparison | Cost |
|---|---|---|
| Wire form and a typed comparator | A dispatch per column | Schema in every layer |
| Comparable bytes, decoded for results (chosen) | One byte comparison | A decode per returned key column; equal values lose their spelling |
| Comparable bytes plus the wire form | One byte comparison | Keys stored twice, and a rule to merge two spellings of one key |

Only the chosen option was built. Its visible loss is the scale of a decimal key: 1.0 and 1.00 must
be one row, so they have one encoding. exact-keys.md says how the scale was restored.

## Measurements

A loop over the key of `bid-lookup` (an 11-byte text ascending, a timestamp descending), clang 19
`-O2`, AMD EPYC shared with compilers, best of five batches, versions run alternately:

| Decoder | ns per key, three runs |
|---|---|
| Generic: find the component's end, unescape byte by byte, undo the type's transform | 32, 36, 34 |
| Plus two direct cases: one XOR for 64-bit integers, `memchr` and `memcpy` for ascending text | 21, 10, 14 |

A lookup returns about 16 rows, so the generic decoder took 0.5 us of a 10 us budget per operation.
Encoding took 29 ns and runs once per request, so it was left generic.

## Details that the order forces

- A tuple omits trailing nulls. Otherwise `ALTER TYPE ADD` would give an existing row a second key.
- A collection starts with a tag byte. Otherwise one without elements would equal the empty value.
- Ordering a decimal needs its base-10 digits, a quadratic conversion, hence the 2,048-byte limit.

## Vectors

The obvious representation is a `dimension` member of `CqlType`, and serialization allows appending one. It was rejected
before it was built: a schema's version and a table's UUID are hashes of the serialized change, so during an upgrade old and
new nodes would derive different versions from every `CREATE TABLE`, with or without vectors. The dimension is therefore kept as
digits in `name`, which types other than user types left empty. Type equality and assignability already compared that member.
Presenting a vector to old nodes as a blob fails too, because they strip its dimension when they resolve the type.
