"""The scenario of test_drivers.py, for both scylla-driver and cassandra-driver."""

import sys

from cassandra import ConsistencyLevel
from cassandra.cluster import Cluster

session = Cluster([sys.argv[1]]).connect("drivers", wait_for_all_pools=True)
insert = session.prepare("INSERT INTO rows (p, c, v) VALUES (?, ?, ?)")
select = session.prepare("SELECT c, v FROM rows WHERE p = ?")
insert.consistency_level = select.consistency_level = ConsistencyLevel.QUORUM
select.fetch_size = 3
for line in sys.stdin:
    try:
        for index in range(10):
            session.execute(insert, (int(line), index, f"v{index}"))
        rows = session.execute(select, (int(line),))
        print("".join(f"{row.c}={row.v};" for row in rows), flush=True)
    except Exception as error:
        print(f"error {error!r}", flush=True)
