# A cut-off node denied what it had missed

**Found by** a tester, with a `GRANT` beside a cut-off node.

**Symptom.** That node answered `Unauthorized`, or `BadCredentials` for a new role. No client retries those on another node.

**Cause.** It decided by its own schema.

**Fix.** A missing permission is handled like an unknown table: the node asks the voters, and answers `Unavailable` if it cannot. A login must not wait for them, because it holds a slot without credentials.
So a failed login gets `IsBootstrapping` while the node reaches no majority. That leaves the seconds until it notices the cut.

**Test.** `test_cut_off_node_does_not_deny_a_granted_permission`.
