"""The unchanged cqlsh."""

import os
import subprocess
import sys
from pathlib import Path

from cassandra.cluster import Session

from harness.cluster import LocalCluster, create_keyspace, select_rows


def run_cqlsh(address: str, script: str, directory: Path) -> str:
    result = subprocess.run(
        [Path(sys.executable).with_name("cqlsh"), address],
        input=script,
        cwd=directory,
        env={**os.environ, "HOME": str(directory)},
        capture_output=True,
        text=True,
        check=False,
    )
    assert (result.returncode, result.stderr) == (0, "")
    return result.stdout


def test_cqlsh_creates_describes_and_selects(shared_cluster: LocalCluster, tmp_path: Path) -> None:
    script = """
        CREATE KEYSPACE shop WITH replication = {'class':'SimpleStrategy', 'replication_factor':3};
        USE shop;
        CONSISTENCY QUORUM;
        CREATE TABLE items (id int PRIMARY KEY, name text);
        INSERT INTO items (id, name) VALUES (1, 'teapot');
        SELECT * FROM items;
        DESCRIBE KEYSPACES;
        DESCRIBE TABLE items;
    """
    output = run_cqlsh(shared_cluster.nodes[0].address, script, tmp_path)
    for expected_text in ["1 | teapot", "(1 rows)", "system_schema", "CREATE TABLE shop.items"]:
        assert expected_text in output


def test_cqlsh_is_told_that_tracing_is_not_supported(
    shared_cluster: LocalCluster, tmp_path: Path
) -> None:
    script = "TRACING ON; SELECT key FROM system.local;\n"
    output = run_cqlsh(shared_cluster.nodes[0].address, script, tmp_path)
    assert "(1 rows)" in output and "Tracing is not supported" in output


def test_cqlsh_restores_a_described_schema_and_copied_rows(
    shared_cluster: LocalCluster, tmp_path: Path
) -> None:
    address = shared_cluster.nodes[0].address
    session = shared_cluster.open_session()
    create_keyspace(session, "dump")
    session.execute("CREATE TYPE point (x int, y text)")
    session.execute(
        "CREATE TABLE t (p int, c text, m map<text, int>, u frozen<point>, PRIMARY KEY (p, c))"
    )
    insert = session.prepare("INSERT INTO t (p, c, m, u) VALUES (?, ?, ?, ?)")
    for key in range(200):
        session.execute(insert, (key // 4, f'a,"{key}"', {"k": key}, (key, "y")))
    expected_rows = list(session.execute("SELECT JSON * FROM t"))

    options = "WITH NUMPROCESSES = 2"
    run_cqlsh(address, f"CONSISTENCY QUORUM; COPY dump.t TO 'rows.csv' {options};", tmp_path)
    schema = run_cqlsh(address, "DESCRIBE KEYSPACE dump;", tmp_path)
    session.execute("DROP KEYSPACE dump")
    run_cqlsh(
        address, f"{schema}\nCONSISTENCY QUORUM; COPY dump.t FROM 'rows.csv' {options};", tmp_path
    )
    assert list(session.execute("SELECT JSON * FROM dump.t")) == expected_rows


def test_cqlsh_lists_roles_and_permissions(shared_cluster: LocalCluster, tmp_path: Path) -> None:
    address = shared_cluster.nodes[0].address
    run_cqlsh(address, "CREATE ROLE bidder; GRANT SELECT ON ALL KEYSPACES TO bidder;", tmp_path)
    assert "bidder | False | False" in run_cqlsh(address, "LIST ROLES;", tmp_path)
    assert "SELECT" in run_cqlsh(address, "LIST ALL PERMISSIONS OF bidder;", tmp_path)


def test_cqlsh_describes_exports_and_imports_counters(
    session: Session, shared_cluster: LocalCluster, tmp_path: Path
) -> None:
    address, keyspace = shared_cluster.nodes[0].address, session.keyspace
    session.execute("CREATE TABLE t (p int, c int, a counter, PRIMARY KEY (p, c))")
    expected_rows = [(1, c, 100 * c - 250) for c in range(50)]
    for p, c, delta in expected_rows:
        session.execute(
            session.prepare("UPDATE t SET a = a + ? WHERE p = ? AND c = ?"), (delta, p, c)
        )
    prefix, options = f"USE {keyspace}; CONSISTENCY QUORUM;", "WITH NUMPROCESSES = 2"
    run_cqlsh(address, f"{prefix} COPY t TO 'rows.csv' {options};", tmp_path)
    schema = run_cqlsh(address, f"DESCRIBE TABLE {keyspace}.t;", tmp_path)
    assert "a counter" in schema
    session.execute("DROP TABLE t")
    run_cqlsh(address, f"{schema}\n{prefix} COPY t FROM 'rows.csv' {options};", tmp_path)
    assert select_rows(session, "SELECT * FROM t") == expected_rows
