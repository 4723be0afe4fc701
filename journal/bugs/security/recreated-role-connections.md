# The connections of a recreated role refused every request

**Found by** a tester, who dropped a role and created it again with the same password.

**Symptom.** Its open connections stayed open, and answered `Unauthorized` for ever.

**Cause.** They have the old role's id, and only a changed password closed a connection.

**Fix.** Another id under the same name closes it too, so the driver logs in again.

**Test.** `test_connection_of_a_recreated_role_works_or_is_closed`.
