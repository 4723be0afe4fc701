"""`widecore migrate` from a Cassandra table with a masked column."""

import secrets
from collections.abc import Iterator
from pathlib import Path

import pytest
from cassandra.auth import PlainTextAuthProvider
from cassandra.cluster import Cluster, NoHostAvailable, Session

from differential.cassandra_cluster import requires_cassandra, run_cassandra
from harness.certificates import write_secret
from harness.cluster import create_keyspace, run_widecore, select_rows, wait_until
from harness.migration import list_table_options

pytestmark = requires_cassandra
JAVA_PROPERTIES = {
    "config.allow_system_properties": "true",
    "superuser_setup_delay_ms": "0",
    "settings.dynamic_data_masking_enabled": "true",
    "settings.authenticator.class_name": "PasswordAuthenticator",
    "settings.authorizer": "CassandraAuthorizer",
}


@pytest.fixture(scope="module")
def source(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Session]:
    """A session of the default superuser."""
    sessions: list[Session] = []

    def log_in(addresses: list[str]) -> bool:
        driver = Cluster(addresses, auth_provider=PlainTextAuthProvider("cassandra", "cassandra"))
        try:
            sessions.append(driver.connect())
        except NoHostAvailable:
            return False
        return True

    options = " ".join(f"-Dcassandra.{name}={value}" for name, value in JAVA_PROPERTIES.items())
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("JAVA_TOOL_OPTIONS", options)
        with run_cassandra(tmp_path_factory.mktemp("masks"), 1, "--heap", "1G") as cassandra:
            wait_until(lambda: log_in(cassandra.addresses), "the default role exists")
            [session] = sessions
            with session.cluster:
                session.default_timeout = 60
                create_keyspace(session, "ks", replication_factor=1)
                session.execute(
                    "CREATE TABLE events (p int PRIMARY KEY, v text MASKED WITH DEFAULT)"
                )
                session.execute("INSERT INTO events (p, v) VALUES (1, 'value')")
                yield session


@pytest.mark.parametrize(
    ("privilege", "may_unmask"),
    [("SELECT_MASKED ON ks.events", False), ("UNMASK ON KEYSPACE ks", True), ("cassandra", True)],
)
def test_masked_column_needs_the_permission_to_unmask(
    source: Session, session: Session, tmp_path: Path, privilege: str, may_unmask: bool
) -> None:
    role, password = f"role_{secrets.token_hex(4)}", secrets.token_hex(8)
    source.execute(f"CREATE ROLE {role} WITH LOGIN = true AND PASSWORD = '{password}'")
    source.execute(f"GRANT SELECT ON ks.events TO {role}")
    source.execute(f"GRANT {privilege} TO {role}")
    session.execute("CREATE TABLE events (p int PRIMARY KEY, v text)")
    options = list_table_options(source, session, tmp_path)
    options.append(f"--source-username={role}")
    options.append(f"--source-password-file={write_secret(tmp_path / 'password', password)}")
    for command in (("copy", "--source-is-read-only", "--row-markers=all"), ("compare",)):
        result = run_widecore("migrate", *command, *options, check=False)
        assert (result.returncode == 0) == may_unmask, result.stderr
        assert ("run GRANT UNMASK" in result.stderr) != may_unmask
    assert select_rows(session, "SELECT * FROM events") == ([(1, "value")] if may_unmask else [])
