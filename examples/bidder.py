"""Writes a user and some ads, and reads them as for a bid, at QUORUM, with scylla-driver.

usage: python bidder.py HOST
"""

import sys

from cassandra import ConsistencyLevel
from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile

if len(sys.argv) != 2:
    sys.exit(__doc__)

# The driver's default is LOCAL_ONE, which may read stale values.
profile = ExecutionProfile(consistency_level=ConsistencyLevel.QUORUM)
with Cluster([sys.argv[1]], execution_profiles={EXEC_PROFILE_DEFAULT: profile}) as cluster:
    session = cluster.connect()
    session.execute(
        "CREATE KEYSPACE IF NOT EXISTS example WITH replication = "
        "{'class': 'NetworkTopologyStrategy', 'replication_factor': 3}"
    )
    session.execute(
        "CREATE TABLE IF NOT EXISTS example.user_features (user_id bigint, feature text, "
        "event_time timestamp, value blob, PRIMARY KEY (user_id, feature, event_time)) "
        "WITH CLUSTERING ORDER BY (feature ASC, event_time DESC)"
    )
    # The driver sends a prepared statement to the core that owns its key.
    insert = session.prepare(
        "INSERT INTO example.user_features (user_id, feature, event_time, value) "
        "VALUES (?, ?, ?, ?)"
    )
    lookup = session.prepare(
        "SELECT feature, value FROM example.user_features WHERE user_id = ? GROUP BY feature"
    )
    session.execute(insert, (42, "country", 1000, b"NZ"))
    session.execute(insert, (42, "interest", 1000, b"sailing"))
    session.execute(insert, (42, "interest", 2000, b"cycling"))
    for row in session.execute(lookup, (42,)):
        print(f"{row.feature}: {row.value.decode()}")

    session.execute("CREATE TABLE IF NOT EXISTS example.ads (ad text PRIMARY KEY, topic text)")
    for ad in (("bikes", "cycling"), ("boats", "sailing")):
        session.execute("INSERT INTO example.ads (ad, topic) VALUES (%s, %s)", ad)
    # A bidder with warm connections would allow about 2 ms. The warnings of the response name the
    # ads that were late.
    select_ads = session.prepare(
        "SELECT ad, topic FROM example.ads WHERE ad IN ? USING TIMEOUT 5s ALLOW PARTIAL RESULTS"
    )
    for row in session.execute(select_ads, (["bikes", "boats", "kites"],)):
        print(f"ad {row.ad}: {row.topic}")
