# A node that was kept full lost the reserves of its state files

**Found by** a tester, on real processes.

**Symptom.** Another process took every freed block. The fifth or eighth `CREATE TABLE` failed beside a down node, and a node of 32 cores exited at its twelfth start.

**Cause.** An exchange truncated the reserve to the size of the record, and made the old file the next reserve. Neither could then grow past a block boundary.

**Fix.** An exchange pads the record to the size of the reserve, and frees nothing. A second reserve takes the place of the small file that the first exchange leaves. While it is missing its space, the ordinary replacement is not tried, because that would free the padded file.

Allocating the blocks again after the truncation was not built, because it races with the other process.

**Cost.** A save opens two more files. Each state file has at least 128 KiB of reserves instead of 32. A file can still grow only to the size of its reserve.

**Tests.** `ReservedFileTest.GrowsWhileAnotherWriterTakesEveryFreedBlock`, `test_node_that_is_kept_full_saves_schema_changes`.
