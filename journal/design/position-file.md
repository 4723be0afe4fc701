# The position file

## Problem

A restarted node cannot tell from its disk whether that disk is an old copy. Strict verification
therefore waits for every peer that may have seen a later state. With three nodes, that fails the
standard quorum test: kill C, kill B, restart B. B then waits for C, although nothing touched its disk.

## Decision

Keep the evidence in a place that survives the process and that no disk image contains: a mapped file
on tmpfs. A reboot deletes it, and the node then falls back to its witnesses.

| Option | Result |
|---|---|
| A file on a second disk | It survives reboots, but needs a second sync for each log write, and an image of the machine contains it. |
| A marker at a clean stop | It says nothing after a crash. |
| A mapped file on tmpfs | One store for each log batch. Chosen. The cost was not measured. |

## Hashes instead of versions

The first design gave the cursor, Raft, metadata, purge and recovery files a version each, with a hook
in every owner. That meant three format changes, and a forgotten hook would have gone unnoticed. All
these files are written by `replace_file()`, so that function records a hash of the contents instead.
It keeps three per file (written, renamed, synced), because a kill after a failed directory sync can
leave any of the three on the disk. No stored format changed for this.

A hash shows that a file differs, but not that it is older. The disk can be newer, if it has run at
another address or under a release without the file. A counter in a new file of the data directory was
considered and dropped, because such a release would not advance it. The file now lists the boot ids
of its last 32 processes. A disk that names one of them and differs is older. A disk that names any
other gives no evidence.

## Details that safety or availability needs

- A start that does not pass marks everything as unverified before it writes. Unverified nodes
  acknowledge writes, so a start on the wrong volume must not leave the right volume's file valid.
  For the same reason, the name of the file comes from the node's address, not from its data directory.
- A start that passes updates the file in place. If it replaced the file by an invalid one until the
  log was replayed, a second kill during the start would count as a reboot.
- The manifest is compared before its recovery rewrites it, because that raises its sequence.
- Damage that a checksum or the store detects is no rollback. It has its own, narrower recovery.
- A start with another machine fingerprint is a move, even at the same address. Otherwise the file on
  the first machine would stay valid for a copy of the disk from before the move.
- `cluster stop` keeps the runtime directories, so that two of three stopped nodes can start again.
  The next launch removes those whose node directories are gone.

## A file that is left behind

An independent check found stale reads without a false assertion. Node 3 is dead. Node 1 moves with its current disk, `confirm-disks` ends its
wait, and nodes 1 and 2 acknowledge writes. Node 1 later starts at its first location with the disk as it was at the move, and the file there
still matches. Node 3 returns and node 2 fails: all 100 reads were stale. The design had relied on the address fence to outdate that file, but
`confirm-disks` skips the fence, and a change of `runtime_directory` has none.

| Option | Result |
|---|---|
| Name the file by the host id | It misses a change of `runtime_directory`, and an empty disk does not know its host id yet. |
| The data directory records the path, and the next start removes that file | Chosen. It closes every case in which the new process can see the old file. |
| Let the file expire, and let `confirm-disks` wait that long | A short lifetime makes an ordinary crash need the operator, and a long one delays every confirmation. |
| Require a quorum of voters for a valid file | Nodes 1 and 3 are such a quorum. |

A review of that fix found a second case, without any assertion. An empty machine takes over a member's address and host id, and rebuilds beside a
suspended replica. The first machine later returns with its file, and reaches only that replica, which has resumed. An empty node made a new
address claim only at a new address, so nothing told the first machine of its successor. It now always makes one, which the rebuild commits to the log
before it omits the suspended replica (`WaiverTest.PositionFileOfAReplacedMachineVerifiesNoDisk`).

After a confirmed move to another machine, nothing can remove the file. Nodes 1 and 3 then have the same disks, files and messages as after a crash of all three
processes from which node 2 does not return, and that run must serve. So `confirm-disks` now also states that the earlier machine will not start
the node before a reboot. The wait reason, the command's help and its output say so.

## Costs and limits

- Restoring copies of all data directories on purpose now reports a loss on every node, unless the
  position files are deleted too.
- A restored memory snapshot of the machine restores the file as well, and defeats it.
- A recreated pod, and a change of the core count, count as a reboot.
