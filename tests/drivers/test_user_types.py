"""Drivers that encode an object by its field names store all of its fields."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from cassandra import InvalidRequest
from cassandra.cluster import Session

from drivers.client_program import run_client
from harness.cluster import ClusterOptions, LocalCluster, create_keyspace, select_rows, wait_until
from harness.releases import PREVIOUS_RELEASE, run_release_cluster, upgrade_all_nodes

CREATE_TABLE = "CREATE TABLE t (k int PRIMARY KEY, position frozen<point>)"
WRITE_POINT = "UPDATE t SET position = ? WHERE k = 1"
ADD_FIELD = "ALTER TYPE point ADD y bigint"
RENAME_FIELD = "ALTER TYPE point RENAME w TO y"


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[LocalCluster]:
    """The last node runs the previous release, which renames fields of types that are in use."""
    with run_release_cluster(PREVIOUS_RELEASE, tmp_path, ClusterOptions()) as mixed_cluster:
        for node in mixed_cluster.nodes[:-1]:
            mixed_cluster.stop_node_safely(node)
            mixed_cluster.start_node(node)
            node.wait_until_recovered()
        yield mixed_cluster


@pytest.fixture
def schema_session(cluster: LocalCluster) -> Session:
    session = cluster.open_session(cluster.nodes[-1])
    create_keyspace(session, "drivers")
    session.execute("CREATE TYPE point (x bigint, w bigint)")
    return session


@pytest.mark.parametrize("change", [ADD_FIELD, RENAME_FIELD], ids=["add", "rename"])
@pytest.mark.parametrize(
    ("name", "command"),
    [
        ("nodejs", "point"),
        ("nodejs", "batch"),
        ("scylla-driver", "point"),
        ("cassandra-driver", "point"),
    ],
)
def test_running_client_writes_a_new_field(
    cluster: LocalCluster, schema_session: Session, name: str, command: str, change: str
) -> None:
    schema_session.execute(CREATE_TABLE)
    with run_client(name, cluster.nodes[0]) as client:
        assert client.run_command(f"{command} 0 {WRITE_POINT}") == "ok"
        schema_session.execute(change)
        if name != "nodejs" and (name, change) != ("scylla-driver", ADD_FIELD):
            message = "prepare the statement again" if change == ADD_FIELD else "ID mismatch"
            assert message in client.run_command(f"{command} 1 {WRITE_POINT}")
            assert client.run_command(f"forget {WRITE_POINT}") == "ok"
        elif (name, command) != ("nodejs", "point"):
            assert "send the request again" in client.run_command(f"{command} 1 {WRITE_POINT}")
        assert select_rows(schema_session, "SELECT position.x FROM t") == [(0,)]
        for number in range(1, 8):
            assert client.run_command(f"{command} {number} {WRITE_POINT}") == "ok"
            rows = select_rows(schema_session, "SELECT position.x, position.y FROM t")
            assert rows == [(number, number)]


def test_nodejs_batch_that_encodes_undefined_as_null_loses_no_renamed_field(
    cluster: LocalCluster, schema_session: Session
) -> None:
    schema_session.execute(CREATE_TABLE)
    with run_client("nodejs", cluster.nodes[0], "null") as client:
        assert client.run_command(f"batch 0 {WRITE_POINT}") == "ok"
        schema_session.execute(RENAME_FIELD)
        assert "send the request again" in client.run_command(f"batch 1 {WRITE_POINT}")
        assert client.run_command(f"batch 1 {WRITE_POINT}") == "ok"
    assert select_rows(schema_session, "SELECT position.y FROM t") == [(1,)]


def test_nodejs_write_with_the_earlier_field_name_is_refused(
    cluster: LocalCluster, schema_session: Session
) -> None:
    schema_session.execute(CREATE_TABLE)
    with run_client("nodejs", cluster.nodes[0]) as client:
        assert client.run_command(f"point 1 {WRITE_POINT}") == "ok"
        schema_session.execute("ALTER TYPE point RENAME x TO z")
        for _ in cluster.nodes:
            assert "renamed field z" in client.run_command(f"point 2 {WRITE_POINT}")
    assert select_rows(schema_session, "SELECT position.z FROM t") == [(1,)]


def test_new_nodejs_connection_refuses_the_earlier_field_name(
    cluster: LocalCluster, schema_session: Session
) -> None:
    schema_session.execute(CREATE_TABLE)
    schema_session.execute("ALTER TYPE point RENAME x TO z")
    with run_client("nodejs", cluster.nodes[0]) as client:
        assert "renamed field z" in client.run_command(f"point 1 {WRITE_POINT}")
    assert select_rows(schema_session, "SELECT position.z FROM t") == []


def test_python_object_with_the_earlier_field_name_stores_no_null(
    cluster: LocalCluster, schema_session: Session
) -> None:
    schema_session.execute(CREATE_TABLE)
    with pytest.raises(InvalidRequest, match="while table t uses it"):
        cluster.open_session(cluster.nodes[0]).execute("ALTER TYPE drivers.point RENAME x TO z")
    with run_client("scylla-driver", cluster.nodes[0]) as client:
        assert client.run_command(f"point 1 {WRITE_POINT}") == "ok"
    assert select_rows(schema_session, "SELECT position.x FROM t") == [(1,)]


def test_upgrade_moves_a_nodejs_key_with_an_omitted_field(tmp_path: Path) -> None:
    select = "SELECT v FROM drivers.t WHERE k = {x: 1}"
    with run_release_cluster("0.2.0", tmp_path, ClusterOptions(4, 2, "128M")) as old_cluster:
        node = old_cluster.nodes[0]
        session = old_cluster.open_session()
        create_keyspace(session, "drivers")
        session.execute("CREATE TYPE point (x bigint, w bigint)")
        session.execute("CREATE TABLE t (k frozen<point> PRIMARY KEY, v int)")
        with run_client("nodejs", node) as client:
            for number in range(50):
                assert client.run_command(f"point {number} UPDATE t SET v = 7 WHERE k = ?") == "ok"
        assert select_rows(session, select) == []
        upgrade_all_nodes(old_cluster)
        wait_until(lambda: "deleted 50 partitions" in node.read_log(), "the keys are moved")
        session = old_cluster.open_session()
        assert select_rows(session, select) == [(7,)]
        rows = select_rows(session, "SELECT k.x, v FROM drivers.t")
        assert sorted(rows) == [(number, 7) for number in range(50)]


def test_omitted_key_field_of_nodejs_is_null(
    cluster: LocalCluster, schema_session: Session
) -> None:
    schema_session.execute("CREATE TABLE t (k frozen<point> PRIMARY KEY, v int)")
    with run_client("nodejs", cluster.nodes[0]) as client:
        assert client.run_command("point 1 UPDATE t SET v = 7 WHERE k = ?") == "ok"
    assert select_rows(schema_session, "SELECT v FROM t WHERE k = {x: 1}") == [(7,)]
