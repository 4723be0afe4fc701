"""The scale check of a cluster with one node on each machine. See docs/internals/scale.md."""
