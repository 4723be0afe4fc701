"""`widecore backup list` and the default backup, beside a faulty S3 server."""

import itertools
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness.backups import get_backup_error, run_backup_command
from harness.cluster import ClusterOptions, LocalCluster, Node
from harness.load import create_records_table
from harness.s3_mock import LOCATION, S3Mock, S3Request, format_listing, run_s3_mock

TRUNCATED = "<IsTruncated>true</IsTruncated>"


@pytest.fixture
def server() -> Iterator[S3Mock]:
    with run_s3_mock() as mock:
        yield mock


@pytest.fixture
def node(
    start_cluster: Callable[[ClusterOptions], LocalCluster], server: S3Mock, tmp_path: Path
) -> Node:
    """It has taken the backups "first" and "second" of an empty table."""
    settings = {"s3_config_file": server.write_config_file(tmp_path / "s3")}
    cluster = start_cluster(ClusterOptions(1, 1, settings=settings))
    create_records_table(cluster.open_session(), replication_factor=1)
    for name in ("first", "second"):
        run_backup_command(cluster.nodes[0], "create", LOCATION, f"--name={name}")
    return cluster.nodes[0]


def format_page(token: object) -> bytes:
    suffix = f"{TRUNCATED}<NextContinuationToken>{token}</NextContinuationToken>"
    return format_listing(["first"], suffix)


def test_malformed_listing_is_refused(node: Node, server: S3Mock) -> None:
    pages: Iterator[bytes]

    def send_page(request: S3Request) -> bool:
        is_root_listing = request.is_listing and request.path.endswith("prefix=")
        if is_root_listing:
            request.send_body(200, next(pages))
        return is_root_listing

    server.intercept_request = send_page
    cut_page = format_listing(["first", "second"]).partition(b"second")[0]
    for expected_text, documents in [
        ("cut off", itertools.repeat(cut_page)),
        ("continuation token", itertools.repeat(format_listing(["first"], TRUNCATED))),
        ("continuation token", map(format_page, itertools.cycle("ab"))),
        ("1000 pages", map(format_page, itertools.count())),
    ]:
        pages = documents
        assert expected_text in get_backup_error(node, "restore", LOCATION)
    pages = iter([format_page("next"), format_listing(["second"])])
    assert run_backup_command(node, "restore", LOCATION)["backup"]["name"] == "second"


def test_archived_backup_is_listed_as_unreadable(node: Node, server: S3Mock) -> None:
    def refuse_archived_object(request: S3Request) -> bool:
        is_archived = request.key.startswith("first/") and request.key in server.objects
        if is_archived:
            request.send_s3_error(403, "InvalidObjectState")
        return is_archived

    server.intercept_request = refuse_archived_object
    backups = run_backup_command(node, "list", LOCATION)["backups"]
    states = {backup["name"]: backup["state"] for backup in backups}
    assert states == {"first": "unreadable", "second": "complete"}
    assert "--name" in get_backup_error(node, "restore", LOCATION)
    run_backup_command(node, "restore", LOCATION, "--name=second")
