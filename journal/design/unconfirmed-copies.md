# Unconfirmed copies

## Problem

Witnesses observe a node once a second, and replay their logs for the time since. That is complete only for data in those logs. Testers rolled a disk back by less than
a second after a [pull](../bugs/recovery/rollback-after-a-pull.md), an [upload](../bugs/recovery/rollback-of-the-source-of-a-partition.md) and a
[partition copy](../bugs/recovery/rollback-after-a-partition-copy.md). Two separate records, of drops and of sent copies, had each covered one case in part.

## Options

| Option | Result |
|---|---|
| Keep a mark until the observation after its repair | Tracked reads and purge rounds would wait a further second after each repair. It misses a copy for which the source has no mark. |
| Observe the peer at the end of each copy | A save on core 0 in each read repair of a large partition, and the rows are visible before it. |
| Any mark requires a pull after a reboot | After a topology change, marks last for hours, and each reboot would compare all data first. |
| Remember the keys of the copies, and deliver only those | The cursor file has no keys, and a restart of the witness needs the general case anyway. |
| One entry for each peer, which a restart turns into a mark | Chosen. It is invisible without a restart, and needs no new format. |

## Every way into a store

Whatever a core stores is delivered, pending or marked for each other replica. So the question for each path is what ends "pending or marked", and whether an
observation follows.

| Path | Covered by |
|---|---|
| Write, replay, read repair, repair of a serving node | All replicas log it, and cursors are confirmed by observations. |
| Pull of a node that does not serve | The holders' marks, whose end is now unconfirmed |
| Partition copy, restore of a large partition | An entry on both ends |
| Rebuild and streaming, on the destination | Its loss is on the disk. The second fence of a round makes the sources observe `gain_count` before the copy. |
| Streaming, on the source | The destination had no mark for a source that then lost its last second. It now has an entry, which is saved with the next checkpoint. |
| Change of `cores` | It starts a boot, and carries the marks and entries over. |

## What remains

Read repair counts the holder's answer without waiting for its log record. If that record is lost, the holder has only the mark of a copied range, and the repaired
node is rolled back at that moment, a later read can miss a row that no quorum had acknowledged. This is reasoning; no run showed it.
