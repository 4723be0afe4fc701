# Noticing a rolled-back disk

**Problem.** A disk restored from a copy looks intact, also if the copy is from the same boot. The node must not
count in a quorum without the writes that it acknowledged. The options were compared by reasoning and by fault
tests, not by timing.

1. **Boot ids alone** miss a copy from the same boot.
2. **Positions observed once a second** miss a copy from the last second.
3. **A position in every acknowledgement** costs bytes on the hot path and is still incomplete. The witness
   loses it in a crash. And when the rolled-back node was the coordinator, its peers know only a sequence that
   was unsynced when it was sent, which an ordinary crash also loses.
4. **A full repair after every unclean start** is exact, but takes hours after a power failure.
5. **Positions, and a replay of the rest (chosen).** A witness notes its catch-up cursor, then asks for the
   position. If the disk later includes that position, it has everything below the cursor. Everything above is
   replayed after each restart, before the node serves. The hot path is unchanged. The costs are about a second
   more of retained log, one small file write a second, and a restart that waits for a few seconds of writes.

The metadata voters are not witnesses of data. Any other replica of the node observes it, so they would add
detection only when all of those are down, and then the node does not serve.

**Merge or rebuild.** After the first purge round, "older than the horizon" could be taken to mean every loss.
But an old disk that has all completed rounds also has every tombstone that may be purged, so it is merged.
Only damage, or a missing round, discards data. The discard is by table: the first interface dropped a span of
all tables, which would have destroyed single-replica tables because of a bad block in another.

**Found by an independent check.** The boot history is bounded, and a position from before it was trusted. A
rolled-back node in a crash loop therefore became undetectable after 32 restarts. Such a position now counts as a
loss, and boots that no witness has seen are not kept. The same check lost all rows by damaging every replica:
each discarded its data and then copied from the others. A discard now needs enough intact sources.

**Found by the simulation.** A damaged layout file kept the node from starting. Catch-up used the metadata
before it was loaded. Gossip reported nodes as up that a rolled-back topology did not have yet.

## Several damaged replicas of a purged range

Each had to discard before it could be a source, and none could discard while another was damaged, so they waited
for `accept-data-loss`. That included the common case of a rebuild that finds a bad block on its source.

| Option | Outcome |
|---|---|
| Merge the damaged copies | Resurrects rows whose tombstones were lost here and purged elsewhere. |
| Keep only rows that are newer than the purge horizon | Cells store the client's timestamp, not their creation time, so a backfill would be lost. |
| Discard once catch-up has delivered everything to an intact replica | Exact and free, but a repair mark voids it, and log damage and every earlier copy set one. |
| Compare with an intact replica | Independent of marks, but a row that would be resurrected looks like a last copy. |

The last two together were chosen. What remains is a node with a repair mark *and* a row that no intact replica
has. Writes between the check and the discard survive only in the log, so the node waits for their delivery too.

Wrong guess: that the comparison could read the intact replica as an ordinary repair does. If that replica has
restarted, it refuses reads until it has pulled from the marked nodes, which refuse pulls until they have discarded.

**An old disk served purged rows.** A damaged span refused pulls only if the *local* purge state showed a round.
A copy of the disk from before the first round has no such state until its rebuild starts, and a restarted peer
pulled a deleted row from it. The simulation found it at its 252nd seed once a rolled-back node could restart while
other replicas were down.

## A witness with a full disk

A witness answered a fence only after it had saved the peer's new boot. With 0 free bytes it was up but never heard, so
no restarted node served. The save is not needed for the fence: it only lets the witness confirm its cursors, and unconfirmed
cursors cause a longer replay. It now runs in the background, and the fence waits for it for at most 200 ms.

| Further option | Outcome |
|---|---|
| Skip any witness that is up but times out | Rejected: behind one broken link it may hold the only copy of a rolled-back write. A witness with a stalled log says so itself instead, and another replica [relays](../bugs/recovery/unreachable-witness-blocks-restart.md) across a broken link. |
| Skip a witness on `io_error` | Rejected: the witness also relays the errors of the requester's own disk. |
| A preallocated reserve for each state file (added) | A full node starts and votes, and a table can be dropped when all disks are full. Nothing relies on it for safety. |

Wrong guesses: that a reserve of the right size is allocated (`mkfs.ext4 -d` and `cp --sparse` make it a hole); that the
space of a replaced file can be freed and allocated again (under load the node's own writers took it within 2 s, so the file
and its reserve now exchange their names); and that the fence was the only wait. In 12 of 150 simulated seeds the full node restarted too, could not store its replay, and so refused
the pull for which a healthy node waited.

## The holder returns

A rollback cannot be noticed while every witness of the lost writes is unreachable, so the node [usually waits](../bugs/recovery/absent-witness-verifies-disk.md). If it served, then when one returned, quorum reads
*with that node* still gave the old value until its next periodic observation, up to 1.3 s later: its cursor counted the
write as delivered to a process that no longer existed.

| Option | Outcome |
|---|---|
| Observe sooner | Shortens the window, and does not close it. |
| A boot id in each check and its answer | Bytes on the hot path, and no protection from or for nodes of the first protocol version. |
| Hold a new connection until the peer is observed | Writes would wait for the observation, and for ever if the peer cannot save it. |
| Revoke the cursor when a connection shows a new instance id (chosen) | The handshake already has the id, and the cached cursor becomes 0, so a check costs what it did. The first reads on a new connection are classic. |

Wrong guess: that the cursor was the only cause. Three more paths gave the old value in the same scenario.

- The returning node forwarded its reads, because it was rejoining, to two replicas that both lacked the write.
- Those two also answered a hedge before its own disk did.
- It replayed the write to the third replica, with a watermark that the rolled-back node had it. That replica then
  answered checks wrongly for as long as the link between the other two was broken. Watermarks now name a boot.

The first test on real processes passed without the fix: the old disk was copied before its cursors were saved, so its
reads were classic. With a paused holder it always passed, because the overdue observation runs at once.
