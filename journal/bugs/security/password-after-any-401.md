# Any 401 response got the superuser's password

**Found by** a model that reviewed the documents, and reproduced by an independent one that tested recovery.

**Symptom.** Without `--tls-ca-file`, `widecore admin` sent the password in plaintext to a proxy that asked for a bearer token.

**Cause.** The client looked only at the status.

**Fix.** Without TLS it sends a password only with `--allow-plaintext-password`, and then only after the exact text with which nodes ask for credentials.
That text alone was not enough: a server that imitated it got the password of a cluster with TLS whenever `--tls-ca-file` was forgotten.
A challenge-response login could be downgraded as long as the client supports earlier nodes. The launcher still sends the password to the loopback addresses of its own nodes.

**Cost.** The commands and scripts of a cluster with a password and without TLS need the flag.

**Tests.** `test_admin_sends_no_password_to_another_http_server`, `test_admin_sends_no_password_to_a_server_that_answers_like_a_node`.
