# A reload installed a certificate that no client could use

**Found by** an independent model that tested the guards against bad input.

**Symptom.** A renewal with a brainpoolP256r1 key was reloaded. All new TLS connections then failed, including those of `widecore admin`.

**Cause.** The reload verified the chain, but not that TLS 1.3 has a signature scheme for the key.

**Fix.** Each start and reload first completes a handshake in memory.

**Cost.** A node with such a key no longer starts, even if all its clients use TLS 1.2.

**Test.** `test_reload_installs_no_unusable_certificate`.
