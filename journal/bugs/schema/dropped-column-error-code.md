# The C++ client reported a dropped column as `invalid_argument`

**Found by** an independent model that tested drivers.

**Symptom.** A prepared statement whose column was dropped did not fail with the documented `unprepared`.

**Cause.** The client returned the error of the repeated `PREPARE` unchanged.

**Fix.** Invalid becomes `unprepared` there, with the server's message. That includes a dropped table.

**Cost.** None.

**Tests.** `ClientSchemaChangeTest.DroppedColumnIsUnprepared`.
