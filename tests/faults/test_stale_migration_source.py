"""A migration from a cluster in which one node has missed a schema change."""

from pathlib import Path

from faults.injection import block_links, list_links_between
from faults.scenario import Scenario
from harness.cluster import run_widecore
from harness.load import create_records_table


def test_copy_refuses_nodes_that_disagree_on_the_columns(
    scenario: Scenario, tmp_path: Path
) -> None:
    first, second, stale_node = scenario.nodes
    session = create_records_table(scenario.cluster.open_session(first))
    session.execute("CREATE TABLE new (key int PRIMARY KEY, value text, added int)")
    with block_links(list_links_between([stale_node], [first, second])):
        scenario.wait_until_marked_down(first, [stale_node])
        session.execute("ALTER TABLE records ADD added int")
        result = run_widecore(
            *("migrate", "copy", "--source-hosts", first.address, "--target-hosts", first.address),
            *("--table=ks.records", "--target-table=ks.new", "--checkpoint", tmp_path / "file"),
            *("--source-is-read-only", "--row-markers=all"),
            check=False,
        )
    assert result.returncode == 1 and "disagree on the columns" in result.stderr
