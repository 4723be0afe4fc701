# A rolled-back voter forked the metadata log

**Found by** an independent model that tested recovery, from a lead of a code review.

**Symptom.** Node 3 was down while a table was created. Node 1 stopped, and node 2 restarted from an earlier disk beside node 3. After node 1 had
returned, the next new table returned all rows of the first one, for good, while `status` and `repair` reported nothing.

**Cause.** A restarted voter took part after any one answer, even from a voter that had been down itself. The two elected a leader, whose first
entry took the index of the lost one. Nothing compared more than epochs, so node 1 applied later entries on top of its own.

**Fix, first part: prevention.** A voter needs an answer from one that is verified itself, or from so many that every majority it can have been in
includes one of them. Followers do not witness each other, so for 10 s it also supports no candidate whose log ends before a witness's; a permanent
restriction would block all elections if that witness then lost its disk. A join request for a voter, its replacement and its removal end the wait for it.

A voter that kept running but was cut off or paused still vouched for a rolled-back one, and a schema change was lost. It now answers as unverified while a
majority of the voters has failed, without announcing a stop, since it last had a leader. A `remove-node` that was refused as invalid also ended the wait; it no longer does.

**Fix, second part: detection.** One case remains: the third voter saw one peer fail and was cut off later, and that peer returned meanwhile. In a second run, that peer stays dead, and the other one only loses power
for as long. In both, the third voter sees the same two silences, and the restarted one has the same disk and gets the same answers. Waiting in the second run would stop the log although a majority of the voters is up and intact.
Announced stops do not separate the runs, since both peers can restart behind the partition. A partition that ends before any node is marked down is not seen either. So entries carry a nonce of their leader, the state keeps one chained hash for each leader, and the RPC layer refuses
all requests between nodes that differ at an epoch that both have. The node that differs from a majority of the voters exits.

Rejected: a hash of the last entry alone, which a fetch of the whole state overwrites; the term as the leader's name, because a rollback repeats terms;
a comparison in gossip, which a catch-up replay overtakes.

**Cost.** After two of three voters have restarted together beside a dead one, or have failed within seconds of each other and only one has returned, schema and topology changes wait for it or for the operator. Each request
costs one integer comparison on each side, and each connection one frame for each epoch. The writes that only the diverged node has are lost with its
directory. Clusters below feature level 2 have no detection.

A leader's entries can arrive before its history differs. A follower that has committed another entry at such an index logs an error and takes the leader's log, as it would
after a restart, instead of failing an assertion. Its applied state stays, so the comparison still finds a real difference.

**Tests.** `MetadataForkTest.*`, `FiveVoterForkTest.*`, `DivergedNodeTest.*`, `LogHistoryTest.*`.
For that follower: `RaftForkTest.*`.
