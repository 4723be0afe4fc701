"""Statements with Cassandra's answers, which serve as regression tests without Cassandra.

To add one, append it to recorded_answers.cql, then record all answers again:
usage: PYTHONPATH=tests python -m differential.recorded_answers CASSANDRA
"""

import sys
from pathlib import Path

from differential.client import Request
from differential.comparison import open_keyspace

RECORD_PATH = Path(__file__).with_suffix(".cql")
ANSWER_SEPARATOR = " -- "


def execute_recorded_statements(address: str) -> list[str]:
    """Returns the lines of the record, with the answers of the server at `address`."""
    texts = [line.split(ANSWER_SEPARATOR)[0] for line in RECORD_PATH.read_text().splitlines()]
    with open_keyspace(address) as client:
        return [
            text + ANSWER_SEPARATOR + client.execute_request(Request(text)).format_text()
            for text in texts
        ]


def check_recorded_answers(address: str) -> None:
    lines = zip(
        RECORD_PATH.read_text().splitlines(), execute_recorded_statements(address), strict=True
    )
    differences = [
        f"expected {expected}\nactual   {actual}"
        for expected, actual in lines
        if expected != actual
    ]
    assert not differences, "\n".join(differences)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    RECORD_PATH.write_text("\n".join([*execute_recorded_statements(sys.argv[1]), ""]))
