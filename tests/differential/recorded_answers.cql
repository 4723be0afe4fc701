CREATE TYPE point (x int, y text) -- ok
CREATE TABLE t (p int, c int, s int STATIC, v bigint, d duration, l list<int>, m map<text, int>, u point, PRIMARY KEY (p, c)) -- ok
INSERT INTO t (p, c, s, v, d, l, m, u) VALUES (1, 2, 3, 4, 1h, [5], {'a': 6}, {x: 7}) USING TIMESTAMP 8 -- ok
SELECT d FROM t -- d DurationType; 0x0000fc068c61714000
SELECT s FROM t WHERE p = 1 AND c = 2 -- error 0x2200
SELECT p, max(s) FROM t WHERE c > 0 ALLOW FILTERING -- error 0x2200
SELECT s, c FROM t WHERE p = 1 AND c = 2 -- s 9, c 9; 0x00000003 0x00000002
SELECT DISTINCT p FROM t WHERE p IN (1, 2) ORDER BY c -- error 0x2200
SELECT cast(p AS int), cast(v AS date), cast(v AS text), cast(c AS float) FROM t -- p 9, cast(v as date) 11, cast(v as text) d, cast(c as float) 8; 0x00000001 0x80000000 0x34 0x40000000
SELECT cast(v AS timestamp) FROM t -- error 0x2200
SELECT cast(l AS text) FROM t -- error 0x2200
SELECT writetime(u), writetime(m), maxwritetime(l), ttl(u), ttl(v) FROM t -- writetime(u) 20<2>, writetime(m) 20<2>, maxwritetime(l) 2, ttl(u) 20<9>, ttl(v) 9; 0x00000002000000080000000000000008ffffffff 0x00000001000000080000000000000008 0x0000000000000008 0x00000002ffffffffffffffff null
SELECT writetime(m['a']), writetime(u.x), ttl(m['b']) FROM t -- writetime(m['a']) 2, writetime(u.x) 2, ttl(m['b']) 9; 0x0000000000000008 0x0000000000000008 null
SELECT m['a'], u.x, (p, c), [p, c], count(1), count(v) FROM t -- m['a'] 9, u.x 9, (p, c) 31<9,9>, [p, c] 20<9>, count 2, system.count(v) 2; 0x00000006 0x00000007 0x00000004000000010000000400000002 0x0000000200000004000000010000000400000002 0x0000000000000001 0x0000000000000001
SELECT l[0] FROM t -- error 0x2200
SELECT m['a'..'b'], m[..'0'], m['a'..] FROM t -- m['a'..'b'] 21<d,9>, m[..'0'] 21<d,9>, m['a'..] 21<d,9>; 0x0000000100000001610000000400000006 null 0x0000000100000001610000000400000006
SELECT map_keys(m), map_values(m), collection_count(l), collection_min(l), collection_max(l), collection_sum(l), collection_avg(l) FROM t -- system.map_keys(m) 22<d>, system.map_values(m) 20<9>, system.collection_count(l) 9, system.collection_min(l) 9, system.collection_max(l) 9, system.collection_sum(l) 9, system.collection_avg(l) 9; 0x000000010000000161 0x000000010000000400000006 0x00000001 0x00000005 0x00000005 0x00000005 0x00000005
SELECT 1 FROM t -- error 0x2200
SELECT (int)1, (text)'a', (list<int>)[1] FROM t -- (int)1 9, (text)'a' d, (list<int>)[1] 20<9>; 0x00000001 0x61 0x000000010000000400000001
SELECT p + c, v * 2, -c, c / 2.0, v % 3, p + 3000000000 FROM t -- p + c 9, v * 2 2, -c 9, c / 2.0 7, v % 3 2, p + 3000000000 2; 0x00000003 0x0000000000000008 0xfffffffe 0x3ff0000000000000 0x0000000000000001 0x00000000b2d05e01
SELECT (p + c) * 2 AS a FROM t -- a 9; 0x00000006
SELECT (timestamp)'2024-01-31' + 1mo AS a, (date)'2024-03-01' - 1d AS b FROM t -- a b, b 11; 0x0000018df2292800 0x80004d46
SELECT toTimestamp(minTimeuuid(1000)), to_date(max_timeuuid(0)), toUnixTimestamp((date)'1970-01-02') FROM t -- system.totimestamp(system.mintimeuuid(1000)) b, system.to_date(system.max_timeuuid(0)) 11, system.tounixtimestamp((date)'1970-01-02') 2; 0x00000000000003e8 0x80000000 0x0000000005265c00
SELECT dateOf(minTimeuuid(1000)) FROM t -- error 0x2200
SELECT bigintAsBlob(v), blob_as_text(0x61), token(p) FROM t -- system.bigintasblob(v) 3, system.blob_as_text(0x61) d, system.token(p) 2; 0x0000000000000004 0x61 0xc78499982ae4e0cf
SELECT blob_as_int(0x01) FROM t -- error 0x2200
SELECT JSON p AS "P", d, u, m['a'], to_json(l) FROM t -- [json] d; 0x7b225c22505c22223a20312c202264223a20223168222c202275223a207b2278223a20372c202279223a206e756c6c7d2c20226d5b2761275d223a20362c202273797374656d2e746f5f6a736f6e286c29223a20225b355d227d
SELECT to_json((double)1e21) AS a, to_json((float)1e-5) AS b, to_json((decimal)1e3) AS c, to_json((inet)'::ffff:1.2.3.4') AS d FROM t -- a d, b d, c d, d d; 0x312e30453231 0x312e30452d35 0x31452b33 0x22312e322e332e3422
SELECT (timestamp)'2024-01-01 10:00' AS a, (timestamp)'2024-01-01T10:00:00Z' AS b, (timestamp)'2024-01-01+0300' AS c, (timestamp)'2024-01-01 10:00:00.1 UTC' AS d, (timestamp)'5' AS e FROM t -- a b, b b, c b, d b, e b; 0x0000018cc4774500 0x0000018cc4774500 0x0000018cc1ad2880 0x0000018cc4774564 0x0000000000000005
SELECT (timestamp)'2024-01-01 10:00:00.123456+00:00' AS a FROM t -- a b; 0x0000018cc477457b
SELECT (timestamp)'2024-13-01' AS a FROM t -- error 0x2200
SELECT (time)'01:02:03.4' AS a, (date)'2024-01-02' AS b, (duration)'1h' AS c FROM t -- error 0x2200
SELECT (date)'' AS a FROM t -- error 0x2200
SELECT (duration)1h1h AS a FROM t -- error 0x2200
SELECT (float)3.4e38 AS a, (double)NaN AS b, (decimal)-0.0 AS c FROM t -- a 8, b 7, c 6; 0x7f7fc99e 0x7ff8000000000000 0x0000000100
SELECT (decimal)NaN AS a FROM t -- error 0x2200
SELECT * FROM t WHERE p = 1 AND p = 1 -- error 0x2200
SELECT * FROM t WHERE p = 1 AND c != 1 ALLOW FILTERING -- error 0x2200
SELECT * FROM t WHERE d > 1h ALLOW FILTERING -- error 0x2200
SELECT p FROM t WHERE d = 60m ALLOW FILTERING -- p 9; 0x00000001
SELECT p FROM t WHERE u = {x: 7} ALLOW FILTERING -- error 0x2200
SELECT p FROM t WHERE p = (int)1 AND c = 1 + 1 -- p 9; 0x00000001
SELECT p AS x FROM t WHERE x = 1 -- error 0x2200
SELECT p FROM t GROUP BY p LIMIT -1 -- error 0x2200
SELECT p FROM t LIMIT 3000000000 -- error 0x2200
UPDATE t SET v = 1, v = 2 WHERE p = 1 AND c = 2 -- error 0x2000
UPDATE t SET l = [1], l[0] = 2 WHERE p = 1 AND c = 2 -- error 0x2000
UPDATE t SET l += [1], l -= [5], m['b'] = 2 * 3 WHERE p = 1 AND c = 2 -- ok
UPDATE t SET v = v + 1 WHERE p = 1 AND c = 2 -- error 0x2200
UPDATE t SET l[5] = 1 WHERE p = 1 AND c = 2 -- error 0x2200
DELETE l[0] FROM t WHERE p = 1 AND c = 9 -- error 0x2200
DELETE u.x FROM t WHERE p = 1 AND c = 2 -- ok
SELECT l, m, u FROM t -- l 20<9>, m 21<d,9>, u point<x 9,y d>; 0x000000010000000400000001 0x000000020000000161000000040000000600000001620000000400000006 null
INSERT INTO t (p, c, c) VALUES (1, 1, 1) -- error 0x2200
INSERT INTO t (p, c) VALUES (1) -- error 0x2200
INSERT INTO t (p) VALUES (1) -- error 0x2200
INSERT INTO t JSON '{"p": 2, "s": 1}' -- error 0x2200
INSERT INTO t JSON '{"p": 2, "s": 1}' DEFAULT UNSET -- error 0x2200
INSERT INTO t JSON '{"P": "2", "c": 1, "v": "3", "d": "1d", "l": "[1]", "m": {"a": 1}, "u": {"X": 1}}' -- ok
INSERT INTO t JSON '{"p": 2, "c": 2, "v": 1.0}' -- error 0x2200
INSERT INTO t JSON '{"p": 2, "c": 2, "l": [null]}' -- error 0x2200
INSERT INTO t JSON '{"p": 2, "c": 2, "z": 1}' -- error 0x2200
INSERT INTO t JSON '[]' -- error 0x2200
INSERT INTO t (p, c, u) VALUES (2, 3, from_json('{"y": "a"}')) -- ok
SELECT * FROM t WHERE p = 2 -- p 9, c 9, s 9, d DurationType, l 20<9>, m 21<d,9>, u point<x 9,y d>, v 2; 0x00000002 0x00000001 null 0x000200 0x000000010000000400000001 0x0000000100000001610000000400000001 0x0000000400000001ffffffff 0x0000000000000003; 0x00000002 0x00000003 null null null null 0xffffffff0000000161 null
BEGIN BATCH USING TTL 1 DELETE FROM t WHERE p = 3 APPLY BATCH -- error 0x2200
BEGIN COUNTER BATCH DELETE FROM t WHERE p = 3 APPLY BATCH -- error 0x2200
DELETE FROM t USING TTL 1 WHERE p = 3 -- error 0x2000
CREATE TABLE t (p int PRIMARY KEY) -- error 0x2400
CREATE TABLE x (p duration PRIMARY KEY) -- error 0x2200
CREATE TABLE x (p list<int> PRIMARY KEY) -- error 0x2200
CREATE TABLE x (p int PRIMARY KEY, s int STATIC) -- error 0x2200
CREATE TABLE x (p int, p int, PRIMARY KEY (p)) -- error 0x2200
CREATE TABLE x (p int) -- error 0x2200
CREATE TABLE x (p int PRIMARY KEY) WITH unknown = 1 -- error 0x2000
CREATE TABLE x (p int PRIMARY KEY) WITH default_time_to_live = -1 -- error 0x2300
CREATE TABLE x (p int PRIMARY KEY, v list<list<int>>) -- error 0x2200
ALTER TABLE t DROP c -- error 0x2200
ALTER TABLE t ADD v int -- error 0x2200
ALTER TABLE t RENAME v TO w -- error 0x2200
ALTER TABLE t RENAME c TO k -- ok
ALTER TYPE point ADD z int -- ok
SELECT k, u FROM t WHERE p = 2 -- k 9, u point<x 9,y d,z 9>; 0x00000001 0x0000000400000001ffffffffffffffff; 0x00000003 0xffffffff0000000161ffffffff
DROP TYPE point -- error 0x2200
DROP TABLE x -- error 0x2200
DROP TABLE IF EXISTS x -- ok
TRUNCATE x -- error 0x2200
USE missing -- error 0x2200
CREATE TABLE f (p int PRIMARY KEY, t timestamp, s frozen<set<int>>) -- ok
INSERT INTO f (p, t, s) VALUES (1, 5, {1, 2, 3}) USING TIMESTAMP 7 -- ok
SELECT cast(t AS bigint), s[2..3], s[4..], writetime(s[1]) FROM f -- cast(t as bigint) 2, s[2..3] 22<9>, s[4..] 22<9>, writetime(s[1]) 2; 0x0000000000000005 0x0000000200000004000000020000000400000003 0x00000000 0x0000000000000007
SELECT p FROM f WHERE s > {} AND s CONTAINS 1 ALLOW FILTERING -- error 0x2200
SELECT (time)'01:02:03.4' AS a, (date)'2024-01-02' AS b FROM t -- a 12, b 11; 0x00000362ebef3200 0x80004d0c; 0x00000362ebef3200 0x80004d0c; 0x00000362ebef3200 0x80004d0c
CREATE TABLE g (p int, c int, PRIMARY KEY (p, c)) -- ok
BEGIN BATCH INSERT INTO g (p, c) VALUES (1, 5) INSERT INTO g (p, c) VALUES (2, 3) INSERT INTO g (p, c) VALUES (2, 9) APPLY BATCH -- ok
SELECT p, count(*) FROM g WHERE p IN (1, 2) GROUP BY p ORDER BY c -- p 9, count 2; 0x00000002 0x0000000000000002; 0x00000001 0x0000000000000001
CREATE TABLE scales (p int, c decimal, d frozen<tuple<decimal, int>>, s set<decimal>, m map<decimal, text>, PRIMARY KEY (p, c, d)) -- ok
INSERT INTO scales (p, c, d, s, m) VALUES (1, 1.50, (0.00, 1), {2.0, 1E+3}, {4.10: 'a'}) -- ok
UPDATE scales SET m[5.00] = '', s = s - {2} WHERE p = 1 AND c = 1.50 AND d = (0.00, 1) -- ok
SELECT c, d, s, m FROM scales WHERE p = 1 AND c = 1.5 -- c 6, d 31<6,9>, s 22<6>, m 21<6,d>; 0x000000020096 0x0000000500000002000000000400000001 0x0000000100000005fffffffd01 0x000000020000000600000002019a0000000161000000060000000201f400000000
CREATE TABLE lists (p int PRIMARY KEY, xs list<text>, m map<int, text>) -- ok
BEGIN BATCH INSERT INTO lists (p, xs) VALUES (1, ['a', 'b', 'c']) INSERT INTO lists (p, xs) VALUES (2, ['a', 'b', 'c']) INSERT INTO lists (p, xs) VALUES (3, ['a', 'b', 'c']) INSERT INTO lists (p, xs) VALUES (4, ['a', 'b', 'c']) INSERT INTO lists (p, xs) VALUES (5, ['a', 'b', 'c']) INSERT INTO lists (p, xs) VALUES (6, ['a', 'b', 'c']) APPLY BATCH -- ok
UPDATE lists SET xs = xs - ['a'], xs[0] = 'z' WHERE p = 1 -- ok
UPDATE lists SET xs = xs + ['d'], xs = xs - ['d', 'b'], xs = ['p'] + xs, xs[1] = 'q' WHERE p = 2 -- ok
DELETE xs[0], xs[1] FROM lists WHERE p = 3 -- ok
UPDATE lists SET xs[0] = 'z', xs = xs - ['a'], xs = ['x'] + xs, xs = ['y'] + xs WHERE p = 4 -- ok
BEGIN BATCH UPDATE lists SET xs = xs - ['a'] WHERE p = 5 UPDATE lists SET xs[0] = 'z', xs[2] = 'y' WHERE p = 5 APPLY BATCH -- ok
UPDATE lists SET xs = xs - ['a'], xs[2] = 'z' WHERE p = 6 -- error 0x2200
UPDATE lists SET m[1] = 'b', m[1] = 'a', m = m + {2: 'c', 3: 'd'}, m = m - {2} WHERE p = 6 -- ok
SELECT p, to_json(xs), to_json(m) FROM lists -- p 9, system.to_json(xs) d, system.to_json(m) d; 0x00000005 0x5b2262222c202279225d 0x6e756c6c; 0x00000001 0x5b227a222c202263225d 0x6e756c6c; 0x00000002 0x5b2270222c202271222c202263225d 0x6e756c6c; 0x00000004 0x5b2279222c202278222c20227a222c202262222c202263225d 0x6e756c6c; 0x00000006 0x5b2261222c202262222c202263225d 0x7b2231223a202262222c202233223a202264227d; 0x00000003 0x5b2262225d 0x6e756c6c
SELECT to_json(blob_as_text(0x0008090a0b0c0d1f225c2f7f)) AS a FROM lists WHERE p = 1 -- a d; 0x225c75303030305c625c745c6e5c75303030425c665c725c75303031465c225c5c2f7f22
SELECT min_timeuuid('1582-10-15') AS a, max_timeuuid('5236-03-30') AS b FROM lists WHERE p = 1 -- a f, b f; 0x00000000000010008080808080808080 0xe10ca70ffe831fff7f7f7f7f7f7f7f7f
SELECT (timestamp)'2024-01-01 10:00+18:30' AS a FROM lists WHERE p = 1 -- error 0x2200
CREATE KEYSPACE repeated WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1, 'replication_factor': 2} -- error 0x2000
CREATE TABLE x (p int PRIMARY KEY) WITH caching = {'keys': 'ALL', 'keys': 'NONE'} -- error 0x2000
UPDATE t SET u.x = 1, u.x = 2 WHERE p = 1 AND k = 2 -- error 0x2000
CREATE TABLE features (p int PRIMARY KEY, v vector<float, 3>, b bigint, s text, d decimal, n varint, f double) -- ok
INSERT INTO features (p, v, b, d, n) VALUES (1, [1, 2.5, 3], 4, 7.50, -7) -- ok
SELECT JSON v FROM features -- [json] d; 0x7b2276223a205b312e302c20322e352c20332e305d7d
INSERT INTO features (p, v) VALUES (2, [1, 2]) -- error 0x2200
INSERT INTO features (p, v) VALUES (2, [1, 2, null]) -- error 0x2200
INSERT INTO features (p, v) VALUES (2, []) -- error 0x2200
INSERT INTO features (p, v) VALUES (2, [1, 2, blob_as_float(0x)]) -- error 0x2200
INSERT INTO features JSON '{"p": 3, "v": [1, "2", 3e2]}' -- ok
INSERT INTO features JSON '{"p": 4, "v": "[1, 2, 3]"}' -- ok
INSERT INTO features JSON '{"p": 5, "v": [1, 2]}' -- error 0x2200
UPDATE features SET v[0] = 1 WHERE p = 1 -- error 0x2200
UPDATE features SET v = v + [1] WHERE p = 1 -- error 0x2200
SELECT v[0] FROM features -- error 0x2200
SELECT p FROM features WHERE v = [1, 2.5, 3] ALLOW FILTERING -- p 9; 0x00000001
SELECT p FROM features WHERE v > [1, 2.2, 3] ALLOW FILTERING -- p 9; 0x00000001
SELECT p FROM features WHERE v CONTAINS 1 ALLOW FILTERING -- error 0x2200
SELECT min(v), max(v), count(v) FROM features -- system.min(v) FloatType , 3), system.max(v) FloatType , 3), system.count(v) 2; 0x3f8000004000000040400000 0x3f8000004020000040400000 0x0000000000000003
SELECT collection_count(v) FROM features -- error 0x2200
SELECT cast(v AS text) FROM features -- error 0x2200
SELECT (vector<float, 2>)[1, 2] FROM features WHERE p = 1 -- (vector<float, 2>)[1, 2] FloatType , 2); 0x3f80000040000000
CREATE TABLE a (p int PRIMARY KEY, v vector<float, 0>) -- error 0x2200
CREATE TABLE a (p int PRIMARY KEY, v vector<float, -1>) -- error 0x2200
CREATE TABLE a3 (p int PRIMARY KEY, v frozen<vector<float, 2>>) -- ok
CREATE TABLE a4 (p vector<float, 2>, c vector<float, 2>, l list<vector<float,2>>, s set<vector<float,1>>, i vector<int,2>, u frozen<tuple<vector<double,1>>>, PRIMARY KEY (p, c)) -- ok
INSERT INTO a4 (p, c, l, s, i) VALUES ([1,2], [-1,2], [[1,2],[3,4]], {[1],[-1],[-2]}, [1,2]) -- ok
INSERT INTO a4 (p, c) VALUES ([1,2], [1,2]) -- ok
INSERT INTO a4 (p, c) VALUES ([1,2], [-2,2]) -- ok
SELECT c, l, s, i, token(p) FROM a4 -- c FloatType , 2), l 20<FloatType , 2)>, s 22<FloatType , 1)>, i Int32Type , 2), system.token(p) 2; 0xc000000040000000 null null null 0x6bad6a8f690b118f; 0xbf80000040000000 0x00000002000000083f80000040000000000000084040000040800000 0x0000000300000004c000000000000004bf800000000000043f800000 0x0000000100000002 0x6bad6a8f690b118f; 0x3f80000040000000 null null null 0x6bad6a8f690b118f
UPDATE features SET b = CAST(1 AS bigint) WHERE p = 1 -- ok
UPDATE features SET b = CAST((int)1 AS bigint) WHERE p = 1 -- ok
UPDATE features SET b = CAST(1.9 AS bigint) WHERE p = 1 -- ok
UPDATE features SET b = CAST(1 AS int) WHERE p = 1 -- error 0x2200
UPDATE features SET s = CAST(1 AS text) WHERE p = 1 -- ok
UPDATE features SET s = CAST(1.50 AS text) WHERE p = 1 -- ok
SELECT b, s FROM features WHERE p = 1 -- b 2, s d; 0x0000000000000001 0x312e35
UPDATE features SET s = CAST(true AS text) WHERE p = 1 -- ok
UPDATE features SET s = CAST('a' AS text) WHERE p = 1 -- ok
UPDATE features SET s = CAST(00000000-0001-11e2-8080-808080808080 AS text) WHERE p = 1 -- ok
UPDATE features SET b = CAST('1' AS bigint) WHERE p = 1 -- error 0x2200
SELECT p FROM features WHERE p = CAST(1.5 AS int) -- p 9; 0x00000001
SELECT p FROM features WHERE p = CAST((bigint)1 AS int) -- p 9; 0x00000001
SELECT to_json((varint)-7 / (varint)2), to_json((varint)-7 % (varint)2), to_json((varint)7 % (varint)-2) FROM features WHERE p = 1 -- system.to_json((varint)-7 / (varint)2) d, system.to_json((varint)-7 % (varint)2) d, system.to_json((varint)7 % (varint)-2) d; 0x2d33 0x2d31 0x31
SELECT to_json((decimal)1 / (decimal)3) AS a, to_json((decimal)7.50 / (decimal)2.5) AS b, to_json((decimal)1000 / (decimal)0.1) AS c, to_json((decimal)0.00 / (decimal)3) AS d, to_json((decimal)-2e-40 / (decimal)3) AS e, to_json((decimal)2e40 / (decimal)3) AS f FROM features WHERE p = 1 -- a d, b d, c d, d d, e d, f d; 0x302e3333333333333333333333333333333333333333333333333333333333333333 0x33 0x31452b34 0x30 0x2d362e36363636363636363636363636363636363636363636363636363636363637452d3431 0x363636363636363636363636363636363636363636363636363636363636363636363636363636362e3636363636363636363636363636363636363636363636363636363636363637
SELECT to_json((decimal)7.50 % (decimal)2) AS a, to_json((decimal)-7 % (decimal)2.50) AS b, to_json((decimal)1e3 % (decimal)7) AS c, to_json((decimal)1e3 % (decimal)0.25) AS d, to_json((decimal)5 % (decimal)1e3) AS e, to_json((decimal)5 % (decimal)7.00) AS f FROM features WHERE p = 1 -- a d, b d, c d, d d, e d, f d; 0x312e3530 0x2d322e3030 0x36 0x30452b31 0x35 0x35
SELECT p / 0 FROM features -- error 0x1400
SELECT p % 0 FROM features -- error 0x1400
SELECT (varint)1 / (varint)0 FROM features -- error 0x1400
SELECT (decimal)1 / (decimal)0 FROM features -- error 0x1400
SELECT (decimal)1 % (decimal)0 FROM features -- error 0x1400
SELECT f / 0 FROM features WHERE p = 1 -- f / 0 7; null
SELECT p FROM features WHERE p = 1 / 0 -- error 0x1400
SELECT (date)'2024-01-01' + 1h FROM features -- error 0x1400
SELECT (timestamp)0 + 1ns FROM features -- error 0x1400
SELECT (decimal)1 + (double)NaN FROM features -- error 0x1400
SELECT blob_as_int(0x01) FROM features -- error 0x2200
UPDATE features SET b = from_json('x') WHERE p = 1 -- error 0x1400
UPDATE features SET b = from_json('"x"') WHERE p = 1 -- error 0x1400
UPDATE features SET b = from_json('[]') WHERE p = 1 -- error 0x1400
UPDATE features SET v = from_json('[1]') WHERE p = 1 -- error 0x1400
INSERT INTO features JSON 'x' -- error 0x2200
SELECT (timestamp)'2024-07-01 10:00:00 Europe/Paris' AS a, (timestamp)'2024-01-01 10:00 America/New_York' AS b FROM features WHERE p = 1 -- a b, b b; 0x000001906d4ed000 0x0000018cc589ed80
SELECT (timestamp)'2024-01-01 10:00:00Asia/Tokyo' AS a FROM features WHERE p = 1 -- error 0x2200
SELECT (timestamp)'2024-01-01 Asia/Tokyo' AS a FROM features WHERE p = 1 -- a b; 0x0000018cc0639180
SELECT (timestamp)'2024-01-01 asia/tokyo' AS a FROM features WHERE p = 1 -- error 0x2200
SELECT (timestamp)'2024-03-31 02:30 Europe/Paris' AS a, (timestamp)'2024-10-27 02:30 Europe/Paris' AS b, (timestamp)'2100-07-01 Europe/Paris' AS c, (timestamp)'1800-01-01 Europe/Paris' AS d FROM features WHERE p = 1 -- a b, b b, c b, d b; 0x0000018e9220b1c0 0x00000192cb613b40 0x000003bed0750700 0xfffffb1ef12b7c98
SELECT (timestamp)'2024-01-01 10:00 PST' AS a, (timestamp)'2024-01-01 10:00 PDT' AS a, (timestamp)'2024-01-01 10:00 MST' AS a, (timestamp)'2024-01-01 10:00 MDT' AS a, (timestamp)'2024-01-01 10:00 CST' AS a, (timestamp)'2024-01-01 10:00 CDT' AS a, (timestamp)'2024-01-01 10:00 EST' AS a, (timestamp)'2024-01-01 10:00 EDT' AS a, (timestamp)'2024-01-01 10:00 CET' AS a, (timestamp)'2024-01-01 10:00 CEST' AS a, (timestamp)'2024-01-01 10:00 EET' AS a, (timestamp)'2024-01-01 10:00 EEST' AS a, (timestamp)'2024-01-01 10:00 JST' AS a, (timestamp)'2024-01-01 10:00 KST' AS a, (timestamp)'2024-01-01 10:00 AEST' AS a, (timestamp)'2024-01-01 10:00 AEDT' AS a, (timestamp)'2024-01-01 10:00 NZST' AS a, (timestamp)'2024-01-01 10:00 Zulu' AS a, (timestamp)'2024-01-01 10:00 US/Pacific' AS a FROM features WHERE p = 1 -- a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b; 0x0000018cc62eb900 0x0000018cc62eb900 0x0000018cc5f7ca80 0x0000018cc5f7ca80 0x0000018cc5c0dc00 0x0000018cc5c0dc00 0x0000018cc589ed80 0x0000018cc589ed80 0x0000018cc4405680 0x0000018cc4405680 0x0000018cc4096800 0x0000018cc4096800 0x0000018cc288e280 0x0000018cc288e280 0x0000018cc21b0580 0x0000018cc21b0580 0x0000018cc1ad2880 0x0000018cc4774500 0x0000018cc62eb900
SELECT (timestamp)'2024-07-01 10:00 PST' AS a, (timestamp)'2024-07-01 10:00 PDT' AS a, (timestamp)'2024-07-01 10:00 MST' AS a, (timestamp)'2024-07-01 10:00 MDT' AS a, (timestamp)'2024-07-01 10:00 CST' AS a, (timestamp)'2024-07-01 10:00 CDT' AS a, (timestamp)'2024-07-01 10:00 EST' AS a, (timestamp)'2024-07-01 10:00 EDT' AS a, (timestamp)'2024-07-01 10:00 CET' AS a, (timestamp)'2024-07-01 10:00 CEST' AS a, (timestamp)'2024-07-01 10:00 EET' AS a, (timestamp)'2024-07-01 10:00 EEST' AS a, (timestamp)'2024-07-01 10:00 JST' AS a, (timestamp)'2024-07-01 10:00 KST' AS a, (timestamp)'2024-07-01 10:00 AEST' AS a, (timestamp)'2024-07-01 10:00 AEDT' AS a, (timestamp)'2024-07-01 10:00 NZST' AS a, (timestamp)'2024-07-01 10:00 Zulu' AS a, (timestamp)'2024-07-01 10:00 US/Pacific' AS a FROM features WHERE p = 1 -- a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b, a b; 0x000001906f3d3280 0x000001906f3d3280 0x000001906f064400 0x000001906f064400 0x000001906ecf5580 0x000001906ecf5580 0x000001906e986700 0x000001906e986700 0x000001906d4ed000 0x000001906d4ed000 0x000001906d17e180 0x000001906d17e180 0x000001906bce4a80 0x000001906bce4a80 0x000001906b975c00 0x000001906b975c00 0x000001906b297f00 0x000001906dbcad00 0x000001906f3d3280
SELECT (timestamp)'2024-01-01 Europe/../UTC' AS a FROM features -- error 0x2200
SELECT (timestamp)'2024-01-01 Europe' AS a FROM features -- error 0x2200
CREATE TABLE hints (k varint PRIMARY KEY, v int, created timestamp, body text) -- ok
INSERT INTO hints (k, v, created, body) VALUES (5, 5, 1000, 'a') USING TIMESTAMP 1 -- ok
SELECT (blob)(body + '.') AS a, (blob)(v + 1) AS b, (bigint)(created + 1d) AS c, (blob)to_date(created) AS d, (blob)collection_min([v, -v]) AS e FROM hints -- a 3, b 3, c 2, d 3, e 3; 0x612e 0x00000006 0x0000000005265fe8 0x80000000 0xfffffffb
SELECT CAST((varint)to_unix_timestamp(created) AS text) AS a FROM hints -- a d; 0x31303030
SELECT v FROM hints WHERE k = (bigint)5 -- v 9; 0x00000005
DELETE FROM hints WHERE k = (int)5 -- ok
SELECT v FROM hints -- v 9
UPDATE hints SET created = '26-01-15' WHERE k = 1 -- error 0x2200
UPDATE hints SET created = '2026-01-15 10:00+100' WHERE k = 1 -- error 0x2200
UPDATE hints SET created = '2026-01-15 10:00+01:0' WHERE k = 1 -- error 0x2200
INSERT INTO hints JSON '{"k": 1, "created": "26-01-15"}' -- error 0x2200
SELECT (date)'026-01-15' AS a FROM features WHERE p = 1 -- error 0x2200
SELECT (date)'0026-01-15' AS a, (date)'-0026-01-15' AS b, (timestamp)'2026-01-15 10:00+01' AS c FROM features WHERE p = 1 -- a 11, b 11, c b; 0x7ff52a7f 0x7ff4e04e 0x0000019bc0e21280
CREATE TABLE events (k int, id timeuuid, v int, PRIMARY KEY (k, id)) -- ok
BEGIN BATCH INSERT INTO events (k, id, v) VALUES (1, now(), 0); INSERT INTO events (k, id, v) VALUES (1, now(), 1); INSERT INTO events (k, id, v) VALUES (1, now(), 2); INSERT INTO events (k, id, v) VALUES (1, now(), 3); INSERT INTO events (k, id, v) VALUES (1, now(), 4); INSERT INTO events (k, id, v) VALUES (1, now(), 5); APPLY BATCH -- ok
SELECT v FROM events -- v 9; 0x00000000; 0x00000001; 0x00000002; 0x00000003; 0x00000004; 0x00000005
CREATE KEYSPACE "Quoted" WITH replication = {'class': 'NetworkTopologyStrategy'} -- ok
USE "Quoted" -- ok
CREATE TABLE "MyTable" (p int PRIMARY KEY) -- ok
CREATE TABLE "select" (p int PRIMARY KEY) -- ok
CREATE TYPE "MyType" (p int) -- ok
DESCRIBE TABLES -- keyspace_name d, type d, name d; 0x2251756f74656422 0x7461626c65 0x224d795461626c6522; 0x2251756f74656422 0x7461626c65 0x2273656c65637422
DESCRIBE TYPES -- keyspace_name d, type d, name d; 0x2251756f74656422 0x74797065 0x224d795479706522
DROP KEYSPACE "Quoted" -- ok
