# Adding a table to an alias failed during a topology change

**Found by** the test of a refresh after an upgrade, on a busy machine. The tokens were still moving into their groups.

**Symptom.** `ALTER ALIAS ... ALSO WRITE` failed with `Unavailable`: "the placement of epoch 24 is outdated". A cluster restore checks its target with the same scan.

**Cause.** The scan that proves the table empty returned a replica's refusal of its placement, where statements plan again.

**Fix.** It waits for the next epoch, and repeats the page until its deadline.

**Test.** `AliasTest.TableIsAddedWhileThePlacementChanges`.
