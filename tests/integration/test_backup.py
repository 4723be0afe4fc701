"""Snapshots, by command and from DROP and TRUNCATE, and their restore."""

import shutil
from collections.abc import Callable

from cassandra.cluster import Session

from harness.cluster import ClusterOptions, LocalCluster, Node, run_widecore, select_rows
from harness.load import WriteLoad, create_records_table, find_wrong_keys, write_records

SELECT_ALL = "SELECT k, c, a, s, tags, home, writetime(a), ttl(z) FROM ks.mixed"


def get_admin_error(node: Node, *arguments: object) -> str:
    result = run_widecore("admin", "--host", node.address, *arguments, check=False)
    assert result.returncode != 0
    return result.stderr


def fill_mixed_table(session: Session) -> None:
    session.execute("CREATE TYPE place (city text)")
    session.execute(
        "CREATE TABLE mixed (k int, c int, dropped int, z int, s int STATIC, PRIMARY KEY (k, c))"
        " WITH CLUSTERING ORDER BY (c DESC)"
    )
    session.execute("INSERT INTO mixed (k, c, dropped) VALUES (0, 0, 1)")
    # The columns now have other ids than in a table that is created with all of them.
    session.execute("ALTER TABLE mixed DROP dropped")
    session.execute("ALTER TABLE mixed ADD (a text, tags set<int>, home frozen<place>)")
    insert = session.prepare("INSERT INTO mixed (k, c, a, s, tags, home) VALUES (?, ?, ?, ?, ?, ?)")
    for key, row_count in enumerate([5, 5, 5, 400]):
        for row in range(row_count):
            session.execute(insert, (key, row, f"{row}" * 500, key, {key, row}, ("city",)))


def test_restore_into_a_cluster_of_another_size(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    source = start_cluster(ClusterOptions(node_count=4, cores_per_node=1))
    session = create_records_table(source.open_session())
    fill_mixed_table(session)
    # This snapshot holds the rows that are deleted next.
    snapshots = [source.nodes[0].run_admin_command("snapshot", "--name=before")]
    session.execute("DELETE FROM mixed WHERE k = 1")
    session.execute("DELETE FROM mixed WHERE k = 3 AND c > 10 AND c < 200")
    session.execute("DELETE a FROM mixed WHERE k = 2 AND c = 2")
    session.execute("UPDATE mixed SET tags = tags - {0} WHERE k = 0 AND c = 1")
    expected_rows = select_rows(session, SELECT_ALL)
    assert len(expected_rows) == 221
    with WriteLoad(session) as load:
        load.wait_for_writes(1000)
        expected_keys = load.acknowledged_keys[:]
        snapshots += [node.run_admin_command("snapshot", "--name=after") for node in source.nodes]
    assert "already exists" in get_admin_error(source.nodes[0], "snapshot", "--name=after")
    assert "snapshot name" in get_admin_error(source.nodes[0], "snapshot", "--name=../outside")
    source.close_sessions()
    source.run_cluster_command("stop")

    target = start_cluster(ClusterOptions(node_count=3, cores_per_node=2))
    node = target.nodes[0]
    for index, snapshot in enumerate(snapshots):
        shutil.copytree(snapshot["directory"], node.data_directory / f"snapshots/{index}")
    assert "schema.cql" in get_admin_error(node, "restore", "--name=0")
    session = target.open_session()
    for statement in (node.data_directory / "snapshots/0/schema.cql").read_text().split(";")[:-1]:
        session.execute(statement)
    for index in reversed(range(len(snapshots))):
        node.run_admin_command("restore", f"--name={index}")
    session.set_keyspace("ks")
    assert select_rows(session, SELECT_ALL) == expected_rows
    assert find_wrong_keys(session, expected_keys) == []

    data_file = node.data_directory / "snapshots/1/core0.data"
    contents = data_file.read_bytes()
    data_file.write_bytes(contents[:20] + bytes([contents[20] ^ 1]) + contents[21:])
    assert "checksum" in get_admin_error(node, "restore", "--name=1")
    data_file.write_bytes(contents[:-4096])
    assert "expected" in get_admin_error(node, "restore", "--name=1")


def test_drop_and_truncate_are_undone_from_their_snapshots(cluster: LocalCluster) -> None:
    session = create_records_table(cluster.open_session(cluster.nodes[0]))
    fill_mixed_table(session)
    session.execute("CREATE TABLE scratch (k int PRIMARY KEY) WITH allow_auto_snapshot = false")
    write_records(session, range(500))
    cluster.nodes[0].run_admin_command("flush")
    write_records(session, range(500, 1000))
    expected_rows = select_rows(session, SELECT_ALL)
    session.execute("DROP TABLE scratch")
    session.execute("TRUNCATE records")
    # One node crashes just after the TRUNCATE, and learns of the DROP only after its restart.
    cluster.nodes[2].kill_process()
    session.execute("DROP TABLE mixed")
    cluster.start_node(cluster.nodes[2])
    assert select_rows(session, "SELECT key FROM records") == []

    names = cluster.nodes[0].wait_for_snapshots(2)
    assert [name.rsplit("-", 1)[0] for name in names] == ["dropped-ks-mixed", "dropped-ks-records"]
    script = (cluster.nodes[0].data_directory / "snapshots" / names[0] / "schema.cql").read_text()
    session.execute(script[script.index("CREATE TABLE") :])
    for node in cluster.nodes:
        assert node.wait_for_snapshots(2) == names
        for name in names:
            node.run_admin_command("restore", f"--name={name}")
    assert select_rows(session, SELECT_ALL) == expected_rows
    assert find_wrong_keys(session, range(1000)) == []
    cluster.nodes[1].run_admin_command("check-restore")

    node = cluster.nodes[0]
    listing = run_widecore("admin", "--host", node.address, "list-snapshots").stdout
    assert names[0] in listing
    assert " h\n" in listing
    node.run_admin_command("delete-snapshot", f"--name={names[0]}")
    assert node.wait_for_snapshots(1) == names[1:]
    assert "does not exist" in get_admin_error(node, "delete-snapshot", f"--name={names[0]}")
