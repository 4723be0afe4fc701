# Batching and shedding on a packet-limited network

The questions for separate machines, whose network limits packets while the cores are idle, which loopback does not:

1. On 16 machines: does one link for each pair of nodes, or a longer send interval on each core's links, carry more operations?
2. On 1,280 cores: what does the chosen design serve at its peak and with 0.1% errors, and does throughput stay level past the peak?
