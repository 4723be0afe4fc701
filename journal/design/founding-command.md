# The command that founds a cluster

## Problem

An empty seed that nobody reaches has the same input as at its first start. The [cluster id](cluster-identity.md) tells them apart only if it is configured and survives,
so the default [founded a second cluster](../bugs/metadata/emptied-seeds-found-a-second-cluster.md).

## Options

| Option | Result |
|---|---|
| A setting that permits founding | It survives the loss of the disk, like the rest of the configuration. |
| A default `cluster_id_file` | It is lost with a reinstalled machine, or with the data disk if no other is writable. |
| `accept-data-loss`, which already ends two such waits | Every new cluster would begin with a command that operators should learn to distrust. |
| A command for every cluster | `widecore server` alone would no longer serve on a laptop. |
| A command, except at the first start on a loopback address | Chosen. |

A cluster on loopback addresses lives on one machine, so a file beside the data directory is lost only with the other members, or on purpose. A node that cannot create
that file needs the command. The launcher's `cluster_id_file` already is such a file, so its commands are unchanged.

The package and the StatefulSet do not run the command. An installer that repeats it has the original defect.
