"""Random statements on one table. Most are valid; the others test the error codes."""

from collections.abc import Callable
from random import Random

from differential.client import BoundValue, Request, Unset
from differential.schemas import (
    BIGINT,
    COLLECTION_NAMES,
    INT,
    NATIVE_LITERALS,
    Column,
    Table,
    Type,
    join_names,
)

# Cells that expire do so either during a pause of the test, or long after it. A long TTL is a
# multiple of the step and is used once, so that clocks never decide between two cells.
SHORT_TTL_S = 1
TTL_STEP_S = 1000
SLICE_OPERATORS = ["<", "<=", ">", ">="]
# Cassandra converts a fixed-size integer to a decimal through a double.
OPERAND_TYPE_GROUPS = [["tinyint", "int", "bigint", "varint"], ["varint", "decimal"]]
CAST_TARGETS = ["text", "tinyint", "int", "bigint", "float", "double", "decimal"]


class StatementGenerator:
    def __init__(
        self, table: Table, random: Random, encode_literal: Callable[[Type, str], bytes | None]
    ) -> None:
        self._table = table
        self._random = random
        self._encode_literal = encode_literal
        self._timestamp = 1000
        self._long_ttl_s = TTL_STEP_S
        self._uses_short_ttl = False
        self._short_ttl_timestamps: set[int] = set()
        self._marker_probability = 0.0
        # Cassandra sorts an assigned list after surviving elements, and widecore does not. So
        # elements are assigned only with a timestamp above that of all earlier statements.
        self._has_unique_timestamp = False
        self._has_using_timestamp = False
        self._values: list[BoundValue] = []

    def draw_write(self, uses_short_ttl: bool = False) -> Request:
        self._begin_request()
        self._uses_short_ttl = uses_short_ttl
        step = 10 if uses_short_ttl else self._random.choice([0, 1, 1, 2])
        self._timestamp = self._avoid_short_ttl_tie(self._timestamp + step)
        self._has_unique_timestamp = step > 0
        if uses_short_ttl:
            self._short_ttl_timestamps.add(self._timestamp)
        if self._draw_bool(0.9) or uses_short_ttl:
            text = self._draw_modification()
        else:
            statements = [self._draw_modification() for _ in range(self._random.randint(2, 4))]
            kind = self._random.choice(["BATCH", "UNLOGGED BATCH"])
            text = f"BEGIN {kind} {'; '.join(statements)} APPLY BATCH"
        return Request(text, tuple(self._values), timestamp=self._timestamp)

    def draw_query(self) -> Request:
        self._begin_request()
        table, random = self._table, self._random
        is_distinct = self._draw_bool(0.06)
        text = "SELECT JSON" if self._draw_bool(0.05) else "SELECT"
        if is_distinct:
            text += f" DISTINCT {join_names(table.partition_key + self._draw_subset(table.static))}"
        else:
            text += f" {self._draw_selectors()}"
        relations = self._draw_partition_selection()
        # Cassandra mishandles a token bound together with a key, and a tuple-typed clustering
        # column together with a multi-column relation. It also matches deleted elements of a
        # static collection.
        has_token = any(relation.startswith("token") for relation in relations)
        filter_columns = [] if has_token else [*table.partition_key]
        filter_columns += [column for column in table.clustering if column.type.name != "tuple"]
        filter_columns += [column for column in table.static if not column.type.is_multi_cell()]
        filter_columns += table.regular
        if self._draw_bool(0.05 if is_distinct else 0.6):
            relations += self._draw_clustering_slice()
        has_filter = self._draw_bool(0.2)
        if has_filter:
            relations.append(self._draw_filter(random.choice(filter_columns)))
        text += f" FROM {table.name}"
        if relations:
            text += f" WHERE {' AND '.join(relations)}"
        if self._draw_bool(0.25):
            text += f" GROUP BY {join_names(self._draw_key_run(table.get_primary_key()))}"
        if table.clustering and self._draw_bool(0.25):
            text += f" ORDER BY {self._draw_ordering()}"
        for clause in ("PER PARTITION LIMIT", "LIMIT"):
            if self._draw_bool(0.2):
                text += f" {clause} {self._format_term(INT, str(random.randint(1, 5)))}"
        if self._draw_bool(0.95 if has_filter else 0.6):
            text += " ALLOW FILTERING"
        return Request(text, tuple(self._values), page_size=random.choice([0, 0, 1, 2, 3, 100]))

    def _begin_request(self) -> None:
        self._values = []
        self._marker_probability = self._random.choice([0, 0, 0.5, 1])

    def _draw_bool(self, probability: float) -> bool:
        return self._random.random() < probability

    def _draw_subset(self, columns: list[Column], min_count: int = 0) -> list[Column]:
        return self._random.sample(columns, self._random.randint(min_count, len(columns)))

    def _draw_key_run(self, columns: list[Column]) -> list[Column]:
        """Returns consecutive columns, usually from the first."""
        start = self._random.randrange(len(columns)) if self._draw_bool(0.2) else 0
        return columns[start : self._random.randint(start + 1, len(columns))]

    def _format_term(self, type_: Type, literal: str, null_probability: float = 0.002) -> str:
        """Returns a marker or a literal. Calls must be in the order of the statement's text."""
        is_null = self._draw_bool(null_probability)
        if not self._draw_bool(self._marker_probability):
            return "null" if is_null else literal
        null = self._random.choice([None, Unset.UNSET])
        self._values.append(null if is_null else self._encode_literal(type_, literal))
        return "?"

    def _draw_term(self, column: Column, null_probability: float = 0.002) -> str:
        # Cassandra does not check a scalar literal against a tuple type.
        if self._draw_bool(0.002) and not column.type.parameters:
            return self._random.choice(NATIVE_LITERALS[self._random.choice(list(NATIVE_LITERALS))])
        literal = column.draw_literal(self._random)
        if column.type.name in ("tinyint", "int", "bigint") and self._draw_bool(0.05):
            return f"CAST((varint){literal} AS {column.type})"
        return self._format_term(column.type, literal, null_probability)

    def _draw_value(self, type_: Type, null_probability: float = 0.002) -> str:
        return self._draw_term(Column("", type_), null_probability)

    def _draw_tuple(self, columns: list[Column]) -> str:
        return f"({', '.join(map(self._draw_term, columns))})"

    def _draw_equality(self, column: Column, in_probability: float) -> str:
        if not self._draw_bool(in_probability):
            return f"{column.name} = {self._draw_term(column)}"
        count = self._random.choice([0, 1, 2, 2, 2, 3, 3])
        if self._marker_probability == 1 and self._draw_bool(0.5):
            literal = f"[{', '.join(column.draw_literal(self._random) for _ in range(count))}]"
            self._values.append(self._encode_literal(Type("list", (column.type,), True), literal))
            return f"{column.name} IN ?"
        return f"{column.name} IN {self._draw_tuple([column] * count)}"

    def _draw_equalities(self, columns: list[Column], in_probability: float = 0.1) -> list[str]:
        present_columns = [column for column in columns if self._draw_bool(0.995)]
        return [self._draw_equality(column, in_probability) for column in present_columns]

    def _draw_partition_selection(self) -> list[str]:
        key = self._table.partition_key
        if self._draw_bool(0.7):
            return self._draw_equalities(key, 0.2)
        operators = self._random.choice([[], [], [">"], ["<="], [">=", "<"], ["="]])
        return [f"token({join_names(key)}) {op} token{self._draw_tuple(key)}" for op in operators]

    def _draw_clustering_slice(self) -> list[str]:
        clustering, random = self._table.clustering, self._random
        prefix = clustering[: random.randint(0, len(clustering))]
        rest = clustering[len(prefix) :]
        if prefix and self._draw_bool(0.1):
            values = [self._draw_tuple(prefix) for _ in range(random.randint(1, 3))]
            right = f"= {values[0]}" if len(values) == 1 else f"IN ({', '.join(values)})"
            relations = [f"({join_names(prefix)}) {right}"]
        else:
            relations = self._draw_equalities(prefix, 0.25)
        is_multi_column = self._draw_bool(0.3)
        # Cassandra returns wrong rows for bounds of unequal length after repeated IN values.
        has_in = any(" IN " in relation for relation in relations)
        min_bound_length = len(rest) if has_in else 1
        for operators in (SLICE_OPERATORS[:2], SLICE_OPERATORS[2:]):
            if not rest or self._draw_bool(0.4):
                continue
            operator = random.choice(operators)
            if is_multi_column:
                columns = rest[: random.randint(min_bound_length, len(rest))]
                relations.append(f"({join_names(columns)}) {operator} {self._draw_tuple(columns)}")
            else:
                relations.append(f"{rest[0].name} {operator} {self._draw_term(rest[0])}")
        return relations

    def _draw_filter(self, column: Column) -> str:
        name, parameters = column.name, column.type.parameters
        if column.type.name == "map" and self._draw_bool(0.5):
            key = self._draw_value(parameters[0])
            if self._draw_bool(0.5):
                return f"{name} CONTAINS KEY {key}"
            return f"{name}[{key}] = {self._draw_value(parameters[1])}"
        if column.type.name in COLLECTION_NAMES and self._draw_bool(0.7):
            return f"{name} CONTAINS {self._draw_value(parameters[-1])}"
        if self._draw_bool(0.5):
            return self._draw_equality(column, 0.3)
        return f"{name} {self._random.choice(SLICE_OPERATORS)} {self._draw_term(column)}"

    def _draw_ordering(self) -> str:
        clustering, is_reversed = self._table.clustering, self._draw_bool(0.7)
        orders = []
        for column in self._draw_key_run(clustering):
            is_descending = self._table.orders[clustering.index(column)] == "DESC"
            is_descending ^= is_reversed ^ self._draw_bool(0.02)
            orders.append(f"{column.name} {'DESC' if is_descending else 'ASC'}")
        return ", ".join(orders)

    def _draw_selectors(self) -> str:
        if self._draw_bool(0.4):
            return "*"
        columns = self._draw_subset(self._table.get_columns(), 1)[:4]
        aggregate_probability = self._random.choice([0, 0, 0.7])
        return ", ".join(
            self._draw_aggregate(column)
            if self._draw_bool(aggregate_probability)
            else self._draw_selector(column)
            for column in columns
        )

    def _draw_aggregate(self, column: Column) -> str:
        functions = ["count", "min", "max"]
        if column.type.name.endswith("int") or self._draw_bool(0.2):
            # Cassandra rounds the average of decimals after each value.
            functions += ["sum"] if column.type.name == "decimal" else ["sum", "avg"]
        return self._random.choice(["count(*)", *(f"{name}({column.name})" for name in functions)])

    def _draw_selector(self, column: Column) -> str:
        name, type_ = column.name, column.type
        if self._draw_bool(0.6):
            return name
        if type_.name in ("set", "map") and self._draw_bool(0.4):
            key = self._draw_value(type_.parameters[0], null_probability=0)
            forms = ["{}[{}]", "{}[{} ..]", "{}[.. {}]", "writetime({}[{}])"]
            return self._random.choice(forms).format(name, key) + " AS element"
        selectors = [f"to_json({name})", f"token({join_names(self._table.partition_key)})"]
        if not column.literals:
            selectors += [f"writetime({name})", f"maxwritetime({name})"]
        if not column.literals and not type_.parameters:
            selectors.append(f"(ttl({name}) - 1) / {TTL_STEP_S} AS ttl_steps")
        if type_.name == "point":
            selectors += [f"{name}.x", f"{name}.y", f"writetime({name}.x)"]
        if type_.name in COLLECTION_NAMES:
            functions = ["map_keys", "map_values"] if type_.name == "map" else ["collection_max"]
            selectors += [f"{function}({name})" for function in [*functions, "collection_count"]]
        if not type_.parameters:
            targets = [item for item in CAST_TARGETS if item != type_.name]
            selectors.append(f"cast({name} AS {self._random.choice(targets)})")
        for operand_types in (names for names in OPERAND_TYPE_GROUPS if type_.name in names):
            operand_type = self._random.choice(operand_types)
            operand = f"({operand_type}){self._random.choice(NATIVE_LITERALS[operand_type])}"
            selectors += [f"{name} {operator} {operand} AS result" for operator in "+*/%"]
        return self._random.choice(selectors)

    def _draw_modification(self) -> str:
        kinds = [self._draw_insert, self._draw_update, self._draw_delete]
        self._has_using_timestamp = not self._uses_short_ttl and self._draw_bool(0.2)
        self._has_unique_timestamp &= not self._has_using_timestamp
        text = self._random.choices(kinds, [5, 4, 0 if self._uses_short_ttl else 2])[0]()
        self._has_unique_timestamp = False
        return text

    def _draw_assigned_value(self, column: Column) -> str:
        is_list = column.type.name == "list" and column.type.is_multi_cell()
        if is_list and not self._has_unique_timestamp:
            return self._format_term(column.type, "[]", 0.5)
        return self._draw_term(column, 0.1)

    def _avoid_short_ttl_tie(self, timestamp: int) -> int:
        """In Cassandra an expired cell wins a tie only once it has been turned into a tombstone."""
        return timestamp + (timestamp in self._short_ttl_timestamps)

    def _draw_using_clause(self, allows_ttl: bool = True) -> str:
        if self._uses_short_ttl:
            return f" USING TTL {SHORT_TTL_S}"
        options = []
        if allows_ttl and self._draw_bool(0.15):
            self._long_ttl_s += TTL_STEP_S
            options.append(f"TTL {self._format_term(INT, str(self._long_ttl_s))}")
        if self._has_using_timestamp:
            timestamp = self._avoid_short_ttl_tie(self._timestamp - self._random.randrange(30))
            options.append(f"TIMESTAMP {self._format_term(BIGINT, str(timestamp))}")
        return f" USING {' AND '.join(options)}" if options else ""

    def _draw_written_columns(self) -> tuple[list[Column], list[Column]]:
        """Returns the key columns to restrict and the columns to change."""
        table = self._table
        columns = self._draw_subset(table.static + table.regular, 1)
        is_static_only = all(column in table.static for column in columns)
        omits_clustering = self._draw_bool(0.9 if is_static_only else 0.01)
        return table.partition_key if omits_clustering else table.get_primary_key(), columns

    def _draw_insert(self) -> str:
        key, columns = self._draw_written_columns()
        columns = columns[self._draw_bool(0.1) :]
        values = [*map(self._draw_term, key), *map(self._draw_assigned_value, columns)]
        return (
            f"INSERT INTO {self._table.name} ({join_names(key + columns)}) "
            f"VALUES ({', '.join(values)}){self._draw_using_clause()}"
        )

    def _draw_element(self, column: Column) -> tuple[str, Type]:
        """Returns an element or field of a multi-cell column, and its type."""
        parameters = column.type.parameters
        if column.type.name == "point":
            index = self._random.randrange(2)
            return f"{column.name}.{'xy'[index]}", parameters[index]
        if column.type.name == "list":
            return (
                f"{column.name}[{self._format_term(INT, self._random.choice('001'))}]",
                parameters[0],
            )
        return f"{column.name}[{self._draw_value(parameters[0])}]", parameters[-1]

    def _draw_assignment(self, column: Column) -> str:
        name, type_ = column.name, column.type
        if not type_.is_multi_cell() or self._draw_bool(0.3):
            return f"{name} = {self._draw_assigned_value(column)}"
        count = self._random.choice([1, 1, 1, 2] if type_.name == "point" else [1, 1, 2, 3])
        # In a new row, Cassandra counts an element that the statement has added and then removed.
        may_start_with_addition = type_.name != "list" or count < 3
        return ", ".join(
            self._draw_element_change(column, may_add=may_start_with_addition or index > 0)
            for index in range(count)
        )

    def _draw_element_change(self, column: Column, may_add: bool) -> str:
        name, type_ = column.name, column.type
        if type_.name == "point" or (type_.name != "set" and self._draw_bool(0.25)):
            element, element_type = self._draw_element(column)
            return f"{element} = {self._draw_value(element_type, 0.1)}"
        if self._draw_bool(0.3) or not may_add:
            removed_type = Type("set", type_.parameters[:1]) if type_.name == "map" else type_
            return f"{name} = {name} - {self._draw_value(removed_type, 0.05)}"
        added = self._draw_term(column, 0.05)
        is_prepend = type_.name == "list" and self._draw_bool(0.4)
        return f"{name} = {added} + {name}" if is_prepend else f"{name} = {name} + {added}"

    def _draw_where_clause(self, key: list[Column], columns: list[Column]) -> str:
        # Cassandra adds the elements of a static list once for each row that IN selects.
        has_static_list = any(c in self._table.static and c.type.name == "list" for c in columns)
        relations = self._draw_equalities(key, 0 if has_static_list else 0.1)
        if not columns:
            relations += self._draw_clustering_slice()
        return f"WHERE {' AND '.join(relations)}"

    def _draw_update(self) -> str:
        key, columns = self._draw_written_columns()
        return (
            f"UPDATE {self._table.name}{self._draw_using_clause()} "
            f"SET {', '.join(map(self._draw_assignment, columns))} "
            f"{self._draw_where_clause(key, columns)}"
        )

    def _draw_delete(self) -> str:
        deletes_rows = self._draw_bool(0.5)
        key, columns = (
            (self._table.partition_key, []) if deletes_rows else self._draw_written_columns()
        )
        targets = [
            self._draw_element(column)[0]
            if column.type.is_multi_cell() and self._draw_bool(0.6)
            else column.name
            for column in columns
            for _ in range(self._random.choice([1, 1, 2]))
        ]
        return (
            f"DELETE {', '.join(targets)} FROM {self._table.name}"
            f"{self._draw_using_clause(allows_ttl=False)} {self._draw_where_clause(key, columns)}"
        )
