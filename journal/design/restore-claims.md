# Claims of restored tables

## The problem

A restore of a cluster backup inferred from the purge state whether a table was safe to write. Testers showed that it
[overwrote tables in use](../bugs/backup/restore-overwrites-table-in-use.md), and [mixed two backups](../bugs/backup/repeated-restore-mixes-backups.md).
Requiring an empty table is not enough, because a failed restore must resume, and leaves its own rows.

## Options

| Option | Verdict |
|---|---|
| The node's checkpoint names the backup | Another node, or an emptied one, would refuse the repetition. It does not stop two concurrent restores. |
| A field of `TableSchema` | Each claim would change the table's version, and so invalidate its prepared statements. |
| A map in `Schema`, by table id | Chosen. `TRUNCATE` and `DROP` void a claim without further code. |

A design review proposed to delete a claim at completion. Then a slow restore that has seen an empty table could claim
it after a faster one has filled it. So a finished claim stays, and a change names the schema in which it saw the table.

The review also proposed an expiry. The existing check for purged deletions already refuses a resumption after the purge
hold has ended, so claims have no time.

## Repeating a finished restore

It would be harmless while the purge hold lasts. It is refused anyway: the operator of a table in use expects the
backup's rows, and would get status 0 with the newer ones.

## What remains

A client that writes between the emptiness check and the claim counts as writing during the restore, and its newer
timestamps win. If the command fails between creating a table and claiming it, and a client writes to the table, the
repetition asks for a `TRUNCATE`.
