# A session outlived its password

**Found by** a model that reviewed the documents.

**Symptom.** After `ALTER ROLE ... WITH PASSWORD`, or a reload of `superuser_password_file`, connections with the old password kept their rights.

**Cause.** Only the login looked at the password.

**Fix.** A connection keeps the hash with which it logged in. If the role has another, its next frame gets `Unauthorized` and it is closed.
Authorization compares the hash too, so a queued statement of a stored role cannot undo the change. A reload keeps the hash of an unchanged password.

**Cost.** A routine change disconnects the role's clients, including the one that made it. Rotation without an outage needs a second role.

**Regression.** `ALTER ROLE` with the current password stored a new salt, and so closed the role's connections, as a provisioning script does on each run.
The statement now verifies the password first, and keeps a matching hash. A real change costs a second hash computation.

**Tests.** `test_unchanged_password_keeps_the_sessions_of_its_role`, `test_new_password_ends_the_sessions_of_the_earlier_one`, `test_password_file_is_read_again`.
