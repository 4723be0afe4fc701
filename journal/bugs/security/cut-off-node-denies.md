# A cut-off node denied what it had missed

**Found by** a tester, with a `GRANT` beside a cut-off node.

**Symptom.** That node answered `Unauthorized`, or `BadCredentials` for a new role. No client retries those on another node.

**Cause.** It decided by its own schema.

**Fix.** A missing permission is handled like an unknown table: the node asks the voters, and answers `Unavailable` if it cannot.

**Logins.** At first a failed login did not wait for the voters, because it holds a slot without credentials. It got `IsBootstrapping` only while the node reached no majority, which left the
seconds until the node notices a cut. It now asks the voters after its pause, for at most 1 s, and is verified again if the schema has changed. An eviction ends that wait at once.
The slots and the pause bound the rate of these requests, and an unknown name causes the same one as a wrong password.

**Tests.** `test_cut_off_node_does_not_deny_a_granted_permission` and `test_newly_cut_off_node_does_not_refuse_the_credentials_of_a_new_role`.
