# One node without access to S3 blocked every backup

**Found by** an independent model that tested backups.

**Symptom.** Three attempts failed although the other nodes had saved all segments.

**Cause.** Any `io_error` ended the command.

**Fix.** `SegmentScheduler` gives the job to another node. The error is final only after three nodes have had it.

**Cost.** An object that S3 refuses is requested three times.

**Test.** `test_other_nodes_replace_one_that_the_location_refuses`.
