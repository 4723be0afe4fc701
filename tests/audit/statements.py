"""Schema changes and logged batches, which the recorder does not send."""

import itertools
import random
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cassandra import ConsistencyLevel
from cassandra.query import SimpleStatement

from audit.context import Context
from faults.client import OUTCOMES_BY_ERROR_CODE, complete_handshake
from faults.history import Outcome
from harness.cluster import Node, select_rows, wait_until
from harness.frames import Opcode, RawConnection, make_query_frame

PARTS_PER_BATCH = 4


def execute_statement(node: Node, text: str) -> Outcome:
    outcome = Outcome.REFUSED
    try:
        with RawConnection(node.address, timeout_s=15) as connection:
            complete_handshake(connection)
            outcome = Outcome.UNKNOWN
            response = connection.exchange_frame(make_query_frame(text, level="QUORUM"))
    except OSError:
        return outcome
    if response.opcode == Opcode.RESULT:
        return Outcome.OK
    return OUTCOMES_BY_ERROR_CODE.get(response.get_error_code(), Outcome.UNKNOWN)


def record_statements_during(
    context: Context,
    inject_faults: Callable[[Context], None],
    format_statement: Callable[[int], str],
    interval_s: float,
) -> dict[int, Outcome]:
    """Sends numbered statements through every member, and returns their outcomes."""
    outcomes: dict[int, Outcome] = {}
    numbers, stop_event = itertools.count(), threading.Event()

    def send_statements(node: Node) -> None:
        while not stop_event.wait(random.uniform(0, 2 * interval_s)):
            number = next(numbers)
            outcomes[number] = execute_statement(node, format_statement(number))

    nodes = context.members * 4
    with ThreadPoolExecutor(len(nodes)) as executor:
        senders = executor.map(send_statements, nodes)
        try:
            inject_faults(context)
        finally:
            stop_event.set()
        list(senders)
    print("  outcomes", dict(Counter(outcome.name for outcome in outcomes.values())))
    assert Outcome.OK in outcomes.values(), "no statement succeeded"
    return outcomes


def check_applied_statements(outcomes: dict[int, Outcome], applied_numbers: set[int]) -> None:
    for number, outcome in outcomes.items():
        is_applied = number in applied_numbers
        assert outcome != (Outcome.REFUSED if is_applied else Outcome.OK), (
            f"statement {number} has outcome {outcome.name} and is_applied={is_applied}"
        )


def change_schema_during(context: Context, inject_faults: Callable[[Context], None]) -> None:
    """Adds columns to the table under load, and creates other tables."""

    def format_change(number: int) -> str:
        if number % 4 == 0:
            return f"ALTER TABLE audit.rows ADD added_{number} int"
        return f"CREATE TABLE audit.table_{number} (added_{number} int PRIMARY KEY)"

    outcomes = record_statements_during(context, inject_faults, format_change, interval_s=2)
    sessions = [context.cluster.open_session(node) for node in context.members]
    query = "SELECT column_name FROM system_schema.columns WHERE keyspace_name = 'audit'"

    def list_distinct_schemas() -> set[frozenset[str]]:
        return {frozenset(name for (name,) in select_rows(each, query)) for each in sessions}

    wait_until(lambda: len(list_distinct_schemas()) == 1, "all nodes have the same columns")
    names = [name for name in list_distinct_schemas().pop() if name.startswith("added_")]
    check_applied_statements(outcomes, {int(name.removeprefix("added_")) for name in names})
    context.cluster.close_sessions()


def send_logged_batches_during(context: Context, inject_faults: Callable[[Context], None]) -> None:
    def format_batch(number: int) -> str:
        inserts = (
            f"INSERT INTO audit.batch_parts (number, part) VALUES ({number}, {part});"
            for part in range(PARTS_PER_BATCH)
        )
        return f"BEGIN BATCH {' '.join(inserts)} APPLY BATCH"

    definition = (
        "CREATE TABLE audit.batch_parts (number int, part int, PRIMARY KEY ((number, part)))"
    )
    assert execute_statement(context.members[0], definition) == Outcome.OK
    outcomes = record_statements_during(context, inject_faults, format_batch, interval_s=0.003)
    session = context.cluster.open_session()
    query = SimpleStatement(
        "SELECT number FROM audit.batch_parts", consistency_level=ConsistencyLevel.ALL
    )

    def count_parts() -> Counter[int]:
        return Counter(number for (number,) in select_rows(session, query))

    wait_until(lambda: set(count_parts().values()) == {PARTS_PER_BATCH}, "no batch is partial")
    check_applied_statements(outcomes, set(count_parts()))
    context.cluster.close_sessions()
