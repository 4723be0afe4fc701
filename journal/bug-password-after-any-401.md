# Any 401 response got the superuser's password

**Found by** a model that reviewed the documents, and reproduced by an independent one that tested recovery.

**Symptom.** Without `--tls-ca-file`, `widecore admin` sent the password in plaintext to a proxy that asked for a bearer token.

**Cause.** The client looked only at the status.

**Fix, in part.** It now requires the exact text with which nodes of all releases ask for credentials, so a proxy or another service gets nothing.
A server that imitates a node still does. Closing that needs a flag for plaintext, which would break the documented commands, and so the backup
scripts, of every cluster without TLS. A challenge-response login could be downgraded as long as the client supports earlier nodes.

**Tests.** `test_admin_sends_no_password_to_another_http_server`, and the expected failure
`test_admin_sends_no_password_to_a_server_that_answers_like_a_node`.
