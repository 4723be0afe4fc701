# A frozen core still blocked metadata after a join, and calls that it had begun

**Found by** the model that [bounded the calls between cores](frozen-core-blocks-other-cores.md), which left these cases open.

| Symptom | Cause | Fix |
|---|---|---|
| After a join or a move, the healthy cores got no further metadata | Core 0 may accept a new process only once no other core accepts its predecessor, so a change of addresses awaited all cores | The other cores get addresses and metadata at once. Core 0 gets the metadata and the joined nodes, keeps the old address of a moved node, and bans it on the data lanes, as when a peer reports a move |
| A relayed write above 256 KiB got no response if its core stopped during it | It lent the caller's data, to avoid a copy that admission does not count | It is copied like a small one, once the core has answered a probe. The measured heap covers the copy |
| A schema statement got no response if core 0 stopped during it | Its precondition refers to the caller's data | The call owns the change, and the caller revokes the precondition when it abandons the call. A statement that core 0 has not checked by then is never proposed |
| The same if another core stopped just before its end. This is from reading the code | The last step awaited the node statuses on all cores | That wait has the metadata timeout |

Giving core 0 the new metadata with the old address and no ban was rejected on paper: it could complete a quorum with the predecessor under an epoch that records the move.
Restarting an overtaken publication was rejected too, because cores that are always slow would never complete one. It now skips the cores that have a later one.

**Cost.** A large write that arrives on another core than its owner is copied once more.

**What remains.** Core 0 gets no later metadata if a new node reuses the host id of a removed one, because a ban is by host id. A schema statement hangs if core 0 stops within its precondition.

**Tests.** `FrozenCoreMetadataTest.*`, `FrozenCoreTest.LargeWriteTimesOutIfTheCoreStopsDuringIt`, `test_healthy_core_follows_schema_changes_after_a_join`.

**A regression of this fix.** Seed 29495 of a sweep showed that the error of an abandoned schema statement did not say that it may have been applied. The protocol has no timeout code for such a statement,
so only that message identifies an unknown outcome. It now has it, and `FrozenCoreMetadataTest.SchemaChangeEndsIfTheFirstCoreStopsDuringIt` checks that.
