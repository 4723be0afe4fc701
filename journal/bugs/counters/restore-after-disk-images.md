# A restore after a return to disk images hid new increments

**Found by** an independent model that reproduced the leads of an audit.

**Symptom.** All disks returned to images, the application resumed, and later snapshots were restored. The counter was 3,000 instead of 3,100.

**Cause.** Two histories continued one group, and the base of one hid the generations of the other. A deletion that only the snapshots had also removed the new increments, which the report did not show.

**Fix.** A start without a valid position file begins a new [lineage](../../design/counter-lineages.md), whose groups have other ids and later timestamps. The restore is not refused.

**Cost.** A counter in use grows by 55 to 85 bytes with each reboot of a replica that leads it.

**Tests.** `test_restore_after_all_disks_return_to_images` and `CounterTest.EachRebootAddsOneCell`.
