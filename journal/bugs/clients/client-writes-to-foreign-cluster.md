# The C++ client wrote to another cluster

**Found by** an independent model that tested drivers.

**Symptom.** A node was killed, and a node of another cluster with the same table started at its address. Of 505 acknowledged writes, 97 were stored in that cluster.

**Cause.** Pools are keyed by address, and neither they nor the control connection checked which node answered.

**Fix.** `Connector` keeps the identity of its first connection, and closes any connection with another. `SUPPORTED` has a hash of the cluster id, because clusters often keep the default name.
Servers without that option are compared by name, so two such clusters with one name remain indistinguishable.

**Cost.** One query per session, or per connection to a server without an id. A session does not follow a cluster that is created again at the same addresses.

**Tests.** `ClientAvailabilityTest.IgnoresAnotherClusterAtTheAddressOfAMember`.
