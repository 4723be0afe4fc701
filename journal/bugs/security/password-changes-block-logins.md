# Password changes blocked logins

**Found by** an independent model that tested limits and security.

**Symptom.** A role without grants pipelined 1,500 changes of its password. Another role's first login took 79 s.

**Cause.** Each statement put its hash into the auxiliary thread's queue at once.

**Fix.** A core computes one hash of a new password at a time, and none for a statement that has expired or lost its permission while it waited.
It costs nothing, since there is one such thread.

**Test.** `test_login_overtakes_queued_password_changes`.
