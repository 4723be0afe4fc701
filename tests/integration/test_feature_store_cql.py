"""The CQL features that feature stores use, through the Python driver."""

from datetime import datetime

import pytest
from cassandra import FunctionFailure, InvalidRequest
from cassandra.cluster import Session
from cassandra.protocol import ConfigurationException

from harness.cluster import LocalCluster, create_keyspace


def test_vectors_survive_a_restart(cluster: LocalCluster) -> None:
    session = cluster.open_session()
    create_keyspace(session, "store")
    session.execute("CREATE TABLE users (id int PRIMARY KEY, embedding vector<float, 768>)")
    embedding = [index / 4 for index in range(768)]
    session.execute(session.prepare("INSERT INTO users (id, embedding) VALUES (1, ?)"), [embedding])
    session.execute("INSERT INTO users (id, embedding) VALUES (2, %s)", [embedding[::-1]])
    with pytest.raises(InvalidRequest, match="expected 3072 bytes"):
        statement = session.prepare("INSERT INTO users (id, embedding) VALUES (1, ?)").bind([None])
        statement.values = [b"\0" * 3068]
        session.execute(statement)
    cluster.close_sessions()
    cluster.run_cluster_command("stop")
    cluster.start_all_nodes()
    session = cluster.open_session()
    query = session.prepare("SELECT embedding FROM store.users WHERE id = ?")
    assert session.execute(query, [1]).one().embedding == embedding
    assert session.execute(query, [2]).one().embedding == embedding[::-1]
    table = session.cluster.metadata.keyspaces["store"].tables["users"]
    assert table.columns["embedding"].cql_type == "vector<float, 768>"
    assert "vector<float, 768>" in session.execute("DESCRIBE store.users").one().create_statement


@pytest.mark.parametrize("type_name", ["vector<text, 2>", "vector<float, 65536>"])
def test_unsupported_vector_is_refused(session: Session, type_name: str) -> None:
    with pytest.raises(InvalidRequest, match="a vector has 1 to 65535 elements of type float"):
        session.execute(f"CREATE TABLE t (p int PRIMARY KEY, v {type_name})")


def test_function_failure_names_the_function(session: Session) -> None:
    with pytest.raises(FunctionFailure, match="division by zero") as failure:
        session.execute("SELECT (decimal)1 % (bigint)0 FROM system.local")
    assert (failure.value.function, failure.value.arg_types) == ("%", ["decimal", "bigint"])


def test_cast_of_a_literal_keeps_its_digits(session: Session) -> None:
    query = "SELECT CAST(9007199254740993.5 AS bigint), CAST(0.10 AS decimal) FROM system.local"
    assert list(map(str, session.execute(query).one())) == ["9007199254740993", "0.10"]


def test_abbreviation_selects_a_repeated_local_time(session: Session) -> None:
    for zone, hour in (("America/Los_Angeles", 8), ("PDT", 8), ("PST", 9)):
        query = f"SELECT (timestamp)'2024-11-03 01:30 {zone}' FROM system.local"
        assert session.execute(query).one()[0] == datetime(2024, 11, 3, hour, 30)


@pytest.mark.parametrize("strategy", ["SimpleStrategy", "NetworkTopologyStrategy"])
def test_replication_factor_has_a_default(session: Session, strategy: str) -> None:
    def change_keyspace(verb: str, entries: str) -> list[str]:
        session.execute(f"{verb} KEYSPACE {strategy} WITH replication = {{'class': {entries}}}")
        query = "SELECT replication FROM system_schema.keyspaces WHERE keyspace_name = %s"
        replication = session.execute(query, [strategy.lower()]).one().replication
        return [factor for key, factor in replication.items() if key != "class"]

    assert change_keyspace("CREATE", f"'{strategy}'") == ["3"]
    session.execute(f"DROP KEYSPACE {strategy}")
    assert change_keyspace("CREATE", f"'{strategy}', 'replication_factor': 2") == ["2"]
    assert change_keyspace("ALTER", f"'{strategy}'") == ["2"]
    other = "NetworkTopologyStrategy" if strategy == "SimpleStrategy" else "SimpleStrategy"
    with pytest.raises(ConfigurationException, match="needs 'replication_factor'"):
        change_keyspace("ALTER", f"'{other}'")
