# A replaced machine took its identity back

**Found by** an independent model that followed the manual as an operator.

**Symptom.** After a power loss, a machine that had been replaced booted 15 s before its successor, and became the member again. The successor could not start, and its
error offered to empty its directory. With one other disk lost, `QUORUM` reads missed 242 to 262 of 1,000 rows.

**Cause.** Any disk with the host id could make a claim while the other process was unreachable. The [silent rebuild](lost-quorum-is-rebuilt-silently.md) then hid the loss.

**Fix.** A disk that lacks the greatest claim waits, if that claim was made at another address and on another machine. The wait ends with an empty disk, or with
`accept-data-loss`; `confirm-disks` does not end it. It waits rather than exits, so that `status` can explain it.

An old image on the successor's own machine must still start, also at a new address, as a restored pod does.

| How to recognize that case | Result |
|---|---|
| The fingerprint in the metadata log | A moved node records it only later, with the quorum. 8 of 150 seeds with `disk_clone`, `address_change` and `disk_rollback` failed, 4 of them because the original served. |
| A new field of the claim | Earlier releases would drop it, and the digests of the claims would never agree. |
| 16 bits of the fingerprint in the claim's version | Chosen. All 150 seeds pass. One pair of machines in 65,536 keeps the old behavior, which the other fix makes safe. |

**Cost.** An old image that is restored to another machine after a move needs the command. So does one on the same machine at a new address, if an earlier release made
the last claim.

**Tests.** `ReplacedMachineTest.*`. The simulation's `disk_clone` had required the original to return; it now requires the wait.
