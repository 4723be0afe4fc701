SELECT * FROM t WHERE p IN (1, 2) AND a = 'a' AND (b, c) >= (1.5, (1, null)) ORDER BY a DESC LIMIT 3
SELECT JSON DISTINCT p, z AS "Z" FROM k.t WHERE token(p) > token(1) AND z < 5 ALLOW FILTERING
SELECT a, count(*), min(u), max(l), sum(b), avg(z), avg(n) FROM t GROUP BY p, a PER PARTITION LIMIT 1
SELECT m[5], u.x, writetime(m), ttl(u), maxwritetime(l), to_json(s), [n, n], {a: b} FROM t
SELECT cast(b AS varint), cast(n AS text), -n * (2 + z) - 1e3, n % 2, (date)'2020-01-31' + 1mo FROM t
SELECT to_timestamp(now()) - d, min_timeuuid('2020-01-01 10:00:00.5+0100'), blob_as_int(v) FROM t
SELECT (time)'10:00:00.1', (duration)P1Y2M3DT4H, (frozen<point>){x: 1, y: 'y'}, uuid() FROM t
SELECT v FROM t WHERE l CONTAINS 1 AND m CONTAINS KEY 5 AND m[5] = {'::1'} AND (b, c) IN ((1, (1))) ALLOW FILTERING
SELECT v FROM t WHERE p = ? AND a IN ? BYPASS CACHE USING TIMEOUT 5ms
INSERT INTO t (p, a, b, c, m) VALUES (1, $$x$$, -2e-3, (1, 00000000-0000-1000-8000-000000000000), ?)
INSERT INTO t JSON '{"p": 1, "a": "x", "b": 1.0, "c": [1, null], "m": {"1": ["1.1.1.1"]}, "u": {"x": 2}, "d": "1h"}' DEFAULT UNSET
UPDATE t USING TTL 5 AND TIMESTAMP 1 SET l = [3] + l, l[0] = NaN, s -= {1}, m[6] = {}, u.y = 'a' + 'b' WHERE p = 1 AND a = 'a' AND b = 1.5 AND c = (1, null)
UPDATE t SET z = from_json('12') WHERE p = :key
DELETE l[1], m[5], u.x, v FROM t WHERE p = 1 AND a = 'a' AND b IN (1.5, 2) AND c = (1, null)
DELETE FROM t WHERE p = 1 AND (a, b) > ('a', 2) AND a <= 'b'
BEGIN UNLOGGED BATCH USING TIMESTAMP 1 DELETE FROM t WHERE p = 1; APPLY BATCH
CREATE TABLE IF NOT EXISTS k.x (a int, b frozen<list<point>>, c int STATIC, PRIMARY KEY ((a), b)) WITH comment = 'c' AND caching = {'keys': 'ALL'}
ALTER TABLE k.t ADD (e int, f text)
ALTER TYPE k.point RENAME x TO w
CREATE KEYSPACE x WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}
DESCRIBE TABLE k.t WITH INTERNALS
SELECT m[1..9], s[..'2021-01-01'], ttl(m[5]), writetime(u.x), map_keys(m), collection_avg(l), collection_count(s) FROM t
SELECT (blob)(a + 'a text of over eight bytes' + '.'), (blob)(n + 1), (bigint)(ts + 1d), (timestamp)(n * 2), (varint)(n - 1) FROM t
SELECT (varint)to_unix_timestamp(ts), (blob)current_date(), (blob)cast(n AS smallint), (uuid)now(), (blob)(b / 3) FROM t
SELECT (blob)m[1..9], (blob)map_keys(m), (blob)collection_min(l), (frozen<set<date>>)s[..1], (blob)[n, n], (blob)max(ttl(l)) FROM t
UPDATE t SET z = (int)(1 + 2), v = (blob)(text)('a' + ?), n = (timestamp)'2020-01-01' - 1h WHERE p = (int)1 AND a = 'a' AND b = 1 AND c = (1)
SELECT max(f), min(fl), collection_max(fs), fs[{amount: 1}], fs[{amount: 0}..], {f}, {f: u.x}, to_json(fl) FROM t
SELECT f.amount + 1 FROM t WHERE f >= {amount: 1} AND fl CONTAINS {weights: [1, 2]} AND fs CONTAINS {amount: 2} ALLOW FILTERING
UPDATE t SET fl = fl - [{weights: [1, 2]}], fs = fs - {{amount: 1}} WHERE p = 1 AND a IN ('a', 'b') AND b = 1.5 AND c = (1, null)
