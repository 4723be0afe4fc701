# A restore into a rebuilt cluster hid new increments

**Found by** an independent model that tested counters and batches.

**Symptom.** A cluster was rebuilt with its old `host_id` settings. The application resumed after the first restore, and the others removed 300 of 300 increments from a static total.

**Cause.** A group id was a hash of the host id and the table id, which both repeated. The new node continued a restored group, and a later snapshot's base hid its generation.

**Fix.** A group belongs to a random [lineage](../../design/counter-lineages.md). That also makes it unnecessary to hash the cluster id.

**Tests.** `test_restore_into_a_rebuilt_cluster_hides_no_increment`.
