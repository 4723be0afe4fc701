# One state of a partition for a whole page

## Problem

One read returns up to 256 KiB. A page that needed more joined several reads, and a batch that arrived between two of them appeared in part. `PaddedPartitionTest` showed it as an expected failure, and the simulation exempted seeds with large partitions from its atomicity check.

## A stable state on one replica

| Option | Verdict |
|---|---|
| Pin the memtables, as a single read does | Rejected. Their versions change in place, and full memtables pause the commit log, so a frozen coordinator would stall writes on two replicas |
| Detect a write between two reads, and start again | Rejected. A busy partition would never be read |
| Copy all of the partition's memtable versions | Rejected. They can fill the memtables, 20 MiB for a store of 256 MiB, and the copy cannot yield |
| Share every version, and put later writes into a new one | Rejected. Overlapping reads would cut a busy partition into versions of 8 KiB, all of which each read merges |
| Copy versions below 256 KiB, and share the larger ones | Chosen |

A snapshot reads through the row cache while nothing has changed since its opening. Otherwise, paging through a cached partition would go to the disk.

## Keeping the snapshots together

A request may be forwarded, and forwarded reads are hedged, so successive reads can have different coordinators. The view is therefore plain data, a snapshot id for each replica, which the statement's node holds and sends along. No coordinator keeps state.

A tracked read's check covers the whole partition. A confirmed view thus has one snapshot, and its further reads need no message. Otherwise the view has the replicas that returned data. Each snapshot has whole batches, so their merge has too.

A mismatch in a view is repaired from the replicas' current state. Rows of a snapshot are never written, because the purge fence could not tell their age. An ordinary read may replace its result with the newer one that its repair has read; a view may not.

The first read of a page could open the view, but then every lookup would carry an id and take a snapshot. Instead the page discards a first result that the byte limit has cut, and repeats that read with a view. If a consumed result turns out to be insufficient, the page starts again, as after a lost view.

## Costs

- A page that needs a second read of a partition reads its first 256 KiB twice: 25% more for a page of 1 MiB, and nearly 100% more for one just above the limit.
- The further reads of a view cannot be hedged. A frozen replica costs 400 ms and a restart of the page.
- Snapshots may retain up to twice the memtables' capacity, and they delay the deletion of compacted files by up to a request's timeout.

## Two pages

A batch can still appear in part across two pages, and that is the defined behaviour. Each page is a request of its own. The protocol lets a client send a paging state to any node, any number of times, and arbitrarily late, so honouring it with an old state would need snapshots without a bound on their number or age. Expiring them would fail queries that CQL allows. A page that returned the old state would also omit writes that were acknowledged before its request was sent.

A client that needs one state reads the rows in one page. `PaddedPartitionTest.SecondPageShowsAWriteThatFollowsTheFirst` asserts the behaviour.

## Wrong guesses

The repeated read seemed to cost only time. In a seed with round trips of 45 ms and a timeout of 100 ms, it made paged reads time out where they had returned short pages. A page that has used a quarter of its timeout now ends with its first result, and the view's first read includes the next step.

The simulation's "large" partitions had 25 values of 7 KB on average, so they rarely exceeded 256 KiB, and removing the exemption alone would have checked little. Half of those seeds now have values of 25 KB on average.
