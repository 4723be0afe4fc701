"""Random tables, and random literals of their column types."""

import re
from dataclasses import dataclass
from random import Random

# Few values for each type, so that statements often meet the same keys.
NATIVE_LITERALS = {
    "ascii": ["''", "'a'", "'ab'", "'B'"],
    "bigint": ["-9223372036854775808", "-1", "0", "256", "9223372036854775807"],
    "blob": ["0x", "0x00", "0x0000", "0x00ff", "0x80", "0xff"],
    "boolean": ["true", "false"],
    "date": ["'1969-12-31'", "'1970-01-01'", "'2024-02-29'", "2147483650"],
    "decimal": ["-10.50", "0.00", "0.001", "2", "1E+3", "123456789012345678901234567890.5"],
    "double": ["-1.5", "-0.0", "0", "0.25", "1e10", "NaN", "-Infinity"],
    "duration": ["1h30m", "-2d", "1y3mo", "P1DT2S", "7ns"],
    "float": ["-2.5", "0.0", "0.125", "3", "Infinity"],
    "inet": ["'10.0.0.1'", "'200.1.1.1'", "'::1'", "'2001:db8::ff00'"],
    "int": ["-2147483648", "-1", "0", "1", "2", "3"],
    "smallint": ["-32768", "-1", "0", "300"],
    "text": ["''", "'a'", "'ab'", "'é'", "'it''s \"x\"'"],
    "time": ["'00:00:00'", "'08:12:54.123'", "'23:59:59.999999999'", "1000"],
    "timestamp": [
        "-1",
        "0",
        "'2024-01-01'",
        "'2024-01-01T03:04:05.678+0200'",
        "'2024-07-01 12:00 America/New_York'",
    ],
    "timeuuid": [
        "00000000-0001-11e2-8080-808080808080",
        "00000000-0001-11e2-7f7f-7f7f7f7f7f7f",
        "ffffffff-0000-11e2-a000-000000000000",
        "00000001-0000-11e3-a000-000000000000",
    ],
    "tinyint": ["-128", "0", "1", "127"],
    "uuid": [
        "00000000-0001-11e2-8080-808080808080",
        "ffffffff-0000-11e2-a000-000000000000",
        "80000000-0000-4000-8000-000000000000",
        "10000000-0000-4000-7000-000000000000",
    ],
    "vector<float, 2>": ["[0, 0]", "[-0.0, 1]", "[-1.5, NaN]", "[0, -2e10]"],
    "varint": ["-340282366920938463463374607431768211456", "-129", "0", "127", "128"],
}
COLLECTION_NAMES = ("list", "set", "map")
USER_TYPE_DEFINITION = "CREATE TYPE point (x int, y text)"


@dataclass(frozen=True)
class Type:
    name: str
    parameters: tuple["Type", ...] = ()
    is_frozen: bool = False

    def __str__(self) -> str:
        text = self.name
        if self.parameters and self.name != "point":
            text += f"<{', '.join(map(str, self.parameters))}>"
        return f"frozen<{text}>" if self.is_frozen else text

    def is_multi_cell(self) -> bool:
        return bool(self.parameters) and not self.is_frozen

    def draw_literal(self, random: Random) -> str:
        if not self.parameters:
            return random.choice(NATIVE_LITERALS[self.name])
        if self.name in COLLECTION_NAMES:
            keys = [self.parameters[0].draw_literal(random) for _ in range(random.randrange(4))]
            if self.name == "map":
                value_type = self.parameters[1]
                # Of two spellings of one key, such as {1, 2} and {2, 1}, Cassandra keeps either.
                distinct = {frozenset(re.findall(r"[^{}, ]+", key)): key for key in keys}
                keys = [f"{key}: {value_type.draw_literal(random)}" for key in distinct.values()]
            elements = ", ".join(keys)
            return f"[{elements}]" if self.name == "list" else f"{{{elements}}}"
        fields = [
            "null" if random.random() < 0.2 else parameter.draw_literal(random)
            for parameter in self.parameters
        ]
        if self.name == "point":
            return f"{{x: {fields[0]}, y: {fields[1]}}}"
        return f"({', '.join(fields)})"


INT = Type("int")
BIGINT = Type("bigint")


def draw_type(random: Random, is_key: bool, depth: int = 0) -> Type:
    """A key is ordered, so it is frozen and holds no duration."""
    if depth == 2 or random.random() < (0.85 if is_key or depth else 0.5):
        names = [name for name in NATIVE_LITERALS if not (is_key and name == "duration")]
        return Type(random.choice(names if random.random() < 0.7 else ["int", "text"]))
    is_frozen = is_key or depth > 0 or random.random() < 0.25
    name = random.choice([*COLLECTION_NAMES, "tuple", "point"])
    if name == "point":
        return Type(name, (INT, Type("text")), is_frozen)
    first = draw_type(random, is_key or name in ("set", "map"), depth + 1)
    parameters = (
        (first,) if name in ("list", "set") else (first, draw_type(random, is_key, depth + 1))
    )
    return Type(name, parameters, is_frozen or name == "tuple")


@dataclass(frozen=True)
class Column:
    name: str
    type: Type
    # For a key column, the literals that statements use.
    literals: tuple[str, ...] = ()

    def draw_literal(self, random: Random) -> str:
        return random.choice(self.literals) if self.literals else self.type.draw_literal(random)


class Table:
    def __init__(self, name: str, random: Random) -> None:
        self.name = name
        self.partition_key = self._draw_key("p", random.choice([1, 1, 2]), random)
        self.clustering = self._draw_key("c", random.choice([0, 1, 2, 2, 3]), random)
        self.orders = [random.choice(["ASC", "DESC"]) for _ in self.clustering]
        static_count = random.randrange(3) if self.clustering else 0
        self.static = [Column(f"s{i}", draw_type(random, False)) for i in range(static_count)]
        self.regular = [
            Column(f"v{i}", draw_type(random, False)) for i in range(random.randint(1, 4))
        ]

    def get_primary_key(self) -> list[Column]:
        return self.partition_key + self.clustering

    def get_columns(self) -> list[Column]:
        return self.get_primary_key() + self.static + self.regular

    def format_definition(self) -> str:
        columns = "".join(
            f"{column.name} {column.type}{' STATIC' if column in self.static else ''}, "
            for column in self.get_columns()
        )
        key = ", ".join([f"({join_names(self.partition_key)})", *(c.name for c in self.clustering)])
        text = f"CREATE TABLE {self.name} ({columns}PRIMARY KEY ({key}))"
        if self.clustering:
            orders = map("{0.name} {1}".format, self.clustering, self.orders)
            text += f" WITH CLUSTERING ORDER BY ({', '.join(orders)})"
        return text

    @staticmethod
    def _draw_key(prefix: str, count: int, random: Random) -> list[Column]:
        types = [draw_type(random, True) for _ in range(count)]
        literal_count = 6 // max(count, 1) + (prefix == "c")
        return [
            Column(
                f"{prefix}{i}",
                type_,
                tuple(type_.draw_literal(random) for _ in range(literal_count)),
            )
            for i, type_ in enumerate(types)
        ]


def join_names(columns: list[Column]) -> str:
    return ", ".join(column.name for column in columns)
