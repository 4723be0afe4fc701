# Statements of the manual contradicted each other

Found by an independent model that compiled the promises of the documents. In each pair, a summary omitted an exception that another page stated.

| Summary | Resolution | Why the system does not keep the stronger statement |
|---|---|---|
| A statement id changes only with a column's type | It names gocql's rule | gocql learns of a new field only through a new id |
| A batch of up to 256 KiB is isolated | A known issue with very little memory | A repair limits its mutations to half a log segment; no fix was attempted |
| A full disk keeps serving reads | A known issue after a restart | The disk may be an earlier copy, so the node must first store what its witnesses replay |
| Two copies never both count in a quorum | True of one coordinator's quorum | Coordinators on two sides of a partition can know different addresses |
| Requests need no metadata quorum | It names a keyspace's first logged batch | That batch creates a table |
| A restart needs no other node | The process starts, and its ranges wait | Only a witness can tell an intact disk from an earlier copy |
| Bounded concurrency gets no error | It is not shed | A request that waits until its deadline must fail |
| Every write spreads without a repair | It spreads without an operator | An unbounded backlog would fill the disks of the healthy replicas |
| `guarantees.md` lists what is not promised | It now includes `accept-data-loss`, fast clocks and oversized rows | |

The cluster secret and `internode_tls` now [change one node at a time](../security/secret-change-needs-outage.md). The first secret, the exceptions to
`memory_per_core`, expired values that stay on disk, and stock drivers' requests during a stop are known issues, whose tests the README names.
