"""Compares three widecore nodes with Apache Cassandra. To run it, see docs/manual/cql.md."""

import os
from collections.abc import Iterator
from random import Random

import pytest

from differential.cassandra_cluster import SEED_COUNT, requires_cassandra, run_cassandra
from differential.client import Answer, Request
from differential.comparison import open_keyspace, run_seeds
from differential.known_differences import Difference, explain_difference
from differential.recorded_answers import check_recorded_answers
from differential.schemas import Table
from harness.cluster import LocalCluster

FIRST_SEED = int(os.environ.get("WIDECORE_DIFFERENTIAL_FIRST_SEED", "0"))


@pytest.fixture(scope="module")
def cassandra_address(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with run_cassandra(tmp_path_factory.mktemp("cassandra"), node_count=1) as cassandra:
        yield cassandra.addresses[0]


def test_widecore_gives_the_recorded_answers(shared_cluster: LocalCluster) -> None:
    check_recorded_answers(shared_cluster.nodes[0].address)


def test_wrong_rows_are_not_explained(shared_cluster: LocalCluster) -> None:
    with open_keyspace(shared_cluster.nodes[0].address) as client:
        request = Request("SELECT * FROM system.local WHERE key IN ('local')", page_size=1)
        expected = client.execute_request(request)
        wrong_answers = [
            Answer(columns=expected.columns),
            Answer(rows=expected.rows),
            Answer(error_code=0x2200, message="invalid null value"),
        ]
        for actual in wrong_answers:
            difference = Difference(
                request, expected, actual, Table("t", Random(0)), client, client
            )
            assert explain_difference(difference) is None


@requires_cassandra
def test_cassandra_gives_the_recorded_answers(cassandra_address: str) -> None:
    check_recorded_answers(cassandra_address)


@requires_cassandra
@pytest.mark.timeout(600 + 30 * SEED_COUNT)
def test_random_statements_have_equal_answers(
    shared_cluster: LocalCluster, cassandra_address: str
) -> None:
    seeds = range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
    report = run_seeds(shared_cluster.nodes[0].address, cassandra_address, seeds)
    print(report.format_text())
    assert not report.differences
    assert report.outcomes["equal rows"] > report.outcomes.total() / 10
