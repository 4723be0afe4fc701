"""An upgraded node returns with a disk from before a purge round of an earlier release."""

from pathlib import Path

import pytest
from cassandra import ConsistencyLevel
from cassandra.query import SimpleStatement

from faults.injection import (
    block_links,
    copy_data_directory,
    list_links_between,
    replace_data_directory,
)
from faults.test_upgrade import count_live_nodes, set_clock_offset
from harness.cluster import ClusterOptions, LocalCluster, select_rows, wait_until
from harness.known_issues import assert_promise
from harness.load import create_records_table
from harness.releases import PREVIOUS_RELEASE, run_release_cluster, use_release

COPY_AGE_SECONDS = 3600


def advance_purge_horizon(cluster: LocalCluster) -> None:
    def attempt_round() -> bool:
        cluster.nodes[0].run_admin_command("repair")
        ages = [node.sum_metric("widecore_purge_horizon_age_seconds") for node in cluster.nodes]
        return max(ages) < COPY_AGE_SECONDS / 2

    for node in cluster.nodes:
        node.wait_until_recovered()
    wait_until(attempt_round, "the purge horizon is current")


@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("peer_offset_seconds", [0, -600])
def test_old_disk_keeps_a_write_at_one_while_an_old_peer_is_down(
    peer_offset_seconds: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_offset(tmp_path / "clock_offset", -COPY_AGE_SECONDS, monkeypatch)
    options = ClusterOptions(3, 1, "128M", settings={"purge_margin_s": 4, "repair_interval_s": 0})
    with run_release_cluster(PREVIOUS_RELEASE, tmp_path / "cluster", options) as cluster:
        node, witness, down_node = cluster.nodes
        create_records_table(cluster.open_session())
        cluster.close_sessions()
        advance_purge_horizon(cluster)
        old_disk = copy_data_directory(node)
        for member in cluster.nodes:
            member.kill_process()
        set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
        with use_release(PREVIOUS_RELEASE):
            cluster.start_all_nodes()
        for member in cluster.nodes:
            member.wait_until_recovered()
            member.run_admin_command("confirm-clock")
        advance_purge_horizon(cluster)

        def has_clock_offset() -> bool:
            return "has a clock offset" in str(witness.run_admin_command("status"))

        down_node.kill_process()
        if peer_offset_seconds:
            witness.kill_process()
            with monkeypatch.context() as patch, use_release(PREVIOUS_RELEASE):
                set_clock_offset(tmp_path / "peer_offset", peer_offset_seconds, patch)
                cluster.start_node(witness)
                witness.wait_until_recovered()
                wait_until(has_clock_offset, "the witness reports its clock offset")
                set_clock_offset(tmp_path / "peer_offset", 0, patch)
            wait_until(lambda: not has_clock_offset(), "the clock of the witness is corrected")
        node.kill_process()
        replace_data_directory(node, old_disk)
        cluster.start_node(node)
        wait_until(lambda: "will be rebuilt" in node.read_log(), "the rollback is detected")
        wait_until(lambda: count_live_nodes(node) == 2, "the witness is up")
        session = cluster.open_session(node)
        with block_links(list_links_between([node], [witness])):
            wait_until(lambda: count_live_nodes(node) == 1, "the node is isolated")
            insert = "INSERT INTO ks.records (key, value) VALUES (1, 'new')"
            session.execute(SimpleStatement(insert, consistency_level=ConsistencyLevel.ONE))
        cluster.close_sessions()
        with use_release(PREVIOUS_RELEASE):
            cluster.start_node(down_node)
        for member in cluster.nodes:
            member.wait_until_recovered()
        wait_until(lambda: count_live_nodes(node) == 3, "all nodes are up")
        select = SimpleStatement("SELECT * FROM ks.records", consistency_level=ConsistencyLevel.ALL)
        rows = select_rows(cluster.open_session(node), select)
        assert_promise(rows == [(1, "new")], f"the read at ALL returned {rows}")
