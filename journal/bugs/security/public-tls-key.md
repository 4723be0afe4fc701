# A TLS key that every user could read was accepted

**Found by** an independent model that tested limits and security.

**Symptom.** A node served with a `tls_key_file` of mode 0666, although that key can be the cluster's only credential.

**Cause.** OpenSSL reads the key, so it bypassed the check of the other secret files.

**Fix.** The same check, at the start and at each reload. Such a node needs `chmod o=` on its key before an upgrade.

**Test.** `test_tls_key_that_every_user_may_read_is_refused`.
