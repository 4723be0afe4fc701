# '26-01-15' was stored as the year 26

**Found by** an independent model that compared query results with Cassandra's.

**Symptom.** `'26-01-15'` was stored as 0026-01-15, and the offset `+100` was read as ten hours, in literals and in JSON. Cassandra refuses both.

**Cause.** The scanner's `read_number` had no minimum number of digits.

**Fix.** A year needs four digits, and the minutes of an offset two. Other short forms, such as `2026-1-5`, have only one reading and stay accepted.

**Test.** `test_widecore_gives_the_recorded_answers`.
