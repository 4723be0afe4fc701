"""Schema changes, list appends and large or invalid batches, which the recorder does not send."""

import itertools
import random
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from audit.context import Context
from faults.appends import AppendLoad
from faults.client import classify_response, complete_handshake
from faults.history import Outcome
from harness.cluster import Node, select_rows, wait_until
from harness.frames import RawConnection, make_query_frame


def execute_statement(node: Node, text: str) -> Outcome:
    outcome = Outcome.REFUSED
    try:
        with RawConnection(node.address, timeout_s=15) as connection:
            complete_handshake(connection)
            outcome = Outcome.UNKNOWN
            response = connection.exchange_frame(make_query_frame(text, level="QUORUM"))
    except OSError:
        return outcome
    return classify_response(response)[0]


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


def send_appends_during(context: Context, inject_faults: Callable[[Context], None]) -> None:
    with AppendLoad(context.cluster.open_session(), context.members) as load:
        inject_faults(context)
    print("  outcomes", dict(load.count_outcomes()))
    context.add_violations(load.wait_for_violations())
    context.cluster.close_sessions()
