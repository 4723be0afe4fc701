# A counter batch's deletion left an earlier increment (open)

**Found by** the simulation: seed 673 of seeds 1 to 3,000 at `7ccc9ce1`. The others passed. It has not been reproduced on real processes, and no fix was tried.

**Symptom.** A read at `ONE` showed a batch in one counter, but not that batch's deletion of an earlier increment of another counter. The run had clock steps, wiped and rolled-back disks, corruption and copies of large partitions.

**Cause.** Unknown. The check covers runs with clock steps only since a deletion first reads its rows and is refused if it would leave an increment. So this may be a gap of that fix, such as an increment that its read did not find.
