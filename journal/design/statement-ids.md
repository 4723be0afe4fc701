# Statement ids and schema changes

## Problem

The id was the MD5 of the text. A client prepared on `score bigint`, the column was dropped and added
as `double`, and the bound 7 was stored as 3.5e-323. An EXECUTE has only the id and untyped bytes.
Answering Unprepared does not help: another client may have prepared the same text, and most drivers
send the same bytes again.

## What drivers do on Unprepared

Read in their sources, and checked by `tests/drivers/test_schema_changes.py`.

| Driver | Values | If the id has changed | `skip_metadata` |
|---|---|---|---|
| Java 4.19 | The same bytes | Fails | Always; metadata in the response wins |
| cassandra-driver 3.30 | The same bytes | Fails | Metadata in the response wins |
| scylla-driver 3.29 | The same bytes; later binds use the new marker types | Fails | Not in v4 |
| Rust 1 | The same bytes | Fails | An option; metadata in the response wins |
| gocql 1.15 | Encoded again | Adopts it | An option; metadata in the response is ignored |
| Node.js 4.10 | Encoded again, for the new types | Keeps the old id, and retries without end | Never |

So the id must change with an incompatible change, and with no other. That includes an upgrade.

## Options

None was slow enough to measure; the execution path gains one comparison.

- **Hash the marker types.** `ALTER TYPE ... ADD` changes the id, and so does the upgrade.
- **Hash column ids or the table's UUID.** Recreating an identical table breaks its clients.
- **Put the types into the id, and answer a PREPARE with the id that was just refused.** It needs no
  history, but cannot tell a repeated PREPARE from that of a new client, which then gets an id that
  misstates its types.
- **A history of types in the schema (chosen).** Each name has a list of type versions. Version 0 adds
  nothing to the id, so earlier ids stay valid, and a return to an earlier type restores its id.

The history cannot be recorded while old nodes apply the log: nodes that were upgraded at different
times would compute different ids for ever. It starts with a log entry, once all nodes have confirmed
that they can record it. Until then results always have metadata.

Types of named result columns are in the id too. Sending metadata after a change would keep readers
working, but a node with old metadata does not know that there was a change.

A user type that is recreated with fewer fields gets a new version. With one version for all
prefixes, a later `ADD` of another type would have changed the id of a running client.

## Wrong guesses

- **One id suits all drivers.** gocql has no explicit PREPARE. If another client had prepared the text
  after `ALTER TYPE ... ADD`, it kept its old metadata and silently omitted the new field. Its ids
  therefore hash all metadata.
- **Unprepared is harmless after a compatible change.** scylla-driver then refuses tuples that lack the
  new field, so a node compiles a statement with user type markers again by itself.
- **A refused id is harmless.** The Node.js driver paired the old id with the new types. When the column got its first
  type again, that id was valid, and a bound 7 was stored as 4619567317775286272. Ids that never return would need
  a counter in the schema and leave the endless retries. Instead, half of this driver's id identifies the text, and a
  connection refuses a PREPARE that would change an id for which it has answered Unprepared.
