"""Reads with the Python driver, with and without speculative execution, while a node is frozen."""

import random
import time
from concurrent.futures import Future

from cassandra import ConsistencyLevel
from cassandra.cluster import Session
from cassandra.policies import ConstantSpeculativeExecutionPolicy

from faults.injection import pause_node
from scenarios.context import Context

READ = "SELECT feature, event_time, value FROM fanwise.user_features WHERE user_id = ? LIMIT 4"
READS_PER_SECOND = 100
TIMEOUT_S = 2
SPECULATIVE_DELAY_S = 0.001


class DriverLoad:
    def __init__(self, session: Session, speculates: bool) -> None:
        self._session = session
        self._statement = session.prepare(READ)
        self._statement.is_idempotent = speculates
        self._profile = session.execution_profile_clone_update(
            next(iter(session.cluster.profile_manager.profiles)),
            consistency_level=ConsistencyLevel.QUORUM,
            request_timeout=TIMEOUT_S,
            speculative_execution_policy=ConstantSpeculativeExecutionPolicy(SPECULATIVE_DELAY_S, 1),
        )
        # None for a failed read.
        self._latencies: list[Future[float | None]] = []

    def start_read(self) -> None:
        latency: Future[float | None] = Future()
        self._latencies.append(latency)
        start = time.monotonic()

        def record_latency(value: float | None) -> None:
            if not latency.done():
                latency.set_result(value)

        self._session.execute_async(
            self._statement, (random.randrange(1000),), execution_profile=self._profile
        ).add_callbacks(
            lambda _: record_latency(time.monotonic() - start), lambda _: record_latency(None)
        )

    def summarize_reads(self, prefix: str) -> dict[str, float]:
        """Waits for all reads. A failed one counts with the timeout."""
        outcomes = [latency.result() for latency in self._latencies]
        latencies_ms = sorted(1000 * (outcome or TIMEOUT_S) for outcome in outcomes)
        return {
            f"{prefix}_failed_percent": round(100 * outcomes.count(None) / len(outcomes), 1),
            f"{prefix}_p99_ms": round(latencies_ms[len(outcomes) * 99 // 100], 1),
        }


def compare_driver_settings(context: Context) -> None:
    loads = {
        name: DriverLoad(context.cluster.open_session(), speculates)
        for name, speculates in (("default", False), ("speculative", True))
    }
    with pause_node(context.cluster.nodes[-1]):
        for _ in range(READS_PER_SECOND * context.options.event_s):
            for load in loads.values():
                load.start_read()
                time.sleep(1 / READS_PER_SECOND / len(loads))
        for name, load in loads.items():
            context.notes |= load.summarize_reads(name)
