"""Statements whose right answer differs from Cassandra's, or which would exhaust it."""

import json
import re
from collections.abc import Iterator

import pytest

from differential.client import Request, WireClient
from differential.comparison import open_keyspace
from harness.cluster import LocalCluster

WRITE_TIMEOUT = 0x1100
FUNCTION_FAILURE = 0x1400
SYNTAX_ERROR = 0x2000
INVALID_ERROR = 0x2200


@pytest.fixture(scope="module")
def client(shared_cluster: LocalCluster) -> Iterator[WireClient]:
    with open_keyspace(shared_cluster.nodes[0].address) as connection:
        connection.execute_text("CREATE TYPE point (x int, y text)")
        connection.execute_text(
            "CREATE TABLE t (p int PRIMARY KEY, xs list<int>, m map<int, int>, u point, "
            "n varint, e decimal, i int, d double, s text, b blob, at timestamp, tod time)"
        )
        yield connection


@pytest.fixture(scope="module")
def coordinators(shared_cluster: LocalCluster, client: WireClient) -> list[WireClient]:
    """A connection to each node."""
    keyspace = next(
        row[0].decode()
        for row in client.execute_text("SELECT keyspace_name FROM system_schema.types")
        if row[0]
    )
    connections = [WireClient(node.address) for node in shared_cluster.nodes]
    for connection in connections:
        connection.execute_text(f"USE {keyspace}")
    return connections


def select_value(client: WireClient, selector: str, source: str = "system.local") -> object:
    [(text,)] = client.execute_text(f"SELECT to_json({selector}) FROM {source}")
    return json.loads(text or "")


def assert_refused(client: WireClient, text: str, message: str, code: int = INVALID_ERROR) -> None:
    answer = client.execute_request(Request(text))
    assert (answer.error_code, message in answer.message) == (code, True), answer.message


def test_list_assignment_is_idempotent(client: WireClient, coordinators: list[WireClient]) -> None:
    for coordinator in coordinators:
        for text in (
            "INSERT INTO t (p, xs) VALUES (1, [4, 5, 4]) USING TIMESTAMP 1000",
            """INSERT INTO t JSON '{"p": 1, "xs": [4, 5, 4]}' USING TIMESTAMP 1000""",
            "BEGIN BATCH USING TIMESTAMP 1000 UPDATE t SET xs = [4, 5, 4] WHERE p = 1 APPLY BATCH",
        ):
            coordinator.execute_text(text)
    assert select_value(client, "xs", "t WHERE p = 1") == [4, 5, 4]


def test_appends_with_one_timestamp_survive_in_order(
    client: WireClient, coordinators: list[WireClient]
) -> None:
    update = "UPDATE t USING TIMESTAMP 1000 SET {} WHERE p = 2"
    for index, coordinator in enumerate(coordinators):
        coordinator.execute_text(update.format("xs = [8, 9]"))
        coordinator.execute_text(update.format(f"xs = xs + [7, {index}], xs = [{index}] + xs"))
    assert select_value(client, "xs", "t WHERE p = 2") == [2, 1, 0, 8, 9, 7, 0, 7, 1, 7, 2]


def test_lists_with_one_timestamp_do_not_mix(client: WireClient) -> None:
    first, second = [1, 9, 1], [5, 5, 5, 5]
    for key, lists in ((3, (first, second, first)), (4, (second, first))):
        for elements in lists:
            client.execute_text(f"UPDATE t USING TIMESTAMP 7 SET xs = {elements} WHERE p = {key}")
    merged = select_value(client, "xs", "t WHERE p = 3")
    assert merged in (first, second)
    assert select_value(client, "xs", "t WHERE p = 4") == merged


def test_timeuuid_bounds_do_not_wrap(client: WireClient) -> None:
    client.execute_text("CREATE TABLE events (p int, t timeuuid, PRIMARY KEY (p, t))")
    client.execute_text("INSERT INTO events (p, t) VALUES (1, now())")
    early_times = ["'0001-01-01'", "'1582-10-14 23:59:59.999'", str(-(2**63))]
    late_times = ["'5236-04-01'", "'9999-12-31'", str(2**63 - 1)]
    for function in ("min_timeuuid", "max_timeuuid"):
        for time in early_times + late_times:
            query = f"SELECT t FROM events WHERE p = 1 AND t {{}} {function}({time})"
            counts = [len(client.execute_text(query.format(operator))) for operator in "><"]
            assert counts == ([1, 0] if time in early_times else [0, 1]), query


@pytest.mark.parametrize(
    ("template", "last_value", "next_value"),
    [
        ("cast((int){} AS tinyint)", 127, 128),
        ("cast((bigint){} AS smallint)", -32768, -32769),
        ("cast((varint){} AS bigint)", 2**63 - 1, 2**63),
        ("cast((varint){} AS int)", 5, 2**64 + 5),
        ("cast((decimal){}.9 AS int)", -(2**31), -(2**31) - 1),
        ("cast((double){}.9 AS int)", 2**31 - 1, 2**31),
        ("cast((double){} AS bigint)", -(2**63), 2**63),
        ("cast((float){} AS int)", 0, "NaN"),
        ("cast((double){} AS float)", 3e38, 4e38),
        ("cast((decimal){} AS double)", 1e308, "1e309"),
        ("(int){} + 0 * 1 + 1 - 1", 2**31 - 2, 2**31 - 1),
        ("(bigint){} / -1 * -1", 1 - 2**63, -(2**63)),
        ("-(-(tinyint){})", -127, -128),
        ("collection_sum((list<int>)[{}, 1]) - 1", 2**31 - 2, 2**31 - 1),
        (
            "to_unix_timestamp(to_date((timestamp){}))",
            (2**31 - 1) * 86_400_000,
            2**31 * 86_400_000,
        ),
        (
            "to_unix_timestamp(cast((bigint){} AS date))",
            -(2**31) * 86_400_000,
            -(2**31) * 86_400_000 - 1,
        ),
    ],
)
def test_overflow_is_refused(
    client: WireClient, template: str, last_value: float, next_value: object
) -> None:
    assert select_value(client, template.format(last_value)) == last_value
    text = f"SELECT {template.format(next_value)} FROM system.local"
    is_operation = not re.match("cast|to_|collection_", template)
    code = FUNCTION_FAILURE if is_operation else INVALID_ERROR
    assert_refused(client, text, "exceeds the range", code)


@pytest.mark.parametrize("values", ["(list<float>)[3e38, 3e38]", "(list<double>)[1e308, 1e308]"])
def test_overflowing_sum_of_finite_values_is_refused(client: WireClient, values: str) -> None:
    assert_refused(
        client, f"SELECT collection_sum({values}) FROM system.local", "exceeds the range"
    )


def test_average_survives_an_overflowing_sum(client: WireClient) -> None:
    assert select_value(client, "collection_avg((list<double>)[1.5e308, 1.5e308])") == 1.5e308


@pytest.mark.parametrize(
    "members",
    [
        *(f'"{column}": ""' for column in ("n", "i", "d", "at", "b", "xs")),
        '"xs": [""]',
        '"m": {"": 1}',
        '"u": {"x": ""}',
        '"e": "1e+-5"',
        '"d": "0x10"',
        '"d": "1e999"',
        '"d": "nan(1)"',
        '"i": 1, "I": 2',
        '"u": {"x": 1, "x": 2}',
        '"m": {"1": 1, "01": 2}',
    ],
)
def test_malformed_json_is_refused(client: WireClient, members: str) -> None:
    assert_refused(client, f"""INSERT INTO t JSON '{{"p": 5, {members}}}'""", "column")
    assert not client.execute_text("SELECT p FROM t WHERE p = 5")


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("UPDATE t SET at = '' WHERE p = 6", "not a valid value"),
        ("UPDATE t SET d = 1e999 WHERE p = 6", "not a valid value"),
        ("UPDATE t SET tod = blob_as_time(0xffffffffffffffff) WHERE p = 6", "nanoseconds"),
        ("UPDATE t SET u = {x: 1, x: 2} WHERE p = 6", "x is repeated"),
        ("ALTER TABLE t DROP tod USING TIMESTAMP 500", "USING TIMESTAMP"),
        ("TRUNCATE t USING TIMEOUT 1ms", "USING TIMEOUT"),
        ("ALTER TABLE t ADD IF NOT EXISTS (a int, a text)", "a twice"),
        ("ALTER TYPE point RENAME IF EXISTS y TO v AND y TO w", "y twice"),
    ],
)
def test_invalid_statement_is_refused(client: WireClient, text: str, message: str) -> None:
    assert_refused(client, text, message)


@pytest.mark.parametrize(
    "text",
    [
        "CREATE KEYSPACE k WITH replication = "
        "{'class': 'NetworkTopologyStrategy', 'dc1': 3, 'dc1': 1}",
        "CREATE TABLE x (p int, c int, PRIMARY KEY (p, c)) "
        "WITH CLUSTERING ORDER BY (c ASC) AND CLUSTERING ORDER BY (c DESC)",
        "CREATE ROLE r WITH SUPERUSER = false AND SUPERUSER = true",
    ],
)
def test_repeated_option_is_refused(client: WireClient, text: str) -> None:
    assert_refused(client, text, "repeat", SYNTAX_ERROR)


def test_shortest_timeout_of_a_batch_applies(client: WireClient) -> None:
    deletions = [f"DELETE FROM t USING TIMEOUT {timeout} WHERE p = 6" for timeout in ("1ns", "9s")]
    for statements in (deletions, deletions[::-1]):
        answer = client.execute_request(Request(f"BEGIN BATCH {'; '.join(statements)} APPLY BATCH"))
        assert answer.error_code == WRITE_TIMEOUT


def test_growing_values_are_refused(client: WireClient) -> None:
    client.execute_text(f"UPDATE t SET s = '{'x' * 1_000_000}', i = 1 WHERE p = 7")
    nested_map = "{" * 28 + "(text)'a'" + ": i}" * 28
    for selector in (
        "to_json(" * 30 + "i" + ")" * 30,
        f"to_json({nested_map})",
        f"[{', '.join(['s'] * 1000)}]",
        f"[{', '.join(['collection_count([s + s])'] * 1000)}]",
        ", ".join(["max(s)"] * 4000),
    ):
        assert_refused(client, f"SELECT {selector} FROM t WHERE p = 7", "limit of")


def test_work_is_limited_across_rows(client: WireClient) -> None:
    client.execute_text("CREATE TABLE wide (p int, c int, v int, PRIMARY KEY (p, c))")
    client.execute_text(f"UPDATE wide SET v = 1 WHERE p = 1 AND c IN {tuple(range(5000))}")
    for selector in ("to_json(" * 18 + "v" + ")" * 18, "(decimal)1e4900 / v"):
        assert select_value(client, f"count({selector})", "wide WHERE p = 1 AND c < 10") == 10
        assert_refused(client, f"SELECT count({selector}) FROM wide WHERE p = 1", "limit of")


def test_large_types_do_not_multiply_a_statement(client: WireClient) -> None:
    client.execute_text(f"CREATE TYPE big ({', '.join(f'f{i} int' for i in range(1000))})")
    client.execute_text("CREATE TABLE bigs (p int PRIMARY KEY, xs frozen<list<big>>)")
    elements = f"[{','.join(['{}'] * 50_000)}]"
    assert_refused(client, f"UPDATE bigs SET xs = {elements} WHERE p = 1", "limit of")
    assert_refused(client, f"""INSERT INTO bigs JSON '{{"p": 1, "xs": {elements}}}'""", "limit of")


def test_long_column_name_is_valid_text(client: WireClient) -> None:
    answer = client.execute_request(Request(f"SELECT (text)'a{'é' * 40_000}' FROM system.local"))
    assert answer.columns[0].endswith("éé d")


def test_nested_literals_take_the_type_of_the_column(client: WireClient) -> None:
    """Cassandra's results for these change when it restarts."""
    for expression, expected in (
        ("5 / 1000 * 0.1", 0.0005),
        ("1 / 2 + 0.5", 1),
        ("0.5 + 1 / 2", 1),
    ):
        client.execute_text(f"UPDATE t SET d = {expression} WHERE p = -1000")
        assert select_value(client, "d", "t WHERE p = -1000") == expected


def test_count_of_a_constant_counts_rows(client: WireClient) -> None:
    for constant in ("0", "1", "-2", "'a'", "1.5", "true"):
        answer = client.execute_request(Request(f"SELECT count({constant}) FROM system.local"))
        assert (answer.columns, answer.rows) == (["count 2"], [((1).to_bytes(8),)])


def test_timestamp_literals_of_cassandra(client: WireClient) -> None:
    def select_milliseconds(selector: str) -> int:
        value = select_value(client, f"to_unix_timestamp({selector})", "t WHERE p = -1001")
        assert isinstance(value, int)
        return value

    client.execute_text("UPDATE t SET at = 1700000000000 + 1000 WHERE p = -1001")
    assert select_milliseconds("at") == 1700000001000
    start_ms = select_milliseconds("current_timestamp()")
    client.execute_text("UPDATE t SET at = 'Now' WHERE p = -1001")
    assert start_ms <= select_milliseconds("at") <= select_milliseconds("current_timestamp()")


def test_json_of_an_empty_number(client: WireClient) -> None:
    client.execute_text("UPDATE t SET i = blob_as_int(0x), s = '' WHERE p = -1002")
    assert select_value(client, "i", "t WHERE p = -1002") is None
    assert select_value(client, "s", "t WHERE p = -1002") == ""
    assert client.execute_text("SELECT JSON i FROM t WHERE p = -1002") == [(b'{"i": ""}',)]
