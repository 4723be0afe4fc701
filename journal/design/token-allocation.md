# Token allocation

## Replica groups

**Problem.** With 12 independent tokens, a core of a 40-node cluster has 30 peers, and its messages rarely share a send
([cluster size](cluster-size.md)). Fewer tokens cost balance. Three nodes with adjacent tokens make every driver place a
range on exactly them, which separates the number of peers from the number of ranges.

**The constraint.** Only a joining node gets tokens, and a token can only put its owner into a range. So an old node never
enters a new group, and the new nodes must form complete groups among themselves. With two groups for each node and no pair
twice, the smallest such set has six nodes: ABC, AEF, BDF, CDE. The groups are read back from the low bits of the tokens,
so there is no other state, and the leader puts the finished tokens into the log entry, which every version applies alike.

| Step | Result |
|---|---|
| Only online allocation: fill the fullest vacancy, else start a group | Complete at 6, 12, 18 nodes. But 40 nodes end with one that is alone in a group, and first replica of 1.91 times its share. Two nodes of one rack that start before the other racks break their group for good. |
| Form all groups anew at each join until a table exists | Complete at every multiple of three from 6, in any order of starting; 1.24 at 40 nodes. The leader proposes it only directly after a state without tables, so the state machine is unchanged. gocql never updates the tokens of a known host: an open session then routed 78% of its requests to a replica, and the other drivers 100%. |
| Order the ranges of a new ring by a greedy rule | 40 nodes in three racks: fullest 1.17. Five replicas in five racks: 1.35. |
| Order them by random swaps under the real placement rule | 1.05 and 1.12. Eight swaps for each range took 3.3 s at 1,000 nodes, so there are at most 20,000, which take 0.7 s. |
| Fill vacancies greedily after a rack mismatch or two decommissions | Cycles for ever through one, two and three vacancies: 40 nodes in five racks were still incomplete at 60. |
| Search 12 joins ahead for memberships that complete all groups | The same cluster is complete at 45, 51 and 57. |

A new group's ranges are placed like the independent tokens below, with terms for 1, 2, 3 and 5 replicas. Worst ownership
over about 50 complete clusters of 6 to 330 nodes with one to three groupings, grown node by node:

| Tokens | Weights of 1, 2, 3, 4, 5 replicas | 1 replica | 2 | 3 | 5 |
|---|---|---|---|---|---|
| 24 | 0.5, 0.2, 1, 0.2, 0.5 | 0.89 to 1.11 | 0.88 to 1.14 | 0.95 to 1.06 | 0.91 to 1.12 |
| 24 | 1, 0.7, 1, 0, 0.7 | 0.88 to 1.10 | 0.91 to 1.09 | 0.93 to 1.07 | 0.90 to 1.10 |
| 30 (chosen) | the same | 0.92 to 1.08 | 0.90 to 1.07 | 0.94 to 1.07 | 0.93 to 1.08 |

**What it cannot do.** A node that is alone in a group is the first replica of all of its ranges, since nothing can precede it
without a new token for an old node. One node added to 42 thus coordinates 2.84 times its share for a driver that prefers the
first replica. Growth ignores racks beyond the third replica, since those of vacancies are unknown: five replicas in five racks
reach 1.30. In two racks, a node that is the only one of its rack in both groups has 1.5 at two replicas.

A decommission cannot rebalance either. When the first six of 18 added nodes leave a cluster of 42, ownership differs from the mean by up to 23% at
one replica and 17% at three. Six further joins bring it back within 10%.

**Wrong guess.** The one-token ranges were expected to be free. Repair spends round trips on each range, so a simulated
repair of five nodes on a slow network took over 120 s with 150 ranges instead of 60. Such a range was then joined to the one before
it if the replicas were the same, and only the core that owned its token compared it. These ranges also made nearly all nodes
replicas of each other, so 0.4.0 [removed them](grouped-tokens.md).

**How many groupings.** One run each on 42 noisy virtual machines, with the set-up of [scale](../../docs/internals/scale.md). One node froze
after 11 s at 3,000 operations/s per core, and started with an empty disk 12 s later. No answer was wrong.

| Groupings | 1 | 2 | 3 |
|---|---|---|---|
| Peers | 2 | 4 | 6 |
| Reads that a peer gains (computed) | 50% | 25% | 17% |
| Healthy at 4,500 per core: sends per operation | 1.96 | 2.00 | 2.34 |
| The same: CPU per operation | 80 us | 92 us | 104 us |
| The same: reads over 20 ms | 0.6% | 1.6% | 1.8% |
| Reads over 20 ms in the 55 s with the failure | 0.2% | 0.5% | 0.9% |
| The same in the worst second while the node was frozen | 0.6% | 0.5% | 1.6% |
| Failed operations, of 7 million | 16 | 16 | 14 |
| Rebuild of 770 MB | 88% after 32 s | 21 s | 18 s |

One grouping was cheapest, but the cores were under half busy, so these runs cannot show what 50% more reads do near the limit.
Two remain the default: they halve that load and rebuild 1.8 times as fast. Three gain little more.

## Independent tokens

**Problem.** With few tokens per node, ownership must stay within 10% of the mean at every size up to 1,000
nodes, without moving existing tokens. Few tokens keep the number of replica neighbors small.

**Method.** A new node's tokens are placed one at a time. Each goes into the range, and at the point in it,
that minimizes a weighted sum of squares. The cost is quadratic in the split point, so that point has a closed
form. The figures are the least and greatest load over the mean, for three replicas and one rack, at the
worst cluster size up to N.

| Cost function | Tokens | N | Worst ownership |
|---|---|---|---|
| Replicated load only | 8 | 120 | 0.71 to 1.91 |
| Replicated load only | 16 | 120 | 0.70 to 1.58 |
| Plus primary load (weight 0.5) | 12 | 200 | 0.82 to 1.14 |
| Plus a second pass that places each token again | 12 | 200 | 0.87 to 1.11 |
| The same | 16 | 200 | 0.75 to 1.32 |
| Plus the squared range sizes (weight 0.001), and large ranges as candidates | 8 | 300 | 0.91 to 1.07 |
| The same | 12 | 300 | 0.94 to 1.04 |
| The same | 16 | 300 | 0.96 to 1.03 |

**Wrong guesses.** More tokens, more candidates and more passes were each expected to remove the outliers, and
none did: 16 tokens were often worse than 12. Balancing only the load lets huge and tiny ranges accumulate, and
a later node then finds no split of the right size. A small penalty on range size fixed it. At weight 0.015 the
penalty starts to cost balance (0.91 to 1.06 with 12 tokens).

The first version also walked the whole ring for each candidate when a rack was still empty, which is cubic and
took minutes at 120 nodes. The first node of a rack now gets evenly spaced tokens, and with three racks each
rack is allocated alone.

**Choice.** 12 tokens, rack weight 0.25, range weight 0.0015. At 300 nodes a node has 31, 46 or 60 neighbors
with 8, 12 or 16 tokens. Eight would meet the target for one rack with little margin, and five racks reach
0.90 to 1.09 with them. This allocator remains for clusters that
already have such tokens, and for `replica_groupings: 0`.

**`ignore_msb`.** At 1,000 nodes a node replicates runs of about 3/12,000 of the ring. With the usual value 12
that is one stripe, so a run covers its cores unevenly. With 20 it is 260 stripes.
