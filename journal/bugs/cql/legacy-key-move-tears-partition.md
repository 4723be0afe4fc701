# The move of legacy keys tore large partitions, and lost the columns of huge rows

**Found by** an independent model that read the design, and reproduced by another.

**Symptom.** During an upgrade, up to 3,291 reads of a 20 MB partition showed half a batch. A row of 130 MiB lost its map for good.

**Cause.** The mover had a copy loop of its own. It wrote each page as separate mutations, and stored the placeholders that a read returns for a row above 127 MiB. It then deleted the source.

**Fix.** It reads through a view, and writes through `PartitionRestorer`, which installs a partition atomically. A placeholder fails the copy, so the table stays in its stage, and `status` names the token and the remedy.

**Cost.** One row above 127 MiB with a legacy key stops the move of its table until it is made smaller.

**Tests.** `LegacyKeyTest.MoveShowsNoPartOfAPartition`, `LegacyKeyTest.MoveKeepsARowThatItCannotCopy`.

**A regression of the first version.** `PartitionRestorer` skips a partition with a value above a replica's write limit. A concurrent change had moved that report from its result to an accessor, which the mover did not read. So the source was deleted without a copy:
an independent model kept 0 of 101 rows. The copy now fails there too. The test is `test_move_keeps_a_partition_with_a_value_above_the_write_limit`.
