# The identity of a backup

**Problem.** A backup was identified by its name, and its `plan`, `id` and indexes were overwritten in place. Testers
ruined complete backups with concurrent commands, a paused job, a reused name and an interrupted deletion.

**Decision.** Every object is below `NAME/ID/`, and the manifest names one attempt of each segment. The hold in the
metadata log, which [logged batches](whole-batches-in-backups.md) need anyway, decides which id is alive.

A command writes a plan with a random id, commits its hold, and lists the name again. If another id of the name has an
earlier hold, it releases its own and joins that one. Each plan precedes its hold, so the later command sees the earlier.

| Option | Why not |
|---|---|
| Create `plan` with `If-None-Match` or `link` | A store may ignore the header, and a paused job still overwrites an index of a later backup. |
| Only the data below the id, with `NAME/manifest` | A coordinator that pauses before its manifest replaces that of a later backup. |
| Key the hold by location and name | Two URLs can name one location, and a deleted plan needs a compare-and-swap of the hold. |
| One index for each segment, which the last attempt overwrites | A late attempt can have a part of a batch that began after the batch records were read. |
| All indexes inside the manifest | It would have about 300 MB for 100 TB. |
| Resume at any age | The backup silently lacked a week of writes, and a hold without an end retains batches for ever. |

**What remains.** Two commands may each write a manifest for their common id. Both are valid. A coordinator that pauses
between its last check and its manifest, while the name is deleted, leaves a manifest without data. `verify` and `restore`
report that, and a later backup of the name has precedence.
