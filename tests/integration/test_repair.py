"""The repair commands on a real cluster. Unit tests cover replicas that differ."""

import pytest

from harness.cluster import LocalCluster
from harness.load import create_records_table, write_records


def test_repair_needs_all_replicas_and_leaves_no_difference(cluster: LocalCluster) -> None:
    first, second, third = cluster.nodes
    session = create_records_table(cluster.open_session(first))
    third.kill_process()
    write_records(session, range(500))
    with pytest.raises(AssertionError, match="ranges failed"):
        first.run_admin_command("repair")

    cluster.start_node(third)
    third.wait_until_recovered()
    assert first.run_admin_command("repair")["compared_bytes"] > 0
    comparison = second.run_admin_command("compare-replicas", "--keyspace", "ks", "--local")
    assert comparison["compared_bytes"] > 0
    assert (comparison["difference_count"], comparison["differences"]) == (0, [])
    with pytest.raises(AssertionError, match="no matching table"):
        first.run_admin_command("compare-replicas", "--keyspace", "ks", "--table", "absent")
