# Metrics by table

**Problem.** An operator could not tell which table was slow, failing or large, and lookups must not pay for the answer.

A request already has its latency and its table id when it ends, so it adds one hash lookup and one histogram update, and a replica
read adds one lookup. In one profile of `bid-lookup-cached` (`-O1`, 5,000 operations/s per core, a busy machine) these functions had
0.25% of 8,118 samples. There was no comparison of two builds, whose noise is far larger.

| Option for the series | Verdict |
|---|---|
| Register all tables at each schema change | 1,000 tables would take 20 MB and 53,000 lines of each scrape, on each core. Not built. |
| Remove the series of a dropped table | A scrape iterates over the registry and yields, so removal would need versioning. Not built. |
| Register on first use, up to a bound | Chosen. Later tables share one series, and a restart frees the names of dropped ones. |

Sizes and cache counts stay in the store, by table id, and are read at a scrape. `system.size_estimates` needs partition counts,
which SSTables do not store; it derives them from the share of set bits in a sample of each Bloom filter, with no format change.
