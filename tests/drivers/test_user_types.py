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


repeats_earlier_encoding = expect_failure(
    "the request equals that of an application without the field; see docs/drivers.md"
)


@pytest.fixture
def schema_session(cluster: LocalCluster) -> Session:
    session = cluster.open_session()
    create_keyspace(session, "drivers")
    session.execute("CREATE TYPE point (x bigint, w bigint)")
    return session


@pytest.mark.parametrize(
    ("name", "command", "change", "first_checked_number"),
    [
        pytest.param("nodejs", "point", ADD_FIELD, 1, id="nodejs_add"),
        pytest.param("nodejs", "point", RENAME_FIELD, 1, id="nodejs_rename"),
        pytest.param("nodejs", "batch", ADD_FIELD, 1, id="nodejs_batch_add"),
        pytest.param("nodejs", "batch", RENAME_FIELD, 1, id="nodejs_batch_rename"),
        pytest.param("scylla-driver", "point", ADD_FIELD, 2, id="python_later_write_add"),
        *(
            pytest.param(name, "point", change, number, id=case_id, marks=repeats_earlier_encoding)
            for name, change, number, case_id in [
                ("scylla-driver", ADD_FIELD, 1, "python_first_write_add"),
                ("scylla-driver", RENAME_FIELD, 1, "python_rename"),
                ("cassandra-driver", ADD_FIELD, 2, "cassandra_driver_later_write_add"),
            ]
        ),
    ],
)
def test_running_client_writes_a_new_field(
    cluster: LocalCluster,
    schema_session: Session,
    name: str,
    command: str,
    change: str,
    first_checked_number: int,
) -> None:
    schema_session.execute(CREATE_TABLE)
    with run_client(name, cluster.nodes[0]) as client:
        assert client.run_command(f"{command} 0 {WRITE_POINT}") == "ok"
        schema_session.execute(change)
        for number in range(1, 8):
            answer = client.run_command(f"{command} {number} {WRITE_POINT}")
            if (command, number) == ("batch", 1):
                assert "send the request again" in answer
                continue
            assert answer == "ok"
            rows = select_rows(schema_session, "SELECT position.x, position.y FROM t")
            if number >= first_checked_number:
                assert_promise(rows == [(number, number)], f"number={number}, rows={rows}")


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


@repeats_earlier_encoding
def test_new_nodejs_connection_refuses_the_earlier_field_name(
    cluster: LocalCluster, schema_session: Session
) -> None:
    schema_session.execute(CREATE_TABLE)
    schema_session.execute("ALTER TYPE point RENAME x TO z")
    with run_client("nodejs", cluster.nodes[0]) as client:
        answer = client.run_command(f"point 1 {WRITE_POINT}")
    rows = select_rows(schema_session, "SELECT position.z FROM t")
    assert_promise(rows != [(None,)], f"answer={answer}, rows={rows}")


def test_omitted_key_field_of_nodejs_is_null(
    cluster: LocalCluster, schema_session: Session
) -> None:
    schema_session.execute("CREATE TABLE t (k frozen<point> PRIMARY KEY, v int)")
    with run_client("nodejs", cluster.nodes[0]) as client:
        assert client.run_command("point 1 UPDATE t SET v = 7 WHERE k = ?") == "ok"
    assert select_rows(schema_session, "SELECT v FROM t WHERE k = {x: 1}") == [(7,)]
