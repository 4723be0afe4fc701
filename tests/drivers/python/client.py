"""The commands of client_program.py, for both scylla-driver and cassandra-driver."""

import sys
from types import SimpleNamespace

from cassandra import ConsistencyLevel
from cassandra.cluster import Cluster
from cassandra.policies import FallthroughRetryPolicy
from cassandra.query import PreparedStatement

session = Cluster([sys.argv[1]]).connect("drivers", wait_for_all_pools=True)
statements: dict[str, PreparedStatement] = {}


def prepare_statement(text: str) -> PreparedStatement:
    if text in statements:
        return statements[text]
    statement = statements[text] = session.prepare(text)
    statement.consistency_level = ConsistencyLevel.QUORUM
    statement.fetch_size = 3
    if sys.argv[2:] == ["fallthrough"]:
        statement.retry_policy = FallthroughRetryPolicy()
    return statement


def write_and_read(key: int) -> str:
    insert = prepare_statement("INSERT INTO rows (p, c, v) VALUES (?, ?, ?)")
    for index in range(10):
        session.execute(insert, (key, index, f"v{index}"))
    rows = session.execute(prepare_statement("SELECT c, v FROM rows WHERE p = ?"), (key,))
    return "".join(f"{row.c}={row.v};" for row in rows)


def run_statement(command: str, argument: str, text: str) -> str:
    statement = prepare_statement(text)
    if command == "read":
        row = session.execute(statement).one()
        value = None if row is None else getattr(row, argument)
        return "null" if value is None else str(getattr(value, "x", value))
    number = int(argument)
    # Unlike a tuple, an object may lack fields.
    point = SimpleNamespace(x=number, y=number)
    session.execute(statement, [number if command == "bigint" else point])
    return "ok"


for line in sys.stdin:
    try:
        words = line.strip().split(" ", 2)
        if words[0] == "forget":
            del statements[" ".join(words[1:])]
            print("ok", flush=True)
            continue
        print(write_and_read(int(line)) if len(words) == 1 else run_statement(*words), flush=True)
    except Exception as error:
        print(f"error {error!r}", flush=True)
