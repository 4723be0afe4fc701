"""Drivers that encode an object by its field names store all of its fields."""

import pytest
from cassandra.cluster import Session

from drivers.client_program import run_client
from harness.cluster import LocalCluster, create_keyspace, select_rows

WRITE_POINT = "UPDATE t SET position = ? WHERE k = 1"
ADD_FIELD = "ALTER TYPE point ADD y bigint"
RENAME_FIELD = "ALTER TYPE point RENAME w TO y"


class LostFieldError(Exception):
    """An acknowledged write stored null for a field that the application gave."""


repeats_earlier_encoding = pytest.mark.xfail(
    raises=LostFieldError,
    strict=True,
    reason="the request equals that of an application without the field; see docs/drivers.md",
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
        pytest.param("nodejs", "batch", RENAME_FIELD, 2, id="nodejs_later_batch_rename"),
        pytest.param("scylla-driver", "point", ADD_FIELD, 2, id="python_later_write_add"),
        pytest.param(
            "nodejs",
            "batch",
            RENAME_FIELD,
            1,
            id="nodejs_first_batch_rename",
            marks=repeats_earlier_encoding,
        ),
        pytest.param(
            "scylla-driver",
            "point",
            ADD_FIELD,
            1,
            id="python_first_write_add",
            marks=repeats_earlier_encoding,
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
    schema_session.execute("CREATE TABLE t (k int PRIMARY KEY, position frozen<point>)")
    with run_client(name, cluster.nodes[0]) as client:
        assert client.run_command(f"{command} 0 {WRITE_POINT}") == "ok"
        schema_session.execute(change)
        for number in range(1, 8):
            answer = client.run_command(f"{command} {number} {WRITE_POINT}")
            if (command, change, number) == ("batch", ADD_FIELD, 1):
                assert "send the request again" in answer
                continue
            assert answer == "ok"
            rows = select_rows(schema_session, "SELECT position.x, position.y FROM t")
            if number >= first_checked_number and rows != [(number, number)]:
                raise LostFieldError(f"number={number}, rows={rows}")


def test_omitted_key_field_of_nodejs_is_null(
    cluster: LocalCluster, schema_session: Session
) -> None:
    schema_session.execute("CREATE TABLE t (k frozen<point> PRIMARY KEY, v int)")
    with run_client("nodejs", cluster.nodes[0]) as client:
        assert client.run_command("point 1 UPDATE t SET v = 7 WHERE k = ?") == "ok"
    assert select_rows(schema_session, "SELECT v FROM t WHERE k = {x: 1}") == [(7,)]
