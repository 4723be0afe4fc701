"""Fault injection on real processes, with a recorded workload and an independent checker."""
