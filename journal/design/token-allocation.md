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

## Forming groups at any node count

**Problem.** A ring of 40 nodes was formed as one of 42 with two vacant nodes. The next nodes on the ring stood in for them, so a node had
up to 18 peers instead of 4, and the fullest was the first replica of 1.24 times its share.

A new ring can have any groups of any sizes, so it needs no vacancies. Two closed forms cover the usual clusters:

- **Three racks.** The nodes of each rack divide one interval equally, and each piece between two boundaries is a group. A node of a
  rack of 14 overlaps two nodes of each rack of 13. Each further grouping rotates the equal racks by one node, in opposite
  directions, and so adds only two peers. With equal racks this is the earlier layout.
- **Other rack counts.** The nodes lie on a circle, sorted by rack, and the groups are all rotations of triples whose distances are
  near a third of it. For 40 nodes these are (13, 13, 14) and (12, 14, 14). Symmetry makes ownership equal, and three distances give six peers.

| Formed with 7 to 50 nodes in 1, 2, 3, 4, 5 or 10 racks | Before, at 40 nodes | Now, at the worst size |
|---|---|---|
| Greatest number of peers | 18 | 6 |
| Fullest node over its rack's mean, at 1 and 3 replicas | 1.24, 1.05 | 1.00, 1.00 |
| Tokens of a node | 30 | Up to 36 |

The number of a group's ranges follows its size. Equal numbers were rejected by calculation: the ranges would be a third as large, and a later
group, which can only split ranges, could not get its share. A group with fewer ranges than usual is thereby recognized as fractional, so
the tokens remain the only state, and older releases place them correctly.

**Costs.** Forty nodes used to become complete, with four peers, after two joins. Now they keep six peers, and the first join starts
new groups, which six joins complete. The tokens do not say which vacancies one decommissioned node has left, so its successor takes
those that add the fewest peers, up to a node's share. After one decommission that restored the old tokens in every case tried. After two
in one rack, with two joins, the emptiest node had 0.83 of the mean in the worst case, and one node had 12 peers.

## Why one join needs more peers

The goal was at most six peers after any join too, with ownership within 10% of the rack's mean. With fixed tokens that is impossible.

Take three racks of m nodes in complete groups, and add one node. It needs 0.9 of its rack's new mean. An old node has (m + 1) / m of that mean and must keep 0.9,
so the new node must take ranges from at least 9m / (m + 10) nodes: six at m = 14, and nine in a large cluster. Each such range keeps its two
other replicas, which become peers of the new node. Those nodes are in two groups each, and form one long cycle, so ranges from d groups bring at least d + 1 peers.
That is 7 peers at 42 nodes, and 10 in a large cluster. Joining with less data is no way out, since later tokens can only take ranges from a node.

That bound ignores the next joins, which fill the vacancies of the same ranges. They take their data from those few peers,
which then fall far below the mean. Two ways of using fewer donor groups were measured. Clusters in three racks were formed with
6, 12, 20, 40, 42 and 120 nodes, and grew by 48 single joins. Ownership is the extremes at three replicas, after each sixth join.

| Donor groups of a new group | Greatest number of peers, from 24 nodes | Ownership |
|---|---|---|
| Any (kept) | 60 | 0.90 to 1.10 |
| A cost of 0.02 for each | 52 | 0.90 to 1.15 |
| A cost of 0.05 | 34 | 0.87 to 1.13 |
| A cost of 0.1 | 22 | 0.85 to 1.15 |
| At most 7 | 28 | 0.88 to 1.13 |
| At most 5 | 20 | 0.82 to 1.18 |
| At most 4 | 16 | 0.83 to 1.19 |

The guess was that five donors, each giving a tenth of its data, would stay within the limit. Every variant left it, and none came near six peers.
The extra peers end with the sixth join, and mostly affect the new nodes, whereas an imbalance stays. So growth is unchanged.

Moving the tokens of old nodes would meet both goals, and was not built. Data would have to flow along the few links between groups, so nearly every
node would give up a range in each join. A transition cannot suspend such a node, so any dead node would block the join. gocql also never updates a known host's tokens.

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
