"""Drivers that encode an object by its field names store all of its fields."""

import pytest
from cassandra.cluster import Session

from drivers.client_program import run_client
from harness.cluster import LocalCluster, create_keyspace, select_rows
from harness.known_issues import assert_promise, expect_failure

CREATE_TABLE = "CREATE TABLE t (k int PRIMARY KEY, position frozen<point>)"
WRITE_POINT = "UPDATE t SET position = ? WHERE k = 1"
ADD_FIELD = "ALTER TYPE point ADD y bigint"
RENAME_FIELD = "ALTER TYPE point RENAME w TO y"


@pytest.fixture
def schema_session(cluster: LocalCluster) -> Session:
    session = cluster.open_session()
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


@expect_failure("a Python driver encodes an absent attribute as null")
def test_python_object_with_the_earlier_field_name_stores_no_null(
    cluster: LocalCluster, schema_session: Session
) -> None:
    schema_session.execute(CREATE_TABLE)
    schema_session.execute("ALTER TYPE point RENAME x TO z")
    with run_client("scylla-driver", cluster.nodes[0]) as client:
        answer = client.run_command(f"point 1 {WRITE_POINT}")
    rows = select_rows(schema_session, "SELECT position.z FROM t")
    assert_promise(rows != [(None,)], f"the answer is {answer}, and the field is null")


def test_omitted_key_field_of_nodejs_is_null(
    cluster: LocalCluster, schema_session: Session
) -> None:
    schema_session.execute("CREATE TABLE t (k frozen<point> PRIMARY KEY, v int)")
    with run_client("nodejs", cluster.nodes[0]) as client:
        assert client.run_command("point 1 UPDATE t SET v = 7 WHERE k = ?") == "ok"
    assert select_rows(schema_session, "SELECT v FROM t WHERE k = {x: 1}") == [(7,)]
