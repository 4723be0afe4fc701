# A topology change turned a lost range into missing rows

**Found by** an independent model that tested membership changes.

**Symptom.** With one replica, reads of an empty or corrupt range failed, as promised. After a join, a higher factor or a decommission, they returned no row and no error,
although nobody had run `accept-data-loss`. With two replicas, removing one while the other was recovering did the same.

**Cause.** The old owner counted a gaining replica as a source, copied nothing from it, and cleared its loss. Separately, a gaining replica accepted incomplete data from
every source unless one was suspended.

**Fix.** `RangeRebuilder::select_complete_sources` decides whether a copy may start. A rebuild needs a current replica among its sources. A gaining replica needs intact sources
in every quorum, and reads from them in the mode that fails at a loss. Only in the handover is a gaining replica an additional source, because a node with newer
metadata may already write to the next placement alone.

**Cost.** The transition waits until the source has recovered or its loss is accepted. A rebuild no longer waits for a gaining node that is down during the copy stage.

**Tests.** `OnlyReplicaTest.*`.
