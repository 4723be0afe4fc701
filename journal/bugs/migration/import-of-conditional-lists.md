# An import kept one in 16 list elements of a conditional write

## How it showed

An independent model that tested queries and migration against Cassandra 5.0.6 found it. `[1, 2, 3, 4, 5]` from `INSERT
... IF NOT EXISTS` became `[5]`, with exit status 0.

## Cause

The path of an imported element omits the last four bits of its timeuuid. They are normally part of a node id, but a
conditional write counts its elements there.

## Fix

The import multiplies that counter by 16. Such a timeuuid is recognizable, because its second half is a small number and
not of the RFC variant.

## Options

A 17th byte in the server's path would keep all bits. But it changes the path of every imported element, so a repeated
import, or a retry through a node of the other release, would duplicate ordinary lists, and nodes of 0.4.0 would still
lose elements. The change in the command works with every server.

## Cost

A table that 0.4.0 imported with such lists must be truncated and imported again.

## Tests

`test_import_keeps_the_list_elements_of_conditional_writes`, and the campaign.
