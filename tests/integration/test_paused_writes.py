"""A write that waits in the socket of a paused node keeps the time at which it was sent."""

import signal
import time
from collections.abc import Callable

from harness.cluster import ClusterOptions, LocalCluster, create_keyspace, select_rows


def test_copy_that_waited_at_a_paused_node_does_not_restart_its_ttl(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(cores_per_node=1))
    paused_node = cluster.nodes[0]
    session = cluster.open_session(cluster.nodes[1])
    create_keyspace(session, "ks")
    session.execute("CREATE TABLE t (k int PRIMARY KEY, v int)")
    paused_session = cluster.open_session(paused_node)

    paused_node.send_signal(signal.SIGSTOP)
    try:
        copy = paused_session.execute_async("INSERT INTO ks.t (k, v) VALUES (1, 1) USING TTL 1000")
        time.sleep(5)
    finally:
        paused_node.send_signal(signal.SIGCONT)
    copy.result()
    [(remaining_seconds,)] = select_rows(session, "SELECT ttl(v) FROM t WHERE k = 1")
    assert remaining_seconds <= 995
