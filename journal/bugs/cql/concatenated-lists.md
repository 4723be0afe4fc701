# Two lists with one timestamp became a list that nobody wrote

**Found by** a model that compiled the known bugs from the project's records. The manual described it as intended.

**Symptom.** `xs = [1, 9, 1]` and `xs = [5, 5]` with one timestamp read as `[1, 9, 1, 5, 5]`.

**Cause.** Each assignment has [paths of its own](../../design/list-paths.md), and its tombstone covers only earlier timestamps.

**Fix.** An assignment also writes a marker: a deleted cell whose path is the hash that starts the paths of its elements. In the one merge, a marker covers
assignments with a greater hash, up to its timestamp. It outlives the deletion of the winner's elements, and is purged like any tombstone, only once nothing
that it covers is left. The merge needs no schema, because no other kind of path starts like that of an assignment.

**Rejected.** A choice by the reader shows the loser once the winner's deleted elements are purged. A merge without markers depends on the order of its inputs, because
a change of an element replaces the timestamp that proves the tie.

**Cost.** About 35 bytes for each assigned list. Earlier releases would merge differently, so markers are written only from feature level 2, and lists that were
stored before stay as they are. Two assignments of one list in a batch now leave one of them, where Cassandra keeps both. Sets, maps and user types still merge by element,
since each element is a cell with a key of its own.

**Tests.** `ListTieTest.*`, `test_lists_with_one_timestamp_do_not_mix`.
