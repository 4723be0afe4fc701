# A position file in another mount namespace vouched for an old disk

**Found by** an independent model that tested copied data and rollbacks.

**Symptom.** A node ran once with a private runtime directory, and acknowledged writes while a replica was cut off. It was rolled back and started as at first, beside
only that replica. 80 of 80 `QUORUM` reads were stale.

**Cause.** A start identified the earlier position file only by its path. It found none there, and so left the first one valid.

**Fix.** `runtime_location` has the kernel's boot id, and the device and inode of the directory. If only the latter differ, the start counts as a move: its neighbors must
save a new address claim, which outdates the hidden file. The record is replaced only after that.

**Rejected.** Refusing the start until the operator has deleted the file. A recreated container looks the same, and could then never restart unattended.

**Cost.** A node whose runtime directory was recreated without a reboot opens its CQL port only once its neighbors are up or suspended, or after `confirm-disks`. It
already served no reads then. Emptying the directory still counts as a reboot.

**Test.** `test_start_beside_a_hidden_position_file_waits_for_all_neighbors`.
