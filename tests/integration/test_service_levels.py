"""Service levels, and the bulk class that they select."""

import secrets
import time
from collections.abc import Iterator
from dataclasses import dataclass

import pytest
from cassandra import ConsistencyLevel, InvalidRequest, ReadTimeout, Unauthorized, WriteTimeout
from cassandra.auth import PlainTextAuthProvider
from cassandra.cluster import Session
from cassandra.protocol import SyntaxException
from cassandra.query import BatchStatement, BatchType, SimpleStatement
from cassandra.util import Duration

from faults.injection import pause_node
from harness.certificates import write_secret
from harness.cluster import ClusterOptions, LocalCluster, create_keyspace, run_cluster, select_rows

PASSWORD = secrets.token_hex(8)
CORE_COUNT = ClusterOptions.node_count * ClusterOptions.cores_per_node


@dataclass
class SecuredCluster:
    cluster: LocalCluster
    superuser: Session

    def log_in_as_new_role(self, role: str) -> Session:
        self.superuser.execute(f"CREATE ROLE {role} WITH PASSWORD = '{PASSWORD}' AND LOGIN = true")
        self.superuser.execute(f"GRANT ALL ON KEYSPACE shop TO {role}")
        session = self.cluster.open_session(auth_provider=PlainTextAuthProvider(role, PASSWORD))
        session.set_keyspace("shop")
        return session

    def count_bulk_requests(self) -> float:
        name = "widecore_cql_bulk_queue_delay_seconds_count"
        return sum(node.sum_metric(name) for node in self.cluster.nodes)


@pytest.fixture(scope="module")
def secured(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SecuredCluster]:
    directory = tmp_path_factory.mktemp("service_levels")
    settings = {
        "superuser_password_file": write_secret(directory / "password", PASSWORD),
        "cluster_secret_file": write_secret(directory / "secret", secrets.token_hex(16)),
        "read_timeout_ms": 60_000,
        "write_timeout_ms": 60_000,
    }
    with run_cluster(directory, ClusterOptions(settings=settings)) as cluster:
        superuser = cluster.open_session(auth_provider=PlainTextAuthProvider("admin", PASSWORD))
        create_keyspace(superuser, "shop")
        superuser.execute("CREATE TABLE items (k int PRIMARY KEY, v int)")
        yield SecuredCluster(cluster, superuser)


def test_levels_are_created_altered_attached_and_dropped(secured: SecuredCluster) -> None:
    session = secured.superuser
    session.execute("CREATE ROLE analyst")
    session.execute("CREATE SERVICE LEVEL olap WITH timeout = 90s AND workload_type = 'batch'")
    session.execute("CREATE SERVICE_LEVEL IF NOT EXISTS olap WITH timeout = 1s")
    session.execute("CREATE SERVICE LEVEL plain")
    assert select_rows(session, "LIST ALL SERVICE LEVELS") == [
        ("olap", Duration(0, 0, 90 * 10**9), "batch"),
        ("plain", None, None),
    ]
    session.execute("ALTER SERVICE LEVEL olap WITH timeout = null")
    assert select_rows(session, "LIST SERVICE LEVEL olap") == [("olap", None, "batch")]

    session.execute("ATTACH SERVICE LEVEL plain TO analyst")
    session.execute("ATTACH SERVICE_LEVEL olap TO analyst")
    assert select_rows(session, "LIST ALL ATTACHED SERVICE LEVELS") == [("analyst", "olap")]
    session.execute("ALTER SERVICE LEVEL olap WITH timeout = 500ms")
    assert select_rows(session, "LIST EFFECTIVE SERVICE LEVEL OF analyst") == [
        ("workload_type", "olap", "batch"),
        ("timeout", "olap", "500ms"),
    ]
    session.execute("DETACH SERVICE LEVEL FROM analyst")
    assert select_rows(session, "LIST ATTACHED SERVICE LEVEL OF analyst") == []

    session.execute("ATTACH SERVICE LEVEL olap TO analyst")
    session.execute("DROP SERVICE LEVEL olap")
    session.execute("DROP SERVICE LEVEL IF EXISTS olap")
    session.execute("CREATE SERVICE LEVEL olap")
    assert select_rows(session, "LIST ALL ATTACHED SERVICE LEVELS") == []


@pytest.mark.parametrize(
    ("statement", "error", "message"),
    [
        ("CREATE SERVICE LEVEL existing", InvalidRequest, "already exists"),
        ("CREATE SERVICE LEVEL ''", InvalidRequest, "1 to 128 bytes"),
        ("CREATE SERVICE LEVEL x WITH timeout = 0ms", InvalidRequest, "at least 1ms"),
        ("CREATE SERVICE LEVEL x WITH timeout = -1s", InvalidRequest, "at least 1ms"),
        ("CREATE SERVICE LEVEL x WITH timeout = 1d1s", InvalidRequest, "less than 24h"),
        ("CREATE SERVICE LEVEL x WITH timeout = 5", SyntaxException, "a duration"),
        ("CREATE SERVICE LEVEL x WITH timeout = 1s AND timeout = 2s", SyntaxException, "repeats"),
        ("CREATE SERVICE LEVEL x WITH workload_type = 'fast'", InvalidRequest, "'fast'"),
        ("CREATE SERVICE LEVEL x WITH shares = 100", InvalidRequest, "SHARES"),
        ("ALTER SERVICE LEVEL missing WITH timeout = 1s", InvalidRequest, "does not exist"),
        ("ALTER SERVICE LEVEL existing", SyntaxException, "WITH"),
        ("DROP SERVICE LEVEL missing", InvalidRequest, "does not exist"),
        ("ATTACH SERVICE LEVEL missing TO nobody", InvalidRequest, "level missing does not"),
        ("ATTACH SERVICE LEVEL existing TO nobody", InvalidRequest, "role nobody does not"),
        ("ATTACH SERVICE LEVEL existing TO admin", InvalidRequest, "built-in"),
        ("DETACH SERVICE LEVEL FROM nobody", InvalidRequest, "does not exist"),
        ("LIST SERVICE LEVEL missing", InvalidRequest, "does not exist"),
        ("LIST EFFECTIVE SERVICE LEVEL OF nobody", InvalidRequest, "does not exist"),
    ],
)
def test_bad_statement_changes_nothing(
    secured: SecuredCluster, statement: str, error: type[Exception], message: str
) -> None:
    session = secured.superuser
    session.execute("CREATE SERVICE LEVEL IF NOT EXISTS existing")
    levels = select_rows(session, "LIST ALL SERVICE LEVELS")
    with pytest.raises(error, match=message):
        session.execute(statement)
    assert select_rows(session, "LIST ALL SERVICE LEVELS") == levels


def test_only_a_superuser_manages_levels(secured: SecuredCluster) -> None:
    clerk = secured.log_in_as_new_role("clerk")
    secured.superuser.execute("CREATE SERVICE LEVEL clerk")
    for statement in (
        "CREATE SERVICE LEVEL own",
        "ALTER SERVICE LEVEL clerk WITH timeout = 1s",
        "DROP SERVICE LEVEL clerk",
        "ATTACH SERVICE LEVEL clerk TO clerk",
        "DETACH SERVICE LEVEL FROM clerk",
        "LIST SERVICE LEVEL clerk",
        "LIST ALL ATTACHED SERVICE LEVELS",
    ):
        with pytest.raises(Unauthorized):
            clerk.execute(statement)
    assert select_rows(clerk, "LIST ATTACHED SERVICE LEVEL OF clerk") == []


def test_batch_level_applies_to_an_open_connection(secured: SecuredCluster) -> None:
    loader = secured.log_in_as_new_role("loader")
    insert = loader.prepare("INSERT INTO items (k, v) VALUES (?, 1)")
    select = loader.prepare("SELECT v FROM items WHERE k = ?")
    secured.superuser.execute("CREATE SERVICE LEVEL loading WITH workload_type = 'batch'")
    secured.superuser.execute("ATTACH SERVICE LEVEL loading TO loader")
    for statement in (
        insert.bind((1,)),
        select.bind((1,)),
        "INSERT INTO items (k, v) VALUES (2, 1)",
        BatchStatement(BatchType.UNLOGGED).add(insert, (3,)),
    ):
        count_before = secured.count_bulk_requests()
        # The first execution of a read on each core is of the class for large reads.
        for _ in range(CORE_COUNT + 1):
            loader.execute(statement)
        assert secured.count_bulk_requests() > count_before, statement
    assert select_rows(loader, "SELECT v FROM items WHERE k IN (1, 2, 3)") == [(1,)] * 3

    secured.superuser.execute("DETACH SERVICE LEVEL FROM loader")
    count_before = secured.count_bulk_requests()
    for _ in range(CORE_COUNT + 1):
        loader.execute(select, (1,))
    assert secured.count_bulk_requests() == count_before


def test_timeout_replaces_the_configured_ones(secured: SecuredCluster) -> None:
    bidder = secured.log_in_as_new_role("bidder")
    secured.superuser.execute("CREATE SERVICE LEVEL bidding WITH timeout = 50ms")
    secured.superuser.execute("ATTACH SERVICE LEVEL bidding TO bidder")
    coordinator, frozen_node = secured.cluster.nodes[:2]
    host = next(host for host in bidder.hosts if host.address == coordinator.address)

    def measure_timeout_s(text: str) -> float:
        statement = SimpleStatement(text, consistency_level=ConsistencyLevel.ALL)
        start_time = time.monotonic()
        # The driver would raise OperationTimedOut before the configured 60 s.
        with pytest.raises((ReadTimeout, WriteTimeout)):
            bidder.execute(statement, host=host, timeout=30)
        return time.monotonic() - start_time

    with pause_node(frozen_node):
        measure_timeout_s("INSERT INTO items (k, v) VALUES (4, 1)")
        measure_timeout_s("SELECT v FROM items WHERE k = 4")
        assert measure_timeout_s("SELECT v FROM items WHERE k = 4 USING TIMEOUT 200ms") >= 0.2


def test_levels_survive_a_crash_of_all_nodes(secured: SecuredCluster) -> None:
    secured.superuser.execute("CREATE ROLE exporter")
    secured.superuser.execute("CREATE SERVICE LEVEL exporting WITH timeout = 500ms")
    secured.superuser.execute("ATTACH SERVICE LEVEL exporting TO exporter")
    for node in secured.cluster.nodes:
        node.kill_process()
    secured.cluster.start_all_nodes()
    provider = PlainTextAuthProvider("admin", PASSWORD)
    secured.superuser = secured.cluster.open_session(auth_provider=provider)
    options = select_rows(secured.superuser, "LIST EFFECTIVE SERVICE LEVEL OF exporter")
    assert ("timeout", "exporting", "500ms") in options
    secured.superuser.execute("DROP ROLE exporter")
    secured.superuser.execute("DROP SERVICE LEVEL exporting")
