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
