# Bugs

Each entry describes a bug as it was understood at the time. The [known issues](../../docs/known-issues.md) list those that are still open.

## Aliases

- [A new field or column failed writes through an alias](aliases/added-field-fails-writes.md)
- [Adding a table to an alias failed during a topology change](aliases/added-table-during-topology-change.md)
- [A column that was dropped before the upgrade returns its values](aliases/column-dropped-before-upgrade.md)
- [A completed batch was replayed into the next table](aliases/completed-batch-replayed.md)
- [Completed batches made step 5 fail](aliases/completed-batches-block-removal.md)
- [Step 1 beside a dead node stopped all writes through the alias](aliases/dead-node-blocks-added-table.md)
- [A dropped column returned through an alias](aliases/dropped-column-returns.md)
- [A fast clock destroyed live values in the added table](aliases/fast-clock-drops-values.md)
- [A fast clock made an alias refuse all correct writes](aliases/fast-clock-removes-old-table.md)
- [A large replay briefly doubled a list](aliases/large-replay-doubles-list.md)
- [A late write copies half of a failed batch (open)](aliases/late-write-copies-half-a-batch.md)
- [An oversized row blocked the replay of a whole batch](aliases/oversized-row-blocks-replay.md)
- [A refresh halved the size limit of a logged batch](aliases/refresh-halves-batch-limit.md)
- [The replay of a late batch hid live rows for a time](aliases/replay-hides-live-rows.md)
- [The replay of a late batch overwrote loaded rows](aliases/replay-raises-copied-items.md)
- [A switch hides a failed write that was read](aliases/switch-hides-failed-write.md)
- [A switch lost the writes of another datacenter](aliases/switch-loses-other-datacenter.md)
- [A switch lost writes at `ONE`](aliases/switch-loses-weak-write.md)
- [A table that was added again returned deleted rows](aliases/table-added-again.md)
- [Weak writes through an alias timed out in a datacenter without replicas](aliases/weak-write-without-local-replicas.md)

## Backup

- [An abandoned job damaged a later backup of its name](backup/abandoned-job.md)
- [A backup had parts of batches after an alias had removed a table](backup/alias-changed-during-backup.md)
- [One archived backup broke `list`](backup/archived-backup-breaks-list.md)
- [An intact backup from around the first purge round was incomplete](backup/backup-around-the-first-purge-round.md)
- [A backup lacked the writes of another datacenter](backup/backup-omits-datacenter.md)
- [No snapshot beside logged batches passed `check-restore`](backup/batch-file-dates-snapshot-at-zero.md)
- [A restore wrote a saved batch apart from its partition](backup/batch-restored-apart-from-partition.md)
- [A backup had a batch without the writes that preceded it](backup/batch-without-earlier-writes.md)
- [Logged batches with short timeouts kept a backup from ending](backup/batches-keep-backup-from-ending.md)
- [check-restore reported partial tables as complete](backup/check-restore-completeness.md)
- [A column that was added during a backup was lost](backup/column-added-during-backup.md)
- [Concurrent commands ruined a complete backup](backup/concurrent-creates.md)
- [An `s3_config_file` with a byte order mark was refused](backup/config-byte-order-mark.md)
- [A copy of a pending snapshot returned deleted rows](backup/copy-of-pending-snapshot.md)
- [The automatic snapshot of a damaged disk revived deleted rows](backup/damaged-snapshot-revives-rows.md)
- [The default restore took the backup of one table](backup/default-restore-takes-partial-backup.md)
- [A deleted backup resumed under its remaining hold](backup/deleted-backup-resumes-under-its-hold.md)
- [An erasure left deleted clustering keys in an automatic snapshot](backup/deleted-keys-in-automatic-snapshot.md)
- [A snapshot had a value that was deleted before its start](backup/deleted-value-in-batch-file.md)
- [A snapshot with a dot in its name is no base and no dependent](backup/dot-in-snapshot-name.md)
- [A backup had the values of a dropped column](backup/dropped-column-in-backup.md)
- [A failing backup did not end](backup/failing-backup-never-ends.md)
- [A snapshot of 0.1.0 returned purged rows](backup/first-release-snapshot-skips-check.md)
- [A restore returned purged rows after an upgrade that replaced the nodes](backup/first-write-after-replacing-nodes.md)
- [A restore returned rows that were deleted before the upgrade, and purged after it](backup/first-write-dated-at-upgrade.md)
- [Fast clocks extended the purge hold of a restore](backup/hold-from-fast-clocks.md)
- [An incremental restore chose a base without data files](backup/incremental-restore-base.md)
- [A hold that was learned from a peer hid a purge](backup/learned-hold-hides-purge.md)
- [`list-snapshots` failed on a full disk](backup/list-snapshots-on-a-full-disk.md)
- [check-restore forgot an outdated or a corrupt snapshot](backup/lost-restore-receipts.md)
- [A malformed S3 listing hung a command, or hid the latest backup](backup/malformed-s3-listing.md)
- [One node without access to S3 blocked every backup](backup/node-without-s3.md)
- [A reused name resumed the backup of a week earlier](backup/old-backup-resumes.md)
- [A backup omitted the columns of a row above 127 MiB](backup/oversized-row.md)
- [A restore claimed partitions that it had not written](backup/oversized-value-ends-restore.md)
- [Backups and snapshots had parts of logged batches](backup/partial-logged-batches.md)
- [Paused batches delayed and shed lookups](backup/paused-batches-delay-lookups.md)
- [A complete restore returned deleted data after a purge between its snapshots](backup/purge-between-snapshots.md)
- [A disk loss prevented the resumption of a restore](backup/rebuild-prevents-resumption.md)
- [`check-restore` overlooked a refresh between two snapshots](backup/refresh-between-snapshots.md)
- [A repeated restore mixed two backups](backup/repeated-restore-mixes-backups.md)
- [A restart before the first purge round fails a restore](backup/restart-loses-creation-time.md)
- [A restore could not create a valid table](backup/restore-cannot-create-valid-table.md)
- [A restore omitted live columns, and filled a vector of another dimension](backup/restore-column-matching.md)
- [A restore stayed complete after the loss of its rows](backup/restore-complete-after-data-loss.md)
- [A restore stayed complete until its loss was accepted](backup/restore-complete-before-accepted-loss.md)
- [A restore stayed complete while all replicas of lost rows waited](backup/restore-complete-while-all-replicas-wait.md)
- [A restore deleted live values, and showed expired rows](backup/restore-deletes-expiring-values.md)
- [A restore had the values of a statement without its nulls, or was falsely incomplete](backup/restore-half-statement.md)
- [A restore into a live table returned purged rows](backup/restore-into-live-table.md)
- [A restore overwrote a table that was in use](backup/restore-overwrites-table-in-use.md)
- [A value at the size limit could not be restored](backup/restore-size-limit.md)
- [A restored alias refused late writes](backup/restored-alias-refuses-late-writes.md)
- [The rollback of a restored alias lost rows](backup/restored-alias-switches-between-different-tables.md)
- [A resumed restore skipped the segments of an emptied node](backup/resumed-restore-skips-lost-segments.md)
- [A resumed backup lacked objects or a selected table](backup/resumption-omits-data.md)
- [Slow clocks shorten the retention of an automatic snapshot, and a hold](backup/slow-clocks-shorten-retention.md)
- [A slow location never completed a large partition](backup/slow-transfer.md)
- [An unverified keyspace made the automatic snapshots of others count as damaged](backup/snapshot-damaged-by-other-keyspace.md)
- [A snapshot filled the disk](backup/snapshot-fills-the-disk.md)
- [A snapshot from a fast clock returned deleted rows](backup/snapshot-of-fast-clock.md)
- [A snapshot held a part of a dropped column, or all of one that was dropped earlier](backup/snapshot-schema-changes.md)
- [Snapshots that were taken together had different holds](backup/snapshots-with-different-holds.md)
- [A stalled backup disk stops all writes](backup/stalled-backup-disk.md)
- [A stalled backup directory blocked the exit](backup/stalled-location-blocks-exit.md)
- [The status omitted a backup hold](backup/status-omits-backup-hold.md)
- [One transient S3 error failed a backup](backup/transient-s3-errors.md)
- [TRUNCATE and DROP kept no snapshot](backup/truncate-without-snapshot.md)
- [The batch log of another keyspace prevented a backup](backup/unrelated-batch-log-prevents-backup.md)
- [A rebuild from unverified replicas invalidates a restore](backup/unverified-sources-invalidate-restore.md)
- [An automatic snapshot was not written beside a dead replica](backup/unwritten-automatic-snapshot.md)
- [Undoing a `TRUNCATE` or `DROP` restored half of a logged batch](backup/undone-drop-has-partial-batch.md)
- [Undoing `DROP KEYSPACE` restored half of a batch that was never applied](backup/undone-keyspace-drop-has-refused-batch.md)
- [A replay deleted the record that only a late snapshot would have saved](backup/record-deleted-before-late-snapshot.md)
- [Undoing a `DROP KEYSPACE` still restored half of a batch over two keyspaces](backup/undone-keyspace-drop-loses-record.md)
- [A pending snapshot blocked `ALTER ALIAS` and purging](backup/pending-snapshot-blocks-alias.md)
- [S3 uploads had no checksum](backup/upload-without-checksum.md)
- [`verify` omitted damaged objects](backup/verify-omits-damaged-objects.md)
- [A wrong clock hid the latest backup](backup/wrong-clock-hides-latest-backup.md)

## Batches

- [A batch from a superseded disk returned rows after a raise of gc_grace_seconds](batches/batch-after-raised-grace.md)
- [A logged batch at TWO or THREE ran below a quorum](batches/batch-below-quorum.md)
- [A logged batch stayed partial while another datacenter was down](batches/batch-in-datacenter-outage.md)
- [A batch from a superseded disk stayed partial](batches/batch-on-returning-disk.md)
- [A batch replay aborted a node during an upgrade and a join](batches/batch-replay-without-target.md)
- [`DROP KEYSPACE` left batches partial in another keyspace](batches/drop-keyspace-leaves-partial-batch.md)
- [Large logged batches stayed partial for over a minute](batches/large-batch-replay-is-slow.md)
- [A pull, or a repair of two replicas, split a batch on a small partition](batches/pull-splits-batch.md)
- [A scan showed a part of a batch on a small partition](batches/scan-splits-batch.md)
- [A pipelined USE moved the rest of a batch to another keyspace](batches/use-splits-batch.md)

## Clients

- [An abandoned copy of a write arrives after a schema change (open for stock drivers)](clients/abandoned-copy-after-schema-change.md)
- [A Node.js client that sent only batches kept an earlier field name](clients/batch-keeps-earlier-field-name.md)
- [A prepared `SELECT *` of the C++ client returned another column on Cassandra](clients/client-wildcard-on-cassandra.md)
- [The C++ client wrote to another cluster](clients/client-writes-to-foreign-cluster.md)
- [One contact point failed `Session::connect`](clients/connect-fails-on-one-contact-point.md)
- [A planned stop or a decommission failed writes of the C++ client](clients/drain-fails-writes.md)
- [A planned stop failed the writes of a client that had been computing](clients/drain-fails-writes-of-busy-thread.md)
- [A running client stored null for a new field of a user type](clients/driver-drops-new-field.md)
- [Two drivers repeated `PREPARE` without end](clients/endless-preparation.md)
- [A Node.js request never ended after 2,048 statements with an altered user type](clients/nodejs-refresh-eviction.md)
- [A key with an omitted field was a second partition](clients/omitted-key-field.md)
- [A cut-off node made the others refuse a Node.js client's writes](clients/outdated-marker-types.md)
- [The C++ client counted the application's computation against a timeout](clients/premature-client-timeout.md)
- [A late key makes a query omit a healthy large partition (partly open)](clients/late-key-omits-large-partition.md)
- [One late key failed all keys of `execute_lookups`](clients/late-key-fails-all-keys.md)
- [After one late key, a caller that computes between its bids lost all keys](clients/computation-counts-as-round-trip.md)
- [`execute_lookups` kept using a cut-off node](clients/lookups-use-cut-off-node.md)
- [A TTL started during the coordinator's pause](clients/ttl-starts-in-a-pause.md)
- [A write without a timestamp was never refused behind a full window](clients/full-window-without-timestamps.md)

## Clocks

- [Three wrong clocks outvoted the majority](clocks/adjacent-clocks-outvote-majority.md)
- [A tombstone was dated before the write that it covers](clocks/backdated-tombstones.md)
- [A restart made any clock trusted](clocks/clock-trusted-after-restart.md)
- [Corrected clocks lost their votes when their nodes stopped](clocks/corrected-clocks-lose-votes.md)
- [A clock correction let a write keep a wrong timestamp](clocks/correction-validates-wrong-timestamp.md)
- [An upgraded node with a fast clock ignored the clocks of its old peers](clocks/fast-clock-ignores-old-peers.md)
- [A founder's fast clock confirms a later step (open)](clocks/fast-founder-confirms-step.md)
- [A founder ignored the clocks of the first members for up to 30 s](clocks/founder-ignores-new-clocks.md)
- [A new node behind a partition confirmed a clock step](clocks/isolated-new-node-confirms-step.md)
- [A node that started isolated dated writes by a slow clock](clocks/isolated-start-with-slow-clock.md)
- [A join before the upgrade confirmed a clock step](clocks/join-of-earlier-release-confirms-step.md)
- [Clocks that stayed fast for days purged unexpired values](clocks/lasting-clock-step-purges-values.md)
- [A restart during a brief backward step delays purging](clocks/restart-during-backward-step-delays-purging.md)
- [A member that was down during an upgrade confirmed a clock step](clocks/returning-member-confirms-step.md)
- [A member that was down during a simultaneous upgrade confirms a step (open)](clocks/simultaneous-upgrade-confirms-step.md)
- [Slewed clocks purged live values](clocks/slewed-clocks-purge-live-values.md)
- [A step of all clocks refused writes for a second](clocks/step-of-all-clocks-refuses-writes.md)
- [A clock step after reset-purge-fence was trusted at once](clocks/step-trusted-after-fence-reset.md)
- [An upgrade beside a down member adopted the time of one fast peer](clocks/upgrade-adopts-time-of-fast-peer.md)
- [An upgrade confirms a forward clock step (narrowed)](clocks/upgrade-from-first-release-confirms-clock-step.md)
- [Writes dated by a wrong clock](clocks/write-from-wrong-clock.md)

## Core count

- [A large log record stopped a change of the core count](core-count/core-change-large-record.md)
- [A change of the core count failed with the space that it had asked for](core-count/core-change-stops-at-the-reserve.md)
- [A change of the core count without space could not be undone](core-count/core-change-without-space.md)
- [A change of the core count marked delivered writes as dropped](core-count/delivered-records-count-as-dropped.md)
- [The power losses of a test preceded the move that it tested](core-count/power-loss-test-misses-the-move.md)
- [An emptied store was imported as intact during a change of the core count](core-count/emptied-retired-store.md)
- [A change of `cores` dropped the flushed backlog](core-count/flushed-backlog-counts-as-lost.md)
- [An interrupted change of the core count fills the disk](core-count/interrupted-core-change-fills-disk.md)
- [A retired store without its log was imported as intact](core-count/lost-log-of-retired-store.md)
- [A new store that was lost during a change of the core count served as intact](core-count/lost-new-store-during-core-change.md)
- [Voters with a new core count do not start beside a dead one](core-count/new-core-count-beside-dead-voter.md)
- [A node serves empty after the loss of a whole retired generation](core-count/removed-generation.md)

## Counters

- [A counter batch's deletion left an earlier increment](counters/batch-deletion-leaves-increment.md)
- [A deletion removed a part of a counter batch](counters/deletion-splits-batch.md)
- [Python's cassandra-driver counted increments twice](counters/driver-repeats-increment.md)
- [A failed log write blocked the increments of a core](counters/failed-log-blocks-increments.md)
- [A deletion from a fast client disabled the deletions of other rows](counters/future-deletion-spreads.md)
- [An increment after a successful deletion was lost](counters/increment-after-deletion.md)
- [A deletion after one from a fast clock had no effect](counters/deletion-after-fast-clock.md)
- [A counter deletion did not keep its timestamp](counters/limited-deletion-timestamp.md)
- [A broken link failed increments](counters/broken-link-fails-increments.md)
- [An increment was called invalid after its leader had restarted with fewer cores](counters/increment-to-a-removed-core.md)
- [Planned operations timed out increments](counters/planned-operations-fail-increments.md)
- [The drop of an incremented column failed increments of the others](counters/dropped-column-fails-increments.md)
- [The manual let a quorum read of a counter go back](counters/read-goes-back.md)
- [A restore after a return to disk images hid new increments](counters/restore-after-disk-images.md)
- [A restore into a rebuilt cluster hid new increments](counters/restore-into-rebuilt-cluster.md)
- [One restore disabled the check for deletions in a counter table](counters/restore-skips-deletion-check.md)
- [A restore returned a part of a counter batch](counters/restore-splits-batch.md)
- [A deletion in one restored table hid the increments of another](counters/deletion-hides-other-source.md)
- [The restore of a dropped counter column replaced later increments](counters/restored-column-shares-groups.md)
- [A restored deletion removed later increments](counters/restored-deletion.md)
- [A restore of a later snapshot added none of its increments](counters/restores-of-different-depths.md)
- [A leader with a slow clock folded a part of a batch](counters/slow-leader-folds.md)
- [Deleted rows made a static counter grow after each start](counters/static-counter-grows-after-start.md)
- [A static counter counted once for a statement on several rows](counters/static-counter-of-several-rows.md)
- [`c = c - 30 + 10` subtracted 40](counters/subtraction-chain.md)

## CQL

- [An append to many rows moved server timestamps into the future](cql/appends-advance-timestamps.md)
- [Some literals and JSON values differed from Cassandra's](cql/cassandra-literal-forms.md)
- [Two lists with one timestamp became a list that nobody wrote](cql/concatenated-lists.md)
- [`DESCRIBE ALIASES` failed in cqlsh](cql/describe-aliases-in-cqlsh.md)
- [A failed deletion was read, and then undone by the move of legacy keys](cql/failed-deletion-undone-by-key-move.md)
- [uuid() and now() repeated, and had no order](cql/generated-uuids.md)
- [`IN` omitted a partition whose decimal key equals another](cql/in-omits-equal-decimal-key.md)
- [An isolated non-replica fails Node.js requests that bind a user type](cql/isolated-non-replica-fails-prepare.md)
- [A column that is named like a keyword changed statement ids](cql/keyword-changes-statement-id.md)
- [A write that waited in a socket is dated 0.1 s late (open)](cql/late-arrival-time.md)
- [The move of legacy keys tore large partitions, and lost the columns of huge rows](cql/legacy-key-move-tears-partition.md)
- [One literal blocked logins and the exit for minutes](cql/long-compilation.md)
- [A deleted range split the read of a small partition](cql/markers-split-small-read.md)
- [ALTER TYPE aborted the nodes that were reading the type](cql/newer-user-type-aborts-reader.md)
- [An operator between a list and a marker ended the node](cql/operator-on-a-list-ends-the-node.md)
- [An earlier pipelined write beat a later one](cql/pipelined-write-order.md)
- [A prepared statement changed its types under one id](cql/prepared-type-changes-unnoticed.md)
- [A column got the statement ids of one that a quorum recovery had lost](cql/recovery-reuses-statement-id.md)
- [A repeated write revives an expired row (open)](cql/repeated-write-restarts-ttl.md)
- [Replaying the same migrations changed statement ids](cql/replayed-migration-changes-id.md)
- ['26-01-15' was stored as the year 26](cql/short-year-literal.md)
- [A literal lost digits, and a sum became infinite](cql/silent-floating-point-loss.md)
- [A sorted result of 200 KB was refused as too large](cql/sorted-limit-refused.md)
- [A small LIMIT made a scan over static rows time out](cql/static-rows-slow-limited-scan.md)
- [Static values limited each read to one row](cql/static-values-limit-reads-to-one-row.md)
- [A type hint returned stack memory](cql/type-hint-changes-call.md)
- [A type hint made a write do nothing](cql/type-hint-loses-write.md)
- [One request of 2 MB took a node past 4 GiB](cql/unbounded-plan-memory.md)
- [One filter held a core for seconds](cql/uncharged-comparisons.md)
- [Prepared `SELECT *` statements exceeded their cache](cql/uncounted-wildcard-types.md)
- [`SELECT *` of the C++ client exchanged two fields](cql/wildcard-ignores-moved-fields.md)

## Documentation

- [The tests of blocked writes did not always block their write](documentation/blocked-write-test-race.md)
- [Statements of the manual contradicted each other](documentation/contradicting-documents.md)
- [The C++ examples read only the first page](documentation/example-reads-one-page.md)
- [The advice on idempotence lost list elements](documentation/idempotence-advice.md)

## Erasure

- [erase-deleted-data failed after an interrupted join](erasure/erasure-after-interrupted-join.md)
- [An erasure succeeded beside a pending snapshot](erasure/erasure-beside-pending-snapshot.md)
- [An erasure made a transient read error of a snapshot permanent](erasure/erasure-discards-unreadable-rows.md)
- [An erasure succeeded beside the snapshot of a lagging replica](erasure/erasure-beside-lagging-snapshot.md)
- [erase-deleted-data left values in automatic snapshots, and a replay returned others](erasure/erasure-gaps-in-snapshots-and-replay.md)
- [erase-deleted-data left the keys of deleted rows](erasure/erasure-keeps-clustering-keys.md)
- [Deleted values survived an erasure in copied SSTables](erasure/erasure-misses-copied-sstables.md)
- [Erasure on a decommissioned node reported a topology change](erasure/erasure-on-removed-node.md)
- [An erasure demanded 50 times the size of a dropped table](erasure/erasure-overestimates-space.md)
- [An erasure skipped two kinds of automatic snapshot](erasure/erasure-skips-snapshots.md)
- [A node that missed an erasure's notice streamed deleted values](erasure/missed-erasure-notice.md)
- [A removed set element survives an erasure (open)](erasure/removed-set-element.md)

## Metadata

- [A superseded disk with a damaged identity file became the member again](metadata/superseded-disk-with-damaged-identity.md)
- [A node with another sharding was admitted before it was refused](metadata/admitted-with-other-sharding.md)
- [No node starts once every running node has lost its metadata file](metadata/all-nodes-without-metadata.md)
- [A broken link between two racks failed schema changes](metadata/broken-rack-link-fails-schema-changes.md)
- [A cancelled removal had already ended the waits for the node](metadata/cancelled-removal-ends-waits.md)
- [A cancelled replacement left the feature level raised](metadata/cancelled-replacement-raises-feature-level.md)
- [A copied data directory formed a second quorum](metadata/copy-second-quorum.md)
- [A cut-off node made gocql drop the healthy nodes](metadata/cut-off-node-reports-peers-down.md)
- [Emptied seeds founded a second cluster](metadata/emptied-seeds-found-a-second-cluster.md)
- [A removal that failed after its check forked the metadata log](metadata/failed-removal-forks-log.md)
- [A rolled-back founder without its `metadata` file forked the log](metadata/founder-without-metadata.md)
- [Four nodes kept four voters](metadata/four-voters.md)
- [An interrupted removal ended the wait of a moved node](metadata/interrupted-removal-ends-fence.md)
- [A lost metadata quorum was permanent](metadata/lost-metadata-quorum.md)
- [A rolled-back voter forked the metadata log](metadata/metadata-fork.md)
- [A moved node does not vote for a candidate of 0.2.0](metadata/moved-node-ignores-earlier-release.md)
- [Moved nodes recommended a removal that none of them accepted](metadata/moved-survivors-refuse-removal.md)
- [Cloned nodes and their originals kept serving after the partition](metadata/originals-keep-serving-beside-their-copies.md)
- [Removed nodes delayed the end of a partition](metadata/probes-of-removed-nodes.md)
- [A reboot beside two suspended voters lost the metadata quorum](metadata/reboot-beside-two-suspended-voters.md)
- [A quorum recovery gave contradictory advice about a member with an earlier release](metadata/recovery-advice-for-an-old-member.md)
- [A refused removal ended the wait for the node](metadata/refused-removal-ends-wait.md)
- [Waiting voters could not commit the removal that their status recommended](metadata/removal-after-interrupted-promotion.md)
- [Removing one of two down voters forked the metadata log](metadata/removal-of-one-of-two-voters.md)
- [A sole seed founded a second cluster](metadata/seed-founds-second-cluster.md)
- [The status of a waiting voter recommended a removal that was refused](metadata/status-recommends-a-refused-removal.md)
- [A successor that was never admitted ended the wait of restarted voters](metadata/stopped-successor-ends-wait.md)
- [An empty successor formed a second quorum](metadata/successor-second-quorum.md)
- [A new node took the identity of a member by its address](metadata/takeover-by-address.md)
- [An uncommitted removal cannot be repeated beside a moved node](metadata/uncommitted-removal-beside-moved-node.md)
- [Uneven racks turned suspension off](metadata/uneven-racks-suspend-none.md)
- [One unresolvable seed stopped a new node](metadata/unresolvable-seed.md)
- [A cancelled replacement got a vote](metadata/vote-after-cancellation.md)

## Migration

- [A resumed compare trusted a run with weaker flags](migration/checkpoint-of-weaker-run.md)
- [`migrate compare` saves little progress if partition keys are unsorted](migration/compare-checkpoint-with-unsorted-keys.md)
- [Compare missed the TTL of a list element](migration/compare-of-list-elements.md)
- [`migrate compare` reported correctly copied rows as different](migration/compare-of-unsorted-collections.md)
- [A copy raised its target's timestamp floor and could not finish](migration/copy-raises-floor.md)
- [A copy to Cassandra duplicated lists after a timeout](migration/delayed-list-assignment.md)
- [An import accepted another node's snapshot](migration/exchanged-snapshots.md)
- [`migrate` crashed when it printed a key with a user type](migration/key-with-user-type-crashes.md)
- [migrate compare succeeded without comparing](migration/finished-migration-checkpoint.md)
- [An import deleted a value whose TTL a dual write had extended](migration/import-deletes-refreshed-value.md)
- [An import kept one in 16 list elements of a conditional write](migration/import-of-conditional-lists.md)
- [An import could not reach a cluster with TLS on only some ports](migration/import-with-tls-on-some-ports.md)
- [A large list passed the check of `copy`, and then stopped it midway](migration/large-list-stops-copy.md)
- [Copy stored masks as values](migration/masked-columns.md)
- [A second migrate copy duplicated list elements](migration/migration-duplicates-lists.md)
- [migrate copy made permanent rows expire](migration/migration-expires-rows.md)
- [A migration retried a page that was too large](migration/migration-of-an-oversized-page.md)
- [`migrate` failed for wide tables, and advised discarding timestamps](migration/migration-of-wide-tables.md)
- [migrate copy resumed into a truncated table](migration/migration-resumes-after-truncate.md)
- [migrate exchanged fields, or omitted a column](migration/migration-schema-mismatch.md)
- [Copy and compare skipped rows with a null clustering value](migration/null-clustering-values.md)
- [Migrated rows could not be found if the key type had a further field](migration/partition-key-type-with-further-field.md)
- [A killed import left its SSTable reader running](migration/reader-outlives-import.md)
- [`copy --skip-unwritable` omitted a whole row because of one list](migration/skipped-list-omits-its-row.md)
- [One row that widecore refuses stopped an import midway](migration/unwritable-rows.md)

## Operations

- [An alert fired for successful requests, and none for refused writes](operations/alerts-miss-failures.md)
- [A blank configuration file resets the reloadable settings](operations/blank-configuration-file.md)
- [An early SIGHUP killed a node](operations/early-hangup-signal.md)
- [A power loss emptied the files of a local cluster](operations/launcher-files-not-durable.md)
- [A write that waited for a slow peer was counted under `other`](operations/lease-wait-not-attributed.md)
- [The Dockerfile could not install the package](operations/package-fails-in-container.md)
- [check-ready passed while the node refused all writes](operations/ready-without-log.md)
- [scrub reported no corruption after it had found some](operations/scrub-count.md)
- [`system.size_estimates` counted partitions many times](operations/size-estimates.md)
- [The status of a stalled transition omitted the broken link](operations/status-omits-broken-link.md)
- [check-safe-to-stop missed three faults of the remaining nodes](operations/stop-approved-beside-silent-faults.md)
- [check-safe-to-stop approved stops that caused outages](operations/unsafe-stop-approved.md)
- [The documented upgrade loop never ended with one or two local replicas](operations/upgrade-loop-with-new-flag.md)

## Overload

- [A failing commit log got unrelated cache misses refused](overload/sync-waits-take-miss-slots.md)
- [Scans that had timed out made lookups fail](overload/expired-scans-take-miss-slots.md)
- [Scans under a partition tombstone stopped all writes of a core](overload/partition-tombstone-blocks-writes.md)
- [A frozen core blocked the requests of other cores](overload/frozen-core-blocks-other-cores.md)
- [A frozen core still blocked metadata after a join, and calls that it had begun](overload/frozen-core-during-a-call-or-join.md)
- [A new connection hung beside a frozen core 0](overload/handshake-awaits-first-core.md)
- [Fragmentation took a node beyond its memory limit](overload/fragmentation-exceeds-memory-limit.md)
- [A short burst left all cache misses late during a disk overload](overload/burst-inflates-read-depth.md)
- [Shedding of cache misses never ended for bounded clients](overload/miss-shedding-never-ends.md)
- [The read depth stayed low on a slower disk](overload/read-depth-stays-low.md)
- [The peer of a closed connection could stay blocked in a write for 107 s](overload/close-with-full-window.md)
- [Closed loops were shed beside an open loop](overload/closed-loop-shed-beside-open-loop.md)
- [The client limited a closed loop whose requests were hedged](overload/closed-loop-limited-by-abandoned-requests.md)
- [After late results, the client rejected most lookups of a sequential caller for ever](overload/limit-never-ends-for-bursts.md)
- [The client rejected a pool of scanners that started one after another](overload/limit-rejects-starting-pool.md)
- [A closed loop on a congested link timed out, because its lookups were reordered](overload/growing-closed-loop-is-reordered.md)
- [A round trip that rose above 200 ms left each connection one lookup in flight](overload/longer-path-closes-the-window.md)
- [Concurrent IN queries exhausted the memory](overload/concurrent-in-reads.md)
- [Many large unpaged results exceeded the memory limit](overload/concurrent-unpaged-results.md)
- [Key products and unexpectedly large partitions exhausted the memory](overload/underestimated-requests.md)
- [One counter statement took gigabytes](overload/counter-rounds-exhaust-memory.md)
- [`GROUP BY` beside appends retained the whole partition](overload/grouped-reads-retain-the-partition.md)
- [Idle connections took the descriptors of storage](overload/idle-connections-take-descriptors.md)
- [A client that stalled inside a frame header or TLS record stayed connected](overload/stall-inside-header-or-record.md)
- [Lent request memory exceeded the limit during disk stalls](overload/lent-memory-exceeds-limit.md)
- [Replicas queued large results without a limit](overload/responses-for-a-paused-coordinator.md)
- [Coalesced increments exceeded the limit of a round](overload/coalesced-increments-exceed-the-round-limit.md)
- [Deletions of the first rows of groups starved `GROUP BY`](overload/deleted-heads-starve-grouped-reads.md)
- [Requests at `ALL` beside a paused replica blocked those at `QUORUM`](overload/blocked-requests-hold-result-memory.md)
- [Nodes of many cores made all reads late after a load](overload/many-cores-after-a-load.md)
- [Reads stayed on cold replicas for seconds after an overload](overload/overload-prolongs-read-ramp.md)
- [Peers ignored their cached copies while a restarted node loaded its cache](overload/peers-bypass-their-copies-after-a-restart.md)
- [A node crashed after it closed a client's connection](overload/sample-of-closed-socket.md)
- [A bulk load stayed at its least limit for 0.4 s after the round trip had grown](overload/bulk-limit-rises-late.md)
- [Calls with a short timeout got those with a long one rejected](overload/mixed-timeouts-share-a-limit.md)
- [A silent node made the client reject every `IN` query for 30 s](overload/silent-node-keeps-limit-full.md)
- [With TLS, a throttled connection never answered its lookups again](overload/tls-throttle-never-ends.md)
- [A saturated network collapses throughput, and multiplies hedges](overload/saturated-network.md)
- [Sparse connections used a congested link for expired lookups](overload/sparse-connections-serve-expired-lookups.md)
- [The client's write limit started seconds late for a node without results](overload/write-limit-starts-late.md)
- [The client's limit loses its share to clients without a limit](overload/client-limit-loses-its-share.md)
- [Shedding never ends for a saturating closed loop](overload/shedding-never-ends.md)
- [A bulk load is shed if there are no lookups](overload/bulk-load-without-lookups-is-shed.md)
- [Slow readers delayed small writes of other clients](overload/slow-readers-block-writes.md)
- [A few slow statements stopped all requests of a core](overload/slow-statements-block-lookups.md)
- [The C++ client moved reads when all disks became slow](overload/uniform-slowness-moves-reads.md)
- [The client took a core without latency samples for the fastest](overload/unmeasured-core-seems-fastest.md)

## Purging

- [`compact` skipped purgeable tombstones while a node was down](purging/compact-skips-tombstones.md)
- [Deleted rows of large partitions kept their space](purging/deleted-rows-keep-their-space.md)
- [One down node stops purging everywhere (open)](purging/down-node-stops-purging.md)
- [An estimated floor trusted a grace period that 0.2.0 had raised](purging/estimated-floor-trusts-grace-period.md)
- [A few expired values or dropped columns stayed in SSTables for ever](purging/few-expired-values-stay.md)
- [The floor rose after `max_write_age_seconds` was raised](purging/floor-of-earlier-write-age.md)
- [Copies of a new keyspace's rows were refused](purging/new-keyspace-purge-epoch.md)
- [A joining node refused old timestamps](purging/new-node-refuses-old-timestamps.md)
- [Expired cells made tables with timestamps in other units refuse correct writes](purging/floor-refuses-other-units.md)
- [An older write became visible after a newer cell had expired and been purged](purging/older-write-beats-purged-expired-cell.md)
- [An upgrade of all nodes of 0.1.0 at once delays purging](purging/simultaneous-upgrade-delays-purging.md)
- [Reads of a large partition timed out for ever after a purge round](purging/skipped-tombstones-above-the-floor.md)
- [An upgrade during a topology change delays purging (open)](purging/upgrade-during-join-delays-purging.md)
- [A write that arrives after a purge revives a deleted row](purging/write-after-purge.md)

## Recovery

- [The time of a rebuild was quadratic in tables times cores](recovery/rebuild-time-is-quadratic.md)
- [A witness that had been down verified a rolled-back disk](recovery/absent-witness-verifies-disk.md)
- [A blocked save stopped a witness's observations](recovery/blocked-save-stops-observations.md)
- [A disk copy from before the detection of a rollback passed as intact](recovery/copy-from-before-a-detected-rollback.md)
- [A crash during a move made the node's only disk count as superseded](recovery/crash-during-claim-supersedes-disk.md)
- [Recovery discarded the last copies of LOCAL_QUORUM writes](recovery/discard-ignores-local-quorum.md)
- [Recovery discarded the last copies of writes at ONE](recovery/discard-loses-writes-at-one.md)
- [A witness with a damaged or old disk verified a rolled-back one](recovery/damaged-witness-verifies-disk.md)
- [A witness with an empty disk verified a rolled-back one](recovery/empty-witness-verifies-disk.md)
- [After a power loss, a replica can log a few writes twice (open)](recovery/restart-stores-a-write-twice.md)
- [A node exits once after a restore of a disk that an empty one had replaced](recovery/exit-of-a-copy-from-before-an-empty-disk.md)
- [A node exited after a restore of a disk from before a move](recovery/exit-of-a-copy-from-before-a-move.md)
- [A wait reason gave two replicas the same name](recovery/wait-reason-with-a-shared-address.md)
- [A run on a full disk made the next start count as a rollback](recovery/false-loss-after-full-disk-boot.md)
- [Intact nodes declared a total loss after 32 restarts](recovery/false-loss-after-many-restarts.md)
- [A rebuilt node declared all of its ranges damaged again](recovery/false-loss-after-rebuild.md)
- [Two faults of a witness's disk keep a restarted peer from serving](recovery/faulty-witness-disk-blocks-restart.md)
- [A hidden position file of 0.4.0 vouched for an old disk](recovery/hidden-position-file-of-earlier-release.md)
- [A position file in another mount namespace vouched for an old disk](recovery/hidden-position-file.md)
- [Witnesses without the evidence verified a rolled-back disk](recovery/incomplete-witness-verifies-disk.md)
- [The simulation gave a new member the disk of a removed one](recovery/injected-disk-of-removed-member.md)
- [Two lost disks were rebuilt silently from a stale replica](recovery/lost-quorum-is-rebuilt-silently.md)
- [An old disk from after `confirm-disks` waits for the operator, and rebooted peers serve no reads (open)](recovery/old-disk-after-confirm-disks-waits.md)
- [The rebuild of an old disk discarded writes from after its return](recovery/old-disk-discards-later-writes.md)
- [An old disk that returned during a topology change revived deleted rows](recovery/old-disk-regains-a-range.md)
- [An old disk that started with a slow clock discarded later writes](recovery/old-disk-with-slow-clock-discards-later-writes.md)
- [The old machine serves stale reads after a confirmed move](recovery/old-machine-after-a-confirmed-move.md)
- [A planned reboot waited for a dead neighbor](recovery/planned-reboot-is-not-suspended.md)
- [A restarted node waited for an unreachable source of dropped writes](recovery/pull-awaits-down-source.md)
- [A full node that had missed a write served no reads after a reboot](recovery/full-disk-refuses-awaited-replay.md)
- [The only node of a datacenter was not suspended](recovery/only-node-of-a-datacenter-is-not-suspended.md)
- [Three of five nodes did not serve after a slow stop of the cluster](recovery/drained-voters-lose-their-votes.md)
- [The node that stopped first stayed suspended](recovery/first-stopped-node-stays-suspended.md)
- [A decommission held core 0 of each gaining node for seconds](recovery/quadratic-loss-list.md)
- [A rebuild ignored a replica whose removal was then cancelled](recovery/rebuild-during-cancelled-removal.md)
- [A rebuild is reported as complete before that is saved](recovery/rebuild-reported-before-saved.md)
- [A rebuilt node relayed no writes until its next start](recovery/rebuilt-node-relays-nothing.md)
- [A replica with a corrupt block and a damaged one waited for each other](recovery/redundant-loss-waits-for-damaged-replica.md)
- [A replaced machine took its identity back](recovery/replaced-machine-takes-identity-back.md)
- [Beside a dead node, a crash just after a partition blocks the restart](recovery/restart-after-partition-waits.md)
- [Two restarted replicas wait for a full one (open)](recovery/restart-beside-full-replica-that-cannot-replay.md)
- [A node that had lost a copied partition served before its repair](recovery/rollback-after-a-partition-copy.md)
- [An old disk lost the rows of a pull, and its witnesses trusted it](recovery/rollback-after-a-pull.md)
- [An old disk hid the large partitions that its node had restored](recovery/rollback-of-the-source-of-a-partition.md)
- [A second restart during a removal waits for the other datacenter (open)](recovery/second-restart-during-removal.md)
- [A node that had missed a decommission stayed unready for minutes](recovery/sequential-discards.md)
- [An old disk discards later writes beside a 0.2.0 peer that started with a slow clock](recovery/slow-old-peer-discards-later-writes.md)
- [A recovery after a suspension is slow, and reported an outdated wait reason](recovery/slow-recovery-after-a-suspension.md)
- [One core's stalled log stops the observations of a restarted peer](recovery/stalled-log-stops-observations.md)
- [A witness with a stalled disk passes a rollback of the last second](recovery/stalled-witness-passes-rollback.md)
- [With two replicas, a waiver did not end the wait after a reboot](recovery/two-replicas-need-a-live-witness.md)
- [A witness that was up but could not replay kept a restarted node from serving](recovery/unreachable-witness-blocks-restart.md)
- [A kill during a schema change counted as a reboot](recovery/unsaved-metadata-invalidates-position-file.md)
- [During an upgrade, the rebuild of an old disk discarded later writes](recovery/upgraded-old-disk-backdates-writes.md)
- [The waiver of a joined node came too late or too early](recovery/waiver-of-a-joined-node.md)
- [A witness that cannot read its log keeps a restarted peer from serving](recovery/witness-cannot-read-log.md)
- [A returning witness did not inherit the observation of a dead node](recovery/witness-inherits-no-observation.md)
- [A witness with one frozen core keeps a restarted peer from serving](recovery/witness-with-frozen-core.md)

## Repair

- [Repairs found differences between identical replicas](repair/false-header-difference.md)
- [A late repair stored rows on a former replica](repair/late-repair-on-former-replica.md)
- [A pull read around a corrupt block, and deleted rows returned](repair/pull-reads-around-corruption.md)
- [Read repair copied rows of an incomplete version](repair/read-repair-of-incomplete-version.md)
- [Read repair split the batch that had shrunk a partition](repair/read-repair-of-shrunk-partition.md)
- [`repair` failed for ranges that were being copied](repair/repair-fails-during-copy.md)
- [A stalled topology change stopped all repairs](repair/repair-refused-during-transition.md)
- [A repair of selected tables skipped a part of a span after a join](repair/repair-skips-split-span.md)
- [A repair split a batch on a core with little memory](repair/repair-with-little-memory.md)
- [Snapshots and repairs repeated static cells for each row](repair/repeated-static-cells.md)
- [Read repair has no limit when a quorum needs the stale replica (open)](repair/unbounded-read-repair.md)
- [Divergence of which catch-up did not know was trusted](repair/untracked-divergence.md)

## Replication

- [One stopped node exhausted the file descriptors of the others](replication/backlog-exhausts-descriptors.md)
- [Reads failed after a link had healed](replication/backoff-after-healed-link.md)
- [A node kept forwarding to a replica that reached no other](replication/forwarding-to-isolated-replica.md)
- [Full disks failed QUORUM reads](replication/full-disks-fail-quorum-reads.md)
- [QUORUM reads failed after the disks had filled one by one](replication/quorum-read-on-full-disks.md)
- [A replica served reads in the middle of a rate-limited replay](replication/slow-replay-ends-forwarding.md)
- [A refused write spread from its coordinator's log](replication/stale-write-spreads.md)
- [Newer writes starved an older one at a full log queue](replication/starved-resends.md)
- [A write that only some replicas could log](replication/unequal-size-limits.md)
- [An upgrade from 0.3.0 failed forwarded writes](replication/upgrade-fails-forwarded-writes.md)
- [A resent write reported a dropped backlog as delivered](replication/watermark-past-dropped-backlog.md)
- [A fence beside a frozen replica made QUORUM writes time out](replication/write-times-out-after-fence.md)

## Schema

- [A series of `ALTER TABLE` statements timed out the writes of a distant node](schema/continuous-alters-starve-writes.md)
- [A cut-off node failed requests for a new table as Invalid](schema/cut-off-node-answers-invalid.md)
- [A cut-off node refused the values of a newer schema as Invalid](schema/cut-off-node-refuses-values.md)
- [A delayed `TRUNCATE` without a timestamp discarded later writes](schema/delayed-statement-without-timestamp.md)
- [Upgraded nodes executed schema changes that are unsafe beside 0.1.0](schema/drop-beside-first-release.md)
- [The C++ client reported a dropped column as `invalid_argument`](schema/dropped-column-error-code.md)
- [A keyspace creator's fast clock blocks other clients' DROP and TRUNCATE](schema/fast-keyspace-creator-blocks-drops.md)
- [A state from an earlier release erased the creation timestamps](schema/fetched-state-drops-creations.md)
- [A table stayed held during the removal of its dead replica](schema/held-table-during-removal.md)
- [A timed-out DROP or TRUNCATE ran after its repetition](schema/late-schema-statement.md)
- [A new field returned a lost one after the quorum recovery of a 0.2.0 cluster](schema/lost-field-of-earlier-release.md)
- [A new field of an inner type got the index of a lost one](schema/lost-field-of-inner-type.md)
- [A delayed TRUNCATE or DROP followed its repetition through an earlier release](schema/repetition-through-earlier-release.md)
- [One CREATE TABLE kept nodes from rejoining](schema/schema-too-large-to-send.md)
- [A node that missed an ALTER used the old definition at QUORUM](schema/stale-table-definition.md)
- [A TRUNCATE ignored a replica whose removal was then cancelled](schema/truncate-during-cancelled-removal.md)
- [TRUNCATE kept earlier writes and lost later ones](schema/truncate-without-single-point.md)
- [A truncated log segment stopped every start](schema/truncated-log-segment.md)
- [The type history started beside a node of 0.1.0 that had just joined](schema/type-history-beside-an-old-joiner.md)
- [DROP KEYSPACE succeeded while a quorum still served it](schema/unconfirmed-keyspace-drop.md)
- [The schema.cql of a table from 0.1.0 did not load](schema/unknown-compression-class.md)
- [A schema change succeeded before it was saved](schema/unsaved-schema-change.md)
- [Vector types were refused just after a crash](schema/vector-beside-a-crashed-node.md)
- [Writes at ONE were discarded after a missed DROP and CREATE](schema/write-to-recreated-name.md)

## Security

- [One more byte retained the buffer of a large handshake frame](security/buffers-of-handshake-frames.md)
- [A cut-off node denied what it had missed](security/cut-off-node-denies.md)
- [A delayed role statement undoes a revocation](security/delayed-role-statement.md)
- [A dropped superuser created itself again](security/dropped-role-changes-schema.md)
- [A dropped role prepared statements and received events](security/dropped-role-prepares.md)
- [Reloads could not replace an expired authority](security/expired-authority.md)
- [An empty flag discarded the next one](security/flag-without-a-value.md)
- [Clients without a login exhausted memory with large handshake frames](security/large-handshake-frames.md)
- [Any 401 response got the superuser's password](security/password-after-any-401.md)
- [Password changes blocked logins](security/password-changes-block-logins.md)
- [A TLS key that every user could read was accepted](security/public-tls-key.md)
- [The connections of a recreated role refused every request](security/recreated-role-connections.md)
- [A refused TLS handshake was not logged](security/refused-handshake-is-not-logged.md)
- [A dropped role read and deleted through a paused or cut-off node](security/revocation-misses-a-node.md)
- [A new cluster secret needed an outage](security/secret-change-needs-outage.md)
- [A session outlived its password](security/session-outlives-password.md)
- [A TLS reconnection storm stopped all logins](security/tls-reconnection-storm.md)
- [Idle connections failed writes and silenced the probes](security/unauthenticated-connections.md)
- [Clients without credentials exceeded the memory budget](security/unread-handshake-output.md)
- [A reload installed a certificate that no client could use](security/unusable-certificate-key.md)

## Storage

- [The row cache parsed compressed bytes as a header](storage/compressed-cache-header.md)
- [The files of failed manifest writes could keep the disk full](storage/failed-commits-fill-disk.md)
- [A failed commit log write ended the process](storage/failed-log-write.md)
- [A flush of many tables made writes time out](storage/flush-of-many-tables.md)
- [A full directory of 0.1.0 did not start](storage/full-directory-without-reserves.md)
- [A full disk kept its expired values, and so did its peers](storage/full-disk-keeps-expired-values.md)
- [A full disk stopped a node whose files shared blocks with a copy](storage/full-disk-with-shared-blocks.md)
- [The merge of a large partition stopped all writes of its core (narrowed)](storage/large-partition-stalls-flushes.md)
- [A node with a full disk did not start after a power loss](storage/lost-reserve-file.md)
- [A core without its SSTables served as intact](storage/missing-sstable-directory.md)
- [Reads behind a range deletion stalled the core and its writes](storage/reads-behind-range-deletions.md)
- [One damaged stretch of the log was a new loss at each restart](storage/recurring-log-damage.md)
- [Appends grow a row until it cannot be read (open)](storage/row-grown-by-appends.md)
- [A flush stayed slow while writes waited for it](storage/stale-flush-urgency.md)
- [A node that was kept full lost the reserves of its state files](storage/state-file-loses-its-reserve.md)
- [Tier merges could still starve purging](storage/tier-merges-starve-purging.md)
- [An unreadable sector in a state file stopped the node or its peers](storage/unreadable-state-file.md)
- [Read views waited behind new reads](storage/views-wait-behind-new-reads.md)

## Topology

- [A new replication class changed the meaning of LOCAL_QUORUM](topology/class-change-breaks-local-quorum.md)
- [A second change of a keyspace let one write abort every node](topology/class-change-during-transition.md)
- [An empty node waited for the member at its former address](topology/confirmation-credited-by-address.md)
- [A join with a higher factor waited for a suspended node](topology/copy-waits-for-suspended-node.md)
- [Dead and suspended replicas were not counted together](topology/dead-and-suspended-replicas.md)
- [A dead datacenter could not be removed if two keyspaces used it](topology/dead-datacenter-of-two-keyspaces.md)
- [A decommission left fewer nodes than the factor](topology/decommission-below-factor.md)
- [The decommission of a drained node never ended](topology/drained-node-decommission.md)
- [The fences of two gaining nodes failed a forwarded read](topology/fences-fail-a-forwarded-read.md)
- [A former replica kept deleted rows](topology/former-replica-keeps-rows.md)
- [The handover counted a resumed node that had copied nothing](topology/handover-counts-resumed-node.md)
- [The handover took a dropped backlog for a delivered one](topology/handover-ignores-repair-marks.md)
- [A suspended or removed node kept its clients](topology/inactive-node-keeps-clients.md)
- [A join copied nothing for minutes](topology/join-flushes-per-span.md)
- [A node without a link to the leader was not admitted](topology/join-without-leader-link.md)
- [A keyspace without replicas could not get new ones](topology/keyspace-without-replicas.md)
- [A dropped keyspace's missed ranges were applied to a new one](topology/missed-ranges-of-dropped-keyspace.md)
- [A node that died during a join was not suspended](topology/no-suspension-during-join.md)
- [A topology change reported a wait that had ended](topology/outdated-transition-wait-reason.md)
- [A cut-off datacenter stopped serving when its link returned](topology/partitioned-datacenter-is-suspended.md)
- [A rack fault during a join failed QUORUM writes](topology/rack-fault-during-join.md)
- [Replicas and the query disagreed on which rows are live](topology/residual-rows.md)
- [Topology changes took minutes on a slow network](topology/round-trips-for-each-span.md)
- [A topology change turned a lost range into missing rows](topology/topology-change-hides-loss.md)
- [A write that spanned the admission of a node timed out](topology/write-times-out-during-join.md)
- [Planned restarts waited for ever with few replicas](topology/restart-waits-for-ever.md)
- [`SIGURG` stopped all joining nodes at once](topology/restart-of-joining-nodes.md)
