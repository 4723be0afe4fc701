# Key products and unexpectedly large partitions exhausted the memory

**Found by** a tester of guards and a tester of limits. 150 queries of 14 KB with four `IN` lists took a node of 512 MiB to 3 GB. 1,800 reads of 2 MB partitions, from a statement that had
recently returned small ones, took a node of 256 MiB to 742 MiB, and to 959 MiB beside two paused peers.

**Cause.** Admission charged the request's body and its statement's recent results, and nothing corrected that estimate. Hundreds of requests were admitted before the first had a result.

**Fix.** A request reports its keys, mutations and results to `RequestMemory` before it suspends with them. Its permit grows, or it frees everything and returns to the queue.
Writes return too, because the report precedes their first effect. Refusing them would have failed clients with bounded concurrency. An execution after a metadata change reports nothing, since an earlier one may have had an effect.

That does not cover a result that waits inside a read round, on another core or for another node. `ResultMemory` bounds those on the core that holds them: the read discards its results, waits, and starts again.

| Option | Verdict |
|---|---|
| Limit the first read's bytes by the permit | Rejected on paper. A read returns a whole row whatever its limit is, and ordinary variations would cost a second round trip |
| Encode the keys of each wave on demand | Rejected on paper. It covers neither clustering ranges nor writes |
| Let a permit grow only into free memory | Rejected on paper. A batch of small statements needs about eight times its body, so a bulk load that fills its class would evaluate every batch twice |

**Cost.** Under memory pressure, such a request is evaluated or read twice. The common paths have one more comparison.

**Tests.** `test_unaccounted_memory.py`. Its loads of queries peaked at 617 to 754 MiB before, and at 155 to 160 MiB after, with a budget of 128 MiB.
