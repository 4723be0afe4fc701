# A copy to Cassandra duplicated lists after a timeout

## How it showed

An independent model that tested queries and migration against Cassandra 5.0.6 found it. One of three Cassandra nodes
paused, and 53 of 3,000 lists had every element twice, with exit status 0.

## Cause

A retry read the target and assigned the missing lists again with the same timestamp. The timed-out assignment applied
after that read, and Cassandra concatenates the two. A resumed copy had the same race.

## Fix

Before a page with lists is sent, the checkpoint records its last token and the number of the attempt. Each later
attempt subtracts its number from the timestamps of the lists up to that token. In any order of arrival, the tombstone
of the highest assignment covers the others.

## Options

- Failing after an unknown outcome would end a rollback of hours at its first timeout, and would not cover a kill.

- No wait bounds the delay of a paused coordinator or a hint.

- Higher timestamps could tie with the application's next write.

## Cost

One synced checkpoint for each page with lists, towards Cassandra only. The repeated lists have timestamps that are a
few microseconds lower, until a second copy. Deleting the checkpoint of an unfinished copy loses this protection.

## Tests

`test_delayed_write_duplicates_no_list` holds back two attempts in a proxy, and delivers them after the copy has ended,
with and without kills.
