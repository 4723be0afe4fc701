# Reloads could not replace an expired authority

**Found by** an independent model that tested the guards against bad input.

**Symptom.** The authority and its certificates expired in a running cluster. All three documented reloads were refused on each node, so no node accepted a new connection.

**Cause.** A new certificate had to pass the authorities in use, and the peers'. But the step that adds an authority was refused, because the old certificate had expired.

**Fix.** Those two checks are skipped if the certificate in use fails its own authorities. The new files must still verify each other, and every peer that the old ones verify.

**Test.** `test_reloads_replace_an_expired_authority`.
