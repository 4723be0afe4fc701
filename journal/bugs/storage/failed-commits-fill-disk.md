# The files of failed manifest writes could keep the disk full

**Found by** an independent model that read the storage engine's code; reproduced only on the simulated disk.

**Symptom.** While manifest writes failed, each repeated flush or compaction step kept another set of SSTables. Once they had filled the
disk, no flush succeeded again, although the manifest could be written.

**Cause.** A failed write may have reached the disk, so its files are kept until a commit succeeds. Each commit needed new files first.

**Fix.** After a failed commit, a flush or compaction step first commits the unchanged tables.

**Cost.** One manifest write after a failed one.

**Tests.** `RunWritingTest.FilesOfAFailedCommitDoNotKeepTheDiskFull`.
