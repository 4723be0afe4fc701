# Token allocation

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
0.90 to 1.09 with them. The effect of the neighbor count on throughput is in
[cluster size](cluster-size.md); that on rebuild time was not measured.

**`ignore_msb`.** At 1,000 nodes a node replicates runs of about 3/12,000 of the ring. With the usual value 12
that is one stripe, so a run covers its cores unevenly. With 20 it is 260 stripes.
