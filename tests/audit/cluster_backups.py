"""A table is saved and restored while one node after another is paused, isolated or killed."""

import subprocess
import tempfile
import uuid
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager

from audit.context import Context, sleep_between
from faults.injection import pause_node
from harness.cluster import BINARY, Node, create_keyspace
from harness.load import CREATE_TABLE, find_wrong_keys, write_records

KEYS = range(20000)
Fault = Callable[[Node], AbstractContextManager[object]]


def restore_cluster_backup(context: Context) -> None:
    @contextmanager
    def crash_node(node: Node) -> Iterator[None]:
        node.kill_process()
        yield
        context.start_node(node)

    def run_with_fault(fault: Fault, *arguments: str) -> None:
        coordinator, faulty_node = context.draw_members()[:2]
        command = [str(BINARY), "backup", "--host", coordinator.address, *arguments]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            sleep_between(0.05, 0.3)
            with fault(faulty_node):
                sleep_between(1, 6)
        if process.returncode != 0:
            context.add_violations([f"{command} has exited with status {process.returncode}"])
        context.wait_until_healthy()

    keyspace = f"backups_{uuid.uuid4().hex}"
    session = context.cluster.open_session()
    create_keyspace(session, keyspace)
    session.execute(CREATE_TABLE)
    write_records(session, KEYS)
    for fault in (pause_node, context.isolate_node, crash_node):
        with tempfile.TemporaryDirectory(dir=context.cluster.directory) as directory:
            flags = (f"--location=file://{directory}", f"--keyspace={keyspace}")
            run_with_fault(fault, "create", *flags, "--segment-bytes=4096")
            context.cluster.open_session().execute(f"DROP KEYSPACE {keyspace}")
            run_with_fault(fault, "restore", *flags)
        session = context.cluster.open_session()
        session.set_keyspace(keyspace)
        if wrong_keys := find_wrong_keys(session, KEYS):
            context.add_violations([f"the restored table has {len(wrong_keys)} wrong keys"])
    session.execute(f"DROP KEYSPACE {keyspace}")
    context.cluster.close_sessions()
