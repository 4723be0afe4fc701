# An upgrade beside a down member adopted the time of one fast peer

**Found by** an independent model that tested clock steps.

**Symptom.** A node with a correct clock and no purge fence was upgraded while one peer was down and the other was two days fast. After the correction, all clocks stepped forward by two days, and a repair purged all of 100 unexpired rows.

**Cause.** The [first confirmed time](returning-member-confirms-step.md) had become final without the down member, and the local wall clock did not limit it.

**Fix.** The wall clock limits it.

**Cost.** By the code, a clock that is slow during such an upgrade can delay purging until `confirm-clock`.

**Test.** `test_upgrade_beside_a_down_member_adopts_no_time_of_a_fast_peer`.
