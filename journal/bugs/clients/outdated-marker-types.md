# A cut-off node made the others refuse a Node.js client's writes

**Found by** an independent model that tested clients. It was a regression of [this fix](driver-drops-new-field.md), and in no release.

**Symptom.** A node missed `ALTER TYPE ... ADD`. Even after it was killed, 6 of 16 clients got Invalid from the healthy nodes for every write of that type.

**Cause.** The driver shares a statement's marker types between all connections, and replaces them after each Unprepared. The cut-off node gave it the earlier type.
The other connections had already had their two `PREPARE`s, and never answered Unprepared again.

**Fix.** A value that lacks a field first gets Unprepared. The connection stores its hash, and answers Invalid if the same bytes return, as in a repeated batch.
An `EXECUTE` that leaves a renamed field undefined is treated alike. No value that was refused is now stored.

| Rejected | Reason |
|---|---|
| Always Unprepared | The driver would repeat a batch without end |
| Reset the connection's count of `PREPARE`s | Each outdated request would also interrupt the valid ones |
| Unprepared for a batch with an undefined renamed field | An application that keeps sending those would prolong the refusal of explicit nulls. A [later fix](batch-keeps-earlier-field-name.md) avoids that |

**Cost.** One more `PREPARE` before each such Invalid.

**Tests.** `OutdatedMarkerTest.*`.
