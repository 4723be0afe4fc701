# A backup lacked the writes of another datacenter

**Found by** an independent model that followed up the leads of other testers.

**Symptom.** A `QUORUM` backup beside a cut-off datacenter lacked 1,000 of its 1,000 `LOCAL_QUORUM` writes. A `LOCAL_QUORUM` backup that was resumed in another datacenter lacked 3,445 to 5,089 of 10,000.

**Cause.** A quorum of all replicas need not intersect that of one datacenter, and the plan did not record its datacenter.

**Fix.** `create` waits until catch-up has delivered the writes of every quorum of each datacenter to every quorum of the others. It fails if such a quorum is down. A `LOCAL_QUORUM` backup resumes only in its datacenter.

**Rejected.** `EACH_QUORUM` as the default fails beside one down replica of a datacenter that has two, and reads more across the link. It is available for a cluster whose replicas await a repair, which the wait cannot confirm.

**Cost.** Beside a cut-off datacenter, only `--consistency LOCAL_QUORUM` works, and only for keyspaces without logged batches. One datacenter needs no message.

**Test.** `test_backup_omits_no_datacenter_unless_asked_to`.
