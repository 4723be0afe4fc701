# A killed import left its SSTable reader running

## How it showed

An independent model that tested queries and migration against Cassandra 5.0.6 found it. The reader kept the command's
stderr open, so a pipeline never ended.

## Cause

A socket that is closed with unread data gives its peer a reset, and the reader halted only at the end of its input.

## Fix

It halts on every exception.

## Tests

`test_reader_exits_if_its_caller_leaves_a_response_unread`.
