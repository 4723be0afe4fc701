# Runtime: scheduler, polling and memory

Figures are from a release build on two pinned cores of the 32-core EPYC virtual machine, in single
runs while compilers loaded it (load average 34), so only medians are quoted.

## One scheduler over a backend seam

Problem: the simulator must run the production code, and a quorum read has about 10 us of CPU in
all. The seam could sit above the scheduler (two schedulers) or below it. It sits below, so the
simulator exercises the real queues, timers, socket buffering and disk admission. The price is a
virtual call for each clock read and yield check. Measured: 31 ns to suspend and resume a task, and
19 ns for a yield check, of which most is `rdtsc`. Reading the clock was guessed at 10 ns.

## Background slices

Problem: a quorum read passes three event loops, and with fixed 80 us slices each pass would wait
40 us on average whenever compaction runs, even on an otherwise idle core.

With `DEFER_TASKRUN` the kernel sets a flag in the ring's shared memory when a completion is
waiting, so a yield check can see new I/O without a system call. A slice that runs on idle time ends
at that flag; only a slice that is owed by shares runs its full length. A loopback round trip takes
20.5 us to an idle core and 21.0 us to a core that spins in the compaction class. Fixed slices were
not built.

## Polling against sleeping

| p50 | Poll for 200 us | Sleep at once |
|---|---|---|
| Cross-core round trip | 2.1 us | 80 us |
| Loopback TCP round trip | 20 us | 96 us |
| 2 KB disk read | 74 us | 152 us |
| 4 KiB synced write | 205 us | 295 us |
| `sleep_for(100us)` | 100 us | 148 us |

Waking a halted virtual CPU costs 40 to 80 us, so polling is the default. It is a setting because
nodes that share CPUs must not spin.

## Timers

Every request arms and cancels a timeout and a hedge. A binary heap costs O(log n) for both, and a
wheel with 20 us ticks needs several levels to reach seconds. A radix heap of intrusive lists is
exact to the nanosecond and takes 10 ns for both operations together.

## Stall detector

Timers on the thread's CPU clock fire only on scheduler ticks (1 to 4 ms), too coarse for 500 us. A
periodic signal would interrupt every core thousands of times a second. Instead the loop postpones a
one-shot timer every 250 us, so the signal arrives only in a stall. With it a task switch took
32.5 ns against 30.9 ns, and the TCP round trip was unchanged. A spinning virtual CPU is descheduled
several times a second, so elapsed time alone would report false stalls; the detector compares with
the thread's CPU time.

## mimalloc 2.0.9

Two wrong assumptions, both found by tests:

- A registered arena was assumed to serve all allocation. A thread's first 32 MiB segment came from
  the operating system instead: 40,400 page faults in a test that should have none. Setting
  `eager_commit_delay` to 0 leaves fewer than 100.
- `mi_malloc_aligned(size, 512)` returned unaligned memory for 2 of 390 sizes that are multiples of
  512, and `O_DIRECT` reads failed with `EINVAL`. An odd size forces the path that really aligns.

Exclusive arenas for each core were rejected without measuring: in this version an exhausted
exclusive arena fails the allocation instead of falling back to the operating system.

## NUMA nodes

Each core faulted in its part of one arena, but took segments from anywhere in it. Options:

- An arena for each NUMA node, registered with that node's number. mimalloc keeps freed segments in one cache, which it searches
  before any arena and only starts at the caller's node, so segments would drift between nodes. Rejected from its source, without measuring.
- Exclusive arenas as the default heap: `malloc` in libraries would fail when one is exhausted.
- Chosen: a heap that is bound to the arena, used only by `operator new`. When it fails, the thread allocates one segment's worth from the ordinary heap
  before it tries again, because each failure visits all pages of the heap.

First touch was assumed to fix the placement. In QEMU with two NUMA nodes, 2 of 18 runs of the test still found 9 of 6,144 blocks on the wrong one, and
the kernel had migrated 19,201 pages in 14 runs. Automatic NUMA balancing moves a whole huge page towards a core that touches it, probably for a cross-core message. The arenas now have an explicit policy,
which exempts them: 25 of 25 runs pass, and the kernel unmapped 57,000 pages for its sampling instead of 1.8 million. It still migrates other memory.

With one NUMA node there is no bound heap, and `operator new` has one more branch. No machine with two NUMA nodes was available, so no gain is claimed.

## Costs of the primitives

Measured before 0.2.0: release build, two pinned cores of a shared AMD EPYC virtual machine.

| Operation | Time |
|---|---|
| Call and await a coroutine | 11 ns |
| `yield_if_needed()` that does not yield | 19 ns |
| Suspend, queue and resume a task | 31 ns |
| Arm and cancel a timer | 10 ns |
| `run_on_core` round trip, polling / sleeping | p50 2.1 us / 80 us |
| Loopback TCP round trip, polling / sleeping | p50 20 us / 96 us |
| The same, polling, to a core that is full of background work | p50 21 us |
