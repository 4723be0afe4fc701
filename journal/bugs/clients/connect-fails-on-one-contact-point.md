# One contact point failed `Session::connect`

**Found by** an independent model that tested clients.

**Symptom.** No session could start if one of three host names did not resolve, or if the first node drained during the call.

**Cause.** `Router` returned the first resolution error, and read the topology from only one node.

**Fix.** It omits names that do not resolve, and resolves all again when no known address answers. Reading the topology is part of trying a candidate.

**Cost.** A misspelt name goes unnoticed while another contact point works.

**Tests.** `ClientAvailabilityTest.ConnectsDespite*`.
