"""The unchanged cqlsh."""

import os
import subprocess
import sys
from pathlib import Path

from harness.cluster import LocalCluster


def test_cqlsh_creates_describes_and_selects(shared_cluster: LocalCluster, tmp_path: Path) -> None:
    script = """
        CREATE KEYSPACE shop WITH replication = {'class':'SimpleStrategy', 'replication_factor':3};
        USE shop;
        CONSISTENCY QUORUM;
        CREATE TABLE items (id int PRIMARY KEY, name text);
        INSERT INTO items (id, name) VALUES (1, 'teapot');
        SELECT * FROM items;
        DESCRIBE KEYSPACES;
        DESCRIBE TABLE items;
    """
    result = subprocess.run(
        [Path(sys.executable).with_name("cqlsh"), shared_cluster.nodes[0].address],
        input=script,
        env={**os.environ, "HOME": str(tmp_path)},
        capture_output=True,
        text=True,
        check=False,
    )
    assert (result.returncode, result.stderr) == (0, "")
    for expected_text in ["1 | teapot", "(1 rows)", "system_schema", "CREATE TABLE shop.items"]:
        assert expected_text in result.stdout
