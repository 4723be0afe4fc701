# The load of the survivors after a failure

The question was how much a failure raises the disk reads of the peers, and whether more `replica_groupings` are worth their risk.

## Method

12 nodes x 1 core of 128 MiB held 260,000 users of `bid-lookup`, and served 18,000 operations/s in total to the C++ client. Node 12 was killed after 45 s.
The figures are counters, from one run for each setting on a busy machine. A factor compares a node with itself in the 10 s before the kill.
A healthy node had about 1,250 lookups and 160 disk reads per second.

| `replica_groupings` | Nodes that gained lookups | Their lookups | Their disk reads in seconds 0.5 to 3.5 | In seconds 19 to 24 |
|---|---|---|---|---|
| 2 | 4 | 1.21 to 1.38 | 2.7 to 2.8 | 1.8 |
| 3 | 5 | 1.17 to 1.31 | 2.1 to 3.4 | 1.5 to 2.3 |
| 4 | 8 | 1.09 to 1.21 | 1.9 to 2.3 | 1.4 to 1.5 |

A moved lookup cost 0.8 to 0.9 disk reads at first, and 0.2 to 0.4 after 20 s. The nodes' files were small enough for many runs to be resident.
An earlier run with 550,000 users on three nodes had 2.2, which the prediction uses because it is the safe side.

## Conclusions

- The calculation had predicted 3.3, 2.5 and 2.1 for the worst node. It was wrong for three groupings: one node shared two groups with the dead one, and so got twice
  the share. The worst node then was worse than with two groupings. The share must therefore come from the ring and not from the setting, which `widecore_failover_lookup_ratio` does.
- Four groupings lower the worst factor only from 2.8 to 2.3 here, and let twice as many pairs of failures lose a quorum. The default stays 2.
- The alert compares `widecore_failover_disk_reads_total` with a constant, because a node cannot know what its disk would serve.
