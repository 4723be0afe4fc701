# A keyspace creator's fast clock blocks other clients' DROP and TRUNCATE

**Found by** an independent model that tested clients.

**Symptom.** A client whose clock was 10 minutes fast created a keyspace. Another one, 1.2 s ahead of or behind the nodes, got Unavailable for `TRUNCATE`, `ALTER TABLE ... DROP` and `DROP TABLE` of its own table there.

**Cause.** These statements are [compared with the keyspace's creation](late-schema-statement.md#only-the-create-keyspace-has-a-timestamp).
A creation in the node's future is disregarded only for a timestamp within 1 s of its arrival. By the code, the refusals last for the difference of the two clocks, if that is at most an hour.

**Open.** No fix was attempted. The creation could also be disregarded for a timestamp that is much closer to its arrival than to the creation, but that admits more delayed statements of the fast client.

**Test.** `DelayedKeyspaceTest.KnownIssueFastCreatorOfTheKeyspaceBlocksAnotherClient` is an expected failure.
