"""SIGHUP."""

import re
import signal
from collections.abc import Callable
from pathlib import Path

import pytest

from harness.cluster import ClusterOptions, LocalCluster, Node, run_widecore, wait_until
from harness.frames import Frame, Opcode, RawConnection
from harness.load import create_records_table


def reload_settings(node: Node, **settings: object) -> str:
    """Edits the node's file, sends SIGHUP, and returns the log of the reload."""
    path = node.directory / "widecore.yaml"
    text = path.read_text()
    for name, value in settings.items():
        text = re.sub(rf"^{name}:.*$", f"{name}: {value}", text, flags=re.MULTILINE)
    path.write_text(text)
    offset = len(node.read_log())
    node.send_signal(signal.SIGHUP)
    wait_until(
        lambda: not node.is_running() or " the configuration" in node.read_log()[offset:],
        "the reload is logged",
    )
    assert node.is_running()
    return node.read_log()[offset:]


def test_reloadable_settings_apply_and_the_others_are_named(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1))
    [node] = cluster.nodes
    session = create_records_table(cluster.open_session(), replication_factor=1)
    log = reload_settings(node, max_connections=1, dropped_table_retention_s=0, rack="rack9")
    assert "applied changes: max_connections=1, dropped_table_retention_s=0" in log
    assert "'rack' stays 'rack1'; its new value 'rack9' needs a restart" in log
    with pytest.raises(OSError), RawConnection(node.address) as connection:
        connection.exchange_frame(Frame(Opcode.OPTIONS))
    session.execute("TRUNCATE records")
    assert node.run_admin_command("list-snapshots") == {}

    log = reload_settings(node, max_connections=100, log_level="loud")
    assert "nothing changes" in log
    assert "'log_level' has invalid value 'loud'" in log
    assert "applied changes: max_connections=100" in reload_settings(node, log_level="info")
    with RawConnection(node.address) as connection:
        connection.exchange_frame(Frame(Opcode.OPTIONS))
    node.send_signal(signal.SIGTERM)
    wait_until(lambda: "node stopped" in node.read_log(), "the node has drained")


def test_blank_file_changes_nothing(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    options = ClusterOptions(node_count=1, settings={"dropped_table_retention_s": 604800})
    [node] = start_cluster(options).nodes
    path = node.directory / "widecore.yaml"
    original_text = path.read_text()
    for text in ("", "\n"):
        path.write_text(text)
        assert "nothing changes" in reload_settings(node)
    path.write_text(original_text)


def test_password_file_is_read_again(
    start_cluster: Callable[[ClusterOptions], LocalCluster], tmp_path: Path
) -> None:
    def write_password(name: str, password: str) -> Path:
        (tmp_path / name).touch(mode=0o600)
        (tmp_path / name).write_text(password)
        return tmp_path / name

    def can_log_in(password: str) -> bool:
        login = ["--host", node.address, "--password-file", write_password("client", password)]
        return (
            run_widecore(
                "admin", *login, "--allow-plaintext-password", "status", check=False
            ).returncode
            == 0
        )

    settings = {"superuser_password_file": write_password("server", "first")}
    [node] = start_cluster(ClusterOptions(node_count=1, settings=settings)).nodes
    write_password("server", "")
    assert "stay in use" in reload_settings(node)
    assert can_log_in("first")
    with RawConnection(node.address) as session:
        session.send_startup(Opcode.AUTHENTICATE)
        assert session.send_credentials("admin", "first").opcode == Opcode.AUTH_SUCCESS
        for password, expected_opcode in (("first", Opcode.SUPPORTED), ("second", Opcode.ERROR)):
            write_password("server", password)
            reload_settings(node)
            assert session.exchange_frame(Frame(Opcode.OPTIONS)).opcode == expected_opcode
        assert session.is_closed_by_server()
    assert [can_log_in("first"), can_log_in("second")] == [False, True]
