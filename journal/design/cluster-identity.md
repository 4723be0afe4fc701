# The cluster id and the machine fingerprint

## Problem

An empty node inferred who it was from addresses. A new node at a down member's address became that
member, whose intact disk was then refused. Seeds that lost their disks while no member reached them
founded a second cluster, and the seeds of a new cluster at those addresses joined the old one.

## Options

| Option | Result |
|---|---|
| Only an `init` command founds a cluster | Starting servers with seeds would no longer form one, and an installer that repeats `init` has the same defect. |
| The operator chooses the id in advance | After a disk loss, two clusters would share one id, which is worse. |
| Only `host_id` makes an empty node a member | A node with an existing configuration would no longer rebuild after the loss of its disk. |
| An optional id that forbids founding, and a fingerprint | Chosen. |

## The cluster id

A configured id acts like one that the node has already recorded, so formation needed no new state.
It is not saved in the data directory before the node is a member, so that a mistyped id can be corrected.

A setting that the operator must add later is no safe default. The first plan had the launcher edit
the configuration files, and a script do so under systemd, where `/etc` is read-only. With
`cluster_id_file`, the node writes the id itself before it serves a client, and both use that. A pod has no second disk, so a Job
publishes the id in a ConfigMap. Only that Job's script was run, not the manifest.

**Without the id, no rule can help.** A seed with an empty disk that nobody reaches has the same
files, settings and messages as at its first start. So either it founds a cluster in both runs, or no
cluster ever forms. It founds one with a new random id, which the old members ignore.

That default was [replaced](founding-command.md) by a command.

## The fingerprint

It is a hash of the machine id, the host name and the data directory's path. It is in the admission
entry, and a member records it again after a move or an upgrade. Address claims could have carried it,
but release 0.3.0 would drop the field, and the digests of the claims would then never agree.

A member without a recorded fingerprint matches nothing. The cost is that a node which loses its disk
during an upgrade needs `host_id`, as does a replacement machine at the old address. Two machines with
equal ids, host names, paths and addresses are still taken for one.
