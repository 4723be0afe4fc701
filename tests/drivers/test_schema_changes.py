"""Running clients of all stock drivers keep their prepared statements across schema changes."""

from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from cassandra.cluster import Session

from drivers.client_program import CLIENTS, ClientProgram, run_client
from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    create_keyspace,
    select_rows,
    wait_until,
)
from harness.releases import PREVIOUS_RELEASE, run_release_cluster, wait_until_upgraded

CREATE_TYPE = "CREATE TYPE point (x bigint)"
CREATE_TABLE = "CREATE TABLE t (k int PRIMARY KEY, score bigint, position frozen<point>)"
WRITE_SCORE = "UPDATE t SET score = ? WHERE k = 1"
WRITE_POINT = "UPDATE t SET position = ? WHERE k = 1"
READ_SCORE = "SELECT score FROM t WHERE k = 1"
READ_POINT = "SELECT position FROM t WHERE k = 1"
READ_ALL = "SELECT * FROM t WHERE k = 1"
STATEMENTS = [WRITE_SCORE, WRITE_POINT, READ_SCORE, READ_POINT, READ_ALL]


class RunningClients:
    """The programs of all drivers, and a session that changes the schema and checks the data."""

    def __init__(self, cluster: LocalCluster, stack: ExitStack) -> None:
        self.cluster = cluster
        self._open_sessions()
        self.create_schema("bigint")
        self.programs: dict[str, ClientProgram] = {
            " ".join(arguments): stack.enter_context(
                run_client(arguments[0], cluster.nodes[0], *arguments[1:])
            )
            for arguments in [*([name] for name in CLIENTS), ["gocql", "skip"], ["rust", "skip"]]
        }
        self._number = 0
        self.check_statements_work()

    def _open_sessions(self) -> None:
        self.cluster.close_sessions()
        self._node_sessions = [self.cluster.open_session(node) for node in self.cluster.nodes]
        self.session: Session = self._node_sessions[0]

    def create_schema(self, type_name: str) -> None:
        create_keyspace(self.session, "drivers")
        self.change_schema(
            *(text.replace("bigint", type_name) for text in (CREATE_TYPE, CREATE_TABLE))
        )

    def change_schema(self, *changes: str, prepares_again: bool = True) -> None:
        for change in changes:
            self.session.execute(change)
        if prepares_again:
            self.prepare_on_all_nodes()

    def prepare_on_all_nodes(self) -> None:
        """Acts as a new client, so that no node lacks a statement of the same text."""
        for session in self._node_sessions:
            session.set_keyspace("drivers")
            for text in STATEMENTS:
                session.prepare(text)

    def read_stored_values(self) -> list[tuple[object, ...]]:
        return select_rows(self.session, "SELECT score, position.x FROM t WHERE k = 1")

    def prepare_python_statements_again(self) -> None:
        """After ALTER TYPE, only the statement that binds the type is refused."""
        for name in ("scylla-driver", "cassandra-driver"):
            assert self.programs[name].run_command(f"forget {WRITE_POINT}") == "ok"

    def check_statements_work(self) -> None:
        for name, program in self.programs.items():
            self._number += 1
            number = self._number
            for command, expected in {
                f"bigint {number} {WRITE_SCORE}": "ok",
                f"point {number} {WRITE_POINT}": "ok",
                f"read score {READ_SCORE}": str(number),
                f"read position {READ_POINT}": str(number),
                f"read score {READ_ALL}": str(number),
                f"read position {READ_ALL}": str(number),
            }.items():
                # Each request may go to another node.
                for _ in range(3):
                    assert program.run_command(command) == expected, (name, command)
            assert self.read_stored_values() == [(number, number)], name

    def check_no_value_is_misread(self) -> None:
        """Requires that score and x have become doubles."""
        for name, program in self.programs.items():
            self.session.execute("UPDATE t SET score = 2.5, position = {x: 2.5} WHERE k = 1")
            for command in (
                f"read score {READ_SCORE}",
                f"read position {READ_POINT}",
                f"read score {READ_ALL}",
            ) * 3:
                answer = program.run_command(command)
                assert answer == "2.5" or answer.startswith("error"), (name, command, answer)
            for command in (f"bigint 7 {WRITE_SCORE}", f"point 7 {WRITE_POINT}") * 3:
                answer = program.run_command(command)
                assert answer == "ok" or answer.startswith("error"), (name, command, answer)
                assert set(self.read_stored_values()[0]) <= {2.5, 7}, (name, command)

    def restart_nodes(self) -> Iterator[None]:
        """Yields after each node, once all drivers can use the cluster without errors."""
        for node in self.cluster.nodes:
            self.cluster.stop_node_safely(node)
            self.cluster.start_node(node)
            node.wait_until_recovered()
            self._open_sessions()
            self.session.set_keyspace("drivers")
            for name, program in self.programs.items():
                command = "read key SELECT key FROM system.local"
                wait_until(
                    lambda: all("local" in program.run_command(command) for _ in range(9)),  # noqa: B023
                    f"{name} has reconnected",
                )
            yield


@pytest.fixture
def clients(cluster: LocalCluster) -> Iterator[RunningClients]:
    with ExitStack() as stack:
        yield RunningClients(cluster, stack)


@pytest.mark.parametrize("prepares_again", [False, True])
def test_compatible_changes_keep_statements_working(
    clients: RunningClients, prepares_again: bool
) -> None:
    for changes in (
        ["ALTER TABLE t ADD added double"],
        ["ALTER TABLE t DROP added", "ALTER TABLE t ADD added text"],
        ["ALTER TABLE t DROP score", "ALTER TABLE t ADD score bigint"],
        ["DROP TABLE t", "DROP TYPE point", CREATE_TYPE, CREATE_TABLE],
        ["ALTER TYPE point ADD y bigint"],
        ["TRUNCATE t"],
    ):
        clients.change_schema(*changes, prepares_again=prepares_again)
        if "y bigint" in changes[0]:
            clients.prepare_python_statements_again()
        clients.check_statements_work()
        if "y bigint" in changes[0]:
            # A Go program has no statement to prepare again, so it must learn of the field.
            assert clients.programs["gocql"].run_command(f"point 9 {WRITE_POINT}") == "ok"
            assert select_rows(clients.session, "SELECT position.y FROM t") == [(9,)]
    clients.change_schema("ALTER TYPE point ADD w text")
    clients.session.execute("UPDATE t SET position = {x: 1, y: 2, w: 'w'} WHERE k = 1")
    for name, program in clients.programs.items():
        assert program.run_command(f"read position {READ_POINT}") == "1", name
    clients.prepare_python_statements_again()
    list(clients.restart_nodes())
    clients.check_statements_work()


def test_type_changes_give_no_wrong_value(clients: RunningClients) -> None:
    clients.change_schema(
        "ALTER TABLE t DROP (score, position)",
        "DROP TYPE point",
        "CREATE TYPE point (x double)",
        "ALTER TABLE t ADD (score double, position frozen<point>)",
    )
    clients.check_no_value_is_misread()
    clients.session.execute("DROP KEYSPACE drivers")
    clients.create_schema("bigint")
    clients.check_statements_work()
    clients.session.execute("DROP KEYSPACE drivers")
    clients.create_schema("double")
    list(clients.restart_nodes())
    clients.check_no_value_is_misread()


def test_statements_outlast_a_rolling_upgrade(tmp_path: Path) -> None:
    with ExitStack() as stack:
        cluster = stack.enter_context(
            run_release_cluster(PREVIOUS_RELEASE, tmp_path, ClusterOptions())
        )
        clients = RunningClients(cluster, stack)
        for index, _ in enumerate(clients.restart_nodes()):
            clients.check_statements_work()
            if index == len(cluster.nodes) - 1:
                break
            clients.change_schema("ALTER TABLE t DROP score", "ALTER TABLE t ADD score text")
            clients.change_schema("ALTER TABLE t DROP score", "ALTER TABLE t ADD score bigint")
            clients.check_statements_work()
        wait_until_upgraded(cluster)
        clients.session.execute("DROP KEYSPACE drivers")
        clients.create_schema("double")
        clients.check_no_value_is_misread()
        clients.session.execute("DROP KEYSPACE drivers")
        clients.create_schema("bigint")
        clients.check_statements_work()


def test_first_row_is_found_behind_skipped_rows(clients: RunningClients) -> None:
    insert = clients.session.prepare(
        f"BEGIN UNLOGGED BATCH {'INSERT INTO t (k, score) VALUES (?, 0);' * 200} APPLY BATCH"
    )
    for start in range(0, 10_000, 200):
        clients.session.execute(insert, range(start, start + 200))
    [*_, (last_key,)] = select_rows(clients.session, "SELECT k FROM t")
    clients.session.execute(f"UPDATE t SET score = 5 WHERE k = {last_key}")
    for name, program in clients.programs.items():
        # The timeout grows until the scan completes.
        timeout_ms, answer = 1, "error"
        while answer.startswith("error") and timeout_ms < 60_000:
            answer = program.run_command(
                "read score SELECT score FROM t WHERE score = 5 ALLOW FILTERING"
                f" USING TIMEOUT {timeout_ms}ms"
            )
            timeout_ms *= 2
        assert answer == "5", name
