# Journal

Each entry records a decision, a measurement or a bug as it was at the time, with the options that lost and the guesses that were wrong.
Later work may have replaced it. The [documentation](../README.md#documentation) describes the present.

## Design decisions

- [Address changes](design/address-changes.md)
- [New requests are read last](design/admission-order.md)
- [Shedding that verifies its cause](design/verified-shedding.md)
- [Throttling the lookups of a congested connection](design/lookup-throttle.md)
- [Keeping lookups on time while a core sheds](design/low-latency-shedding.md)
- [The client's limit on requests in flight](design/client-limit.md)
- [Aliases](design/aliases.md)
- [Atomic repair of large partitions](design/atomic-partition-copies.md)
- [Atomic partitions in snapshots and restores](design/atomic-restore.md)
- [Waits that hold a shared resource](design/bounded-waits.md)
- [Read repair that is atomic and bounded](design/bounded-read-repair.md)
- [The cost of a cache miss and of a replica write](design/cache-miss.md)
- [More partitions in the same row cache](design/cache-density.md)
- [A dense form for cached partitions](design/dense-partitions.md)
- [Caching only the rows that reads use](design/row-subsets.md)
- [Giving resident memory to the row cache](design/resident-memory.md)
- [Purging cached partitions in place](design/purging-cached-partitions.md)
- [Row cache: what to keep](design/cache-policy.md)
- [Catch-up: log cursors against hint files](design/catch-up.md)
- [Counters](design/counters.md)
- [Classic reads and internode connections](design/classic-reads.md)
- [Client connections and admission](design/client-connections.md)
- [Clock steps and paused nodes](design/clock-steps.md)
- [Cluster backups](design/cluster-backup.md)
- [The cluster id and the machine fingerprint](design/cluster-identity.md)
- [Cost per node in a large cluster](design/cluster-size.md)
- [Commit log](design/commit-log.md)
- [Compaction by read role](design/compaction-by-read-role.md)
- [Compaction: one run on disk, the rest in memory](design/compaction.md)
- [A recursive-descent parser, and schema changes validated in the log](design/cql-parser.md)
- [Traffic between datacenters](design/datacenter-links.md)
- [Lookups in datagrams](design/datagram-lookups.md)
- [Noticing a rolled-back disk](design/disk-recovery.md)
- [An overloaded disk, and short stalls](design/disk-overload.md)
- [The first seconds after a failure](design/failover.md)
- [A rolling restart on busy disks](design/rolling-restart.md)
- [Bulk writes that yield to lookups](design/bulk-class.md)
- [One disk scheduler and one backlog curve](design/disk-scheduler.md)
- [Freed disk blocks stall lookups](design/discards.md)
- [Snapshots of dropped and truncated tables](design/dropped-tables.md)
- [Decimals in keys](design/exact-keys.md)
- [Failure detection](design/failure-detection.md)
- [A frozen node pinned kernel memory](design/frozen-node.md)
- [Hot keys](design/hot-keys.md)
- [Idempotent replay](design/idempotent-replay.md)
- [Clustering keys as comparable bytes](design/key-encoding.md)
- [Idempotent assignment of a list](design/list-paths.md)
- [Logged batches](design/logged-batches.md)
- [Making memory_per_core a limit](design/memory-limit.md)
- [The allocations that clients and peers control](design/controlled-allocations.md)
- [Pacing merges by the flush rate](design/merge-pacing.md)
- [The fence against outdated metadata, and truthful errors](design/metadata-fence.md)
- [The metadata log](design/metadata-log.md)
- [Migration from SSTables](design/migration-from-sstables.md)
- [Migration over CQL](design/migration.md)
- [Missing evidence counts as a loss](design/missing-evidence.md)
- [One flat partition format](design/partition-format.md)
- [The position file](design/position-file.md)
- [Purging tombstones without resurrection](design/purge-horizon.md)
- [A purge time that only elapsed time raises](design/purge-time.md)
- [Query execution](design/query-execution.md)
- [Batching cached reads](design/read-batching.md)
- [Multi-partition reads](design/multi-partition-reads.md)
- [One state of a partition for a whole page](design/read-views.md)
- [Repair must not split a batch](design/repair-isolation.md)
- [Repair protocol](design/repair.md)
- [Delayed and repeated requests](design/repeated-requests.md)
- [Which replica reads: relative scores](design/replica-score.md)
- [Completeness of a restore, and incremental snapshots](design/restore.md)
- [Runtime: scheduler, polling and memory](design/runtime.md)
- [A scan on a node with many cores](design/scan-steps.md)
- [Stalls during schema changes](design/schema-change-stalls.md)
- [Authentication and TLS](design/security.md)
- [Cost that followed the stored size](design/size-limits.md)
- [The slow-request log](design/slow-request-log.md)
- [Batching socket I/O](design/socket-batching.md)
- [Batching that follows the network's delay](design/network-batching.md)
- [SSTable compression](design/sstable-compression.md)
- [SSTable layout: block size, compression, files and the manifest](design/sstable-layout.md)
- [Statement ids and schema changes](design/statement-ids.md)
- [The storage engine's CPU time in the main job](design/storage-cpu.md)
- [Layout of the memtables and the row cache](design/storage-memory-layout.md)
- [Streaming](design/streaming.md)
- [Strict verification of a restarted disk](design/strict-disk-verification.md)
- [Restarted voters, moves and suspensions](design/strict-voter-recovery.md)
- [Metrics by table](design/table-metrics.md)
- [The timestamp floor](design/timestamp-floor.md)
- [TLS 1.3 records without SSL_read and SSL_write](design/tls-records.md)
- [Token allocation](design/token-allocation.md)
- [Keeping a replica group's tokens in its range](design/grouped-tokens.md)
- [Moving ranges between nodes](design/topology-changes.md)
- [Tracked reads](design/tracked-reads.md)
- [Stock routing: which keys every replica caches](design/local-copies.md)
- [What stock routing costs](design/stock-routing-cost.md)
- [Restarts and removals without an operator](design/unattended-operation.md)
- [Renamed fields and legacy keys](design/user-type-keys.md)
- [Batching writes, and other costs above the storage engine](design/write-batching.md)
- [An explicit outcome of failed writes](design/write-outcome.md)
- [The identity of a backup](design/backup-identity.md)
- [Counter lineages](design/counter-lineages.md)
- [Counter timestamps](design/counter-timestamps.md)
- [The command that founds a cluster](design/founding-command.md)
- [Position files that expire](design/position-file-expiry.md)
- [Claims of restored tables](design/restore-claims.md)
- [Unconfirmed copies](design/unconfirmed-copies.md)
- [Whole logged batches in backups and snapshots](design/whole-batches-in-backups.md)
- [Saving the partitions of logged batches, not their mutations](design/batch-partitions-in-backups.md)

## Measurements and test campaigns

- [Baseline](measurements/baseline.md)
- [The differential test on fresh seeds](measurements/differential-test.md)
- [Restarts, slow disks and large partitions](measurements/failure-scenarios.md)
- [Fault tests on real processes](measurements/fault-tests.md)
- [Fuzzing the readers, and testing the installation](measurements/fuzzing-and-installation.md)
- [Independent check of the guarantees](measurements/independent-check.md)
- [Independent check of the safety mechanisms of 0.4.0](measurements/independent-check-of-0.4.0.md)
- [Independent check of the promises of 0.4.0](measurements/final-check-of-0.4.0.md)
- [The start of a core with much data](measurements/large-core.md)
- [Tasks that hold a core for over 1 ms](measurements/long-tasks.md)
- [widecore, ScyllaDB and Cassandra side by side](measurements/peers.md)
- [Rates of 0.1.0](measurements/rates-of-0.1.0.md)
- [Rates of `2cb554c`](measurements/rates-of-2cb554c.md)
- [Rates of 0.2.0 and 0.3.0](measurements/rates-of-0.2.0.md)
- [Rates of 0.4.0, and why a rate decays](measurements/rates-of-0.4.0.md)
- [Second series of 0.4.0: failure scenarios, higher rates and Valkey](measurements/second-series-of-0.4.0.md)
- [Third series of 0.4.0: the final rates, an outage and earlier versions](measurements/third-series-of-0.4.0.md)
- [Review of the tests that changed after `eded327`](measurements/review-of-changed-tests.md)
- [Production events on 40 nodes](measurements/production-events.md)
- [Two runs of all scenarios](measurements/scenario-runs.md)
- [Three questions on separate machines](measurements/separate-machines.md)
- [Rates of 0.5.0](measurements/rates-of-0.5.0.md)
- [What the fixes of memory, waits and full disks cost](measurements/cost-of-the-limits.md)
- [Where the time goes](measurements/where-the-time-goes.md), and [in 0.5.0](measurements/where-the-time-goes-in-0.5.0.md)
- [Batching and shedding on a packet-limited network](measurements/packet-limited-network.md)
- [Whole-cluster simulation](measurements/simulation.md)
- [The full outage on 0.4.0](measurements/full-outage-of-0.4.0.md)
- [Soak](measurements/soak.md)
- [The load of the survivors after a failure](measurements/failover-load.md)
- [What the fixes of 0.5.0 cost the main job](measurements/cost-of-the-fixes-of-0.5.0.md)

## Bugs

The bugs have [their own index](bugs/README.md), by subsystem.
