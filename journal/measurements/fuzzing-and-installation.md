# Fuzzing the readers, and testing the installation

## Fuzzers

Random bytes never pass a CRC, so a plain fuzzer of the log or SSTable reader tests one comparison.
Disabling the CRC would instead report every decoder that trusts checksummed rows, which is deliberate:
validating them would cost each cache miss. So there are two contracts. With checksums, any edit to a
real store's files must give an error or the right rows. Behind a valid checksum, the decoders of log
records and of the SSTable index must stay in bounds. The index had only its counts checked; it is now
validated once, when it is opened.

The internode fuzzer takes its seeds from relays between simulated nodes, so they follow changes of
the protocol without maintenance.

| Fuzzer | Inputs | Per second | Found |
|---|---|---|---|
| `log` | 43,000 | 200 | Nothing |
| `sstable` | 41,000 | 200 | Nothing |
| `internode` | 210,000 | 80 to 1,600 | After 36,000 inputs: a read whose range ended beyond the last position failed an assertion on the replica. |

These counts are small. A simulated process is never freed, so each store input leaks 350 KB, and a long
search restarts the fuzzer.

## Installation

Unpacking the package had tested neither its scripts nor its unit. QEMU with Debian's kernel and systemd
tests those, and also the claim that Linux 6.1 suffices.

A test of the `O_DIRECT` warning on ramfs found that the node then refused every write: it treated a
filesystem without `fallocate` as a disk error, and one that reports no size as full.

## Use as a new operator

| Finding | Fix |
|---|---|
| A request above `max_frame_size` was a broken pipe: the server closed the socket while the driver was still sending | Discard the body and answer Invalid. Drivers close a connection after a protocol error |
| cqlsh printed "Keyspace 'system_auth' not found" for every `LIST`; the tests had used only the driver | List it as a virtual keyspace. Reserving the name would have changed the replicated state machine |
| A seed whose name no longer resolved stopped every restart | Only a node that is not a member needs its seeds |
