# Appends grow a row until it cannot be read (open)

**Found by** the work on [size limits](../../design/size-limits.md).

**Symptom.** All appends are acknowledged, but a query of the column fails once the row exceeds the limit of a result. Compaction takes several times the row's size in memory, whatever `memory_per_core` is.

**Cause.** A write does not read its row, and the row is the unit of every merge, block and result.

**Partial fix.** A result row was limited to 64 MiB, half of a stored one. Rows up to the stored limit of 127 MiB are now returned (`test_row_near_the_stored_size_limit_is_readable`).
The SSTable writer makes two fewer copies of a large row. Neither removes the limit or bounds the memory.

**Why a check of writes cannot fix it.** Two nodes that cannot reach each other each accept appends at `ONE` of two thirds of the limit. Neither can tell this run from one in which the
other got nothing, where it must accept them. After healing, the row exceeds the limit. At `QUORUM`, each of the three pairs of replicas can likewise accept half of the limit.

**Why a higher limit cannot fix it.** A frame has at most 256 MiB, and a page ends only between rows, so some acknowledged collection always exceeds a response.
A limit of 255 MiB was tried and undone. On a single node with one core of 512 MiB, a list of 128 MiB was then returned, with a peak resident size of 1,318 MiB, and one of 256 MiB
failed as before, with 2,030 MiB. With replicas it would also need larger internode messages, which earlier releases refuse.

| Considered | Verdict |
|---|---|
| The coordinator reads the row before each append | Concurrent appends pass, and filling a row takes quadratic time |
| A replica refuses an append to a large row | It knows the size only after reading all runs, and must store the write anyway once another replica has |
| Compaction drops what exceeds the limit | It loses acknowledged writes |
| Store a row in parts | It would bound the memory, and is the real fix for that half. It changes the merge, the cache, the file format and every reader, and was not built. The protocol still cannot page within a value |

**Tests.** `test_row_grown_by_appends_is_readable` and `test_compaction_of_a_row_grown_by_appends` are expected failures.
