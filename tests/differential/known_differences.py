"""The differences from Cassandra that are intended. docs/manual/cql.md lists them."""

import re
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace

from differential.client import Answer, Request, Row, Unset, WireClient
from differential.schemas import Table, join_names

# Server error, protocol error (for its own paging state), read failure and write failure.
INTERNAL_ERRORS = (0x0000, 0x000A, 0x1300, 0x1500)
FUNCTION_FAILURE = 0x1400
INVALID_ERROR = 0x2200


@dataclass(frozen=True)
class Difference:
    request: Request
    expected: Answer  # Cassandra's.
    actual: Answer  # widecore's.
    table: Table
    cassandra: WireClient
    widecore: WireClient

    def has_syntax(self, pattern: str) -> bool:
        return re.search(pattern, self.request.text) is not None

    def is_refused_only_by_widecore(self, message_pattern: str) -> bool:
        is_refused = self.expected.error_code is None and self.actual.error_code == INVALID_ERROR
        return is_refused and re.search(message_pattern, self.actual.message) is not None

    def differs_only_in_rows(self) -> bool:
        expected = replace(self.expected, routing_indexes=self.actual.routing_indexes)
        return replace(expected, rows=self.actual.rows) == self.actual

    def fetch_agreed_rows(self, old_text: str, new_text: str) -> list[Row]:
        """If only the rows differ: those that both return after a replacement in the query."""
        request = replace(
            self.request, text=self.request.text.replace(old_text, new_text), page_size=0
        )
        if not self.differs_only_in_rows() or not request.text.startswith("SELECT"):
            return []
        rows = self.cassandra.execute_request(request).rows
        return rows if self.widecore.execute_request(request).rows == rows else []


def has_internal_error(difference: Difference) -> bool:
    is_internal = difference.expected.error_code in INTERNAL_ERRORS
    return is_internal and difference.actual.error_code in (None, INVALID_ERROR, FUNCTION_FAILURE)


def has_other_routing(difference: Difference) -> bool:
    has_no_single_key = not difference.actual.routing_indexes or difference.has_syntax("BATCH")
    return (
        has_no_single_key
        and difference.has_syntax(" IN |BATCH|FILTERING")
        and difference.differs_only_in_rows()
        and difference.expected.rows == difference.actual.rows
    )


def is_empty_aggregate(value: bytes | None) -> bool:
    """Whether `value` is null or zero, also as JSON or as a JSON row."""
    pattern = rb'\0*|null|0|\{("([^"\\]|\\.)*": "?(null|0|0\.0)"?(, )?)*\}'
    return re.fullmatch(pattern, value or b"") is not None


def has_skipped_check(difference: Difference) -> bool:
    return (
        difference.is_refused_only_by_widecore(
            "null value|unset value|has 0 bytes|Cannot page|is missing"
        )
        and difference.has_syntax(r" IN \(\)| IN \?| [<>]=? ")
        and all(is_empty_aggregate(value) for row in difference.expected.rows for value in row)
    )


def has_null_bound(difference: Difference) -> bool:
    return difference.is_refused_only_by_widecore("null value") and difference.has_syntax(
        r"[<>]=? (null|\?)| IN \(.* ALLOW FILTERING"
    )


def has_blob_for_tinyint(difference: Difference) -> bool:
    return difference.is_refused_only_by_widecore(r"invalid value 0x\w* for .* of type tinyint")


def has_overflow(difference: Difference) -> bool:
    return (
        difference.expected.error_code in (None, FUNCTION_FAILURE)
        and difference.actual.error_code in (INVALID_ERROR, FUNCTION_FAILURE)
        and "the result exceeds the range of" in difference.actual.message
        and difference.has_syntax(r"\b(sum|cast)\(| AS result")
    )


def has_empty_literal(difference: Difference) -> bool:
    return difference.is_refused_only_by_widecore("'' is not a valid value of type (inet|timest)")


def has_spurious_refusal(difference: Difference) -> bool:
    """Covers multi-column filters, collections in descending key columns, and a false report."""
    patterns = ["Multi-?column .* filter", r"argument c\d of type frozen", r"non-\w+ column c\d"]
    if Unset.UNSET not in difference.request.values:
        patterns.append("unset value")
    is_known = re.search("|".join(patterns), difference.expected.message) is not None
    return is_known and difference.actual.error_code in (None, FUNCTION_FAILURE)


def has_empty_key_token(difference: Difference) -> bool:
    is_empty_key = difference.has_syntax(r"\) = token\((''|0x)\)") or (
        difference.has_syntax(r"\) = token\(\?\)") and b"" in difference.request.values
    )
    has_no_match = all(is_empty_aggregate(value) for row in difference.actual.rows for value in row)
    return is_empty_key and has_no_match and difference.differs_only_in_rows()


def has_longer_float_text(difference: Difference) -> bool:
    """Java 17 prints one of the generated floats with a digit that does not change its value."""
    rows = [
        tuple(value and value.replace(b"2.14748365E9", b"2.1474836E9") for value in row)
        for row in difference.expected.rows
    ]
    is_changed = rows != difference.expected.rows
    return is_changed and difference.differs_only_in_rows() and rows == difference.actual.rows


def has_unsorted_json(difference: Difference) -> bool:
    if not difference.has_syntax(r"JSON \* .* IN .* ORDER BY"):
        return False
    rows = difference.actual.rows
    # A limit selects other rows from an unsorted result.
    has_same_rows = difference.has_syntax("LIMIT") or Counter(rows) == Counter(
        difference.expected.rows
    )
    return has_same_rows and 0 < len(rows) == len(difference.fetch_agreed_rows("JSON ", ""))


def depends_on_paging(difference: Difference) -> bool:
    if not difference.request.page_size or not difference.differs_only_in_rows():
        return False
    unpaged = difference.cassandra.execute_request(replace(difference.request, page_size=0))
    return unpaged.error_code is None and unpaged.rows == difference.actual.rows


def depends_on_selection(difference: Difference) -> bool:
    """Cassandra omits a row whose marker has expired if its older, live cells are not selected."""
    rows = difference.actual.rows
    if not rows or difference.has_syntax(r"\* FROM|DISTINCT"):
        return False
    selectors = f", {join_names(difference.table.regular)} FROM"
    extended_rows = difference.fetch_agreed_rows(" FROM", selectors)
    if difference.has_syntax("^SELECT JSON "):
        return len(rows) == len(extended_rows) and all(
            (extended[0] or b"").startswith((row[0] or b"").removesuffix(b"}"))
            for row, extended in zip(rows, extended_rows, strict=True)
        )
    return rows == [row[: len(rows[0])] for row in extended_rows]


EXPLANATIONS: dict[str, Callable[[Difference], bool]] = {
    "Cassandra fails with an internal error": has_internal_error,
    "equal, except for the routing indexes of a statement with several keys": has_other_routing,
    "Cassandra skips checks once an IN list or a slice is empty": has_skipped_check,
    "Cassandra ignores a null bound, or a null in an IN filter": has_null_bound,
    "Cassandra accepts a blob literal of any size as a tinyint": has_blob_for_tinyint,
    "Cassandra wraps or saturates a number that exceeds its type": has_overflow,
    "Cassandra converts the empty string to an empty value": has_empty_literal,
    "Cassandra refuses a valid statement": has_spurious_refusal,
    "Cassandra reads the whole ring for the token of the empty key": has_empty_key_token,
    "Cassandra prints a float with a needless digit": has_longer_float_text,
    "Cassandra does not sort SELECT JSON * over several partitions": has_unsorted_json,
    "Cassandra's paged rows differ from its unpaged rows": depends_on_paging,
    "Cassandra's rows depend on the selected columns": depends_on_selection,
}


def explain_difference(difference: Difference) -> str | None:
    return next((text for text, applies in EXPLANATIONS.items() if applies(difference)), None)
