-- One statement per line, run in order on both servers. Many are meant to fail.
CREATE TABLE sample (a int PRIMARY KEY, b text NOT NULL DEFAULT 'x', c numeric(6,2) CHECK (c > 0), d char(3)) WITH (fillfactor=100)
CREATE TABLE sample (a int)
CREATE TABLE IF NOT EXISTS sample (z int)
CREATE TABLE sample2 (a int, a int)
CREATE TABLE sample2 (ctid int)
CREATE TABLE sample2 (a int PRIMARY KEY, b int PRIMARY KEY)
CREATE TABLE sample2 (a int, PRIMARY KEY (z))
CREATE TABLE sample2 (a int, PRIMARY KEY (a, a))
CREATE TABLE sample2 (a int NULL NOT NULL)
CREATE TABLE sample2 (a int DEFAULT 1 DEFAULT 2)
CREATE TABLE sample2 (a int DEFAULT 'x')
CREATE TABLE sample2 (a int DEFAULT true)
CREATE TABLE sample2 (a int, b int DEFAULT a)
CREATE TABLE sample2 (a int DEFAULT count(*))
CREATE TABLE sample2 (a int CHECK (a))
CREATE TABLE sample2 (a int CHECK (z > 0))
CREATE TABLE sample2 (a int CHECK (sum(a) > 0))
CREATE TABLE sample2 (a int CONSTRAINT c CHECK (a > 0), CONSTRAINT c CHECK (a > 1))
CREATE TABLE sample2 (a varchar(0))
CREATE TABLE sample2 (a numeric(0))
CREATE TABLE sample2 (a numeric(1,1,1))
CREATE TABLE sample2 (a text(5))
CREATE TABLE sample2 (a int) WITH (fillfactor=5)
CREATE TABLE public.sample2 ("A b" int DEFAULT 1 / 0, b varchar(2) DEFAULT 'long', c int CHECK (c <> "A b"))
INSERT INTO sample2 VALUES (1, 'ab    ', 2), (1, '中文', NULL), (NULL, NULL, 3) RETURNING *
INSERT INTO sample2 (b) VALUES ('a')
INSERT INTO sample2 VALUES (1)
INSERT INTO sample2 VALUES (1, 'a', 1)
ALTER TABLE sample2 ADD PRIMARY KEY ("A b")
ALTER TABLE sample2 ADD PRIMARY KEY (c)
ALTER TABLE sample2 ADD PRIMARY KEY (z)
ALTER TABLE sample ADD PRIMARY KEY (b)
ALTER TABLE absent ADD PRIMARY KEY (a)
ALTER TABLE IF EXISTS absent ADD PRIMARY KEY (a)
DELETE FROM sample2 WHERE b IS NULL
ALTER TABLE ONLY sample2 ADD CONSTRAINT named_key PRIMARY KEY (b)
INSERT INTO sample2 VALUES (5, 'ab') ON CONFLICT ON CONSTRAINT named_key DO UPDATE SET c = 9 RETURNING *
INSERT INTO sample2 VALUES (5, NULL)
SELECT * FROM sample2 ORDER BY b DESC
TRUNCATE sample2, absent
TRUNCATE TABLE sample, sample2, sample
SELECT count(*), sum(c), min(b) FROM sample2
DROP TABLE sample2, absent
DROP TABLE IF EXISTS absent, public.sample2, sample2 CASCADE
SELECT * FROM sample2

INSERT INTO sample VALUES (1, 'one', 1.005, 'a'), (2, DEFAULT, 2, 'b '), (3, 'x', NULL, NULL) RETURNING *, sample.a + 1
INSERT INTO sample (c, a) VALUES (9999.994, 4.5) RETURNING sample.*
INSERT INTO sample (c, a) VALUES (9999.995, 6)
INSERT INTO sample (c, a) VALUES (0.004, 6)
INSERT INTO sample (a, d) VALUES (6, 'abcd')
INSERT INTO sample DEFAULT VALUES
INSERT INTO sample (a, a) VALUES (6, 6)
INSERT INTO sample (z) VALUES (6)
INSERT INTO sample (a, b) VALUES (6)
INSERT INTO sample VALUES (6, 'a', 1, 'a', 1)
INSERT INTO sample VALUES (6), (7, 'a')
INSERT INTO sample VALUES (a)
INSERT INTO sample VALUES (DEFAULT + 1)
INSERT INTO sample VALUES (count(*))
INSERT INTO sample VALUES (6), (6)
INSERT INTO sample VALUES (6), (6) ON CONFLICT DO NOTHING RETURNING a
INSERT INTO sample VALUES (7), (7) ON CONFLICT (a) DO UPDATE SET b = 'y'
INSERT INTO sample VALUES (6), (6) ON CONFLICT (a) DO UPDATE SET b = 'y' WHERE false
INSERT INTO sample AS s VALUES (6, 'new') ON CONFLICT (a) DO UPDATE SET a = 8, b = s.b || excluded.b RETURNING s.*
INSERT INTO sample VALUES (8) ON CONFLICT (a) DO UPDATE SET a = 1
INSERT INTO sample VALUES (8) ON CONFLICT (a) DO UPDATE SET c = c + 1
INSERT INTO sample VALUES (8) ON CONFLICT (a) DO UPDATE SET b = 'y' RETURNING excluded.a
INSERT INTO sample VALUES (8, NULL) ON CONFLICT DO NOTHING
INSERT INTO sample VALUES (8) ON CONFLICT DO UPDATE SET b = 'y'
INSERT INTO sample VALUES (8) ON CONFLICT (b) DO NOTHING
INSERT INTO sample VALUES (8) ON CONFLICT (z) DO NOTHING
INSERT INTO sample VALUES (8) ON CONFLICT ON CONSTRAINT sample_pkey DO NOTHING
INSERT INTO sample VALUES (8) ON CONFLICT ON CONSTRAINT absent DO NOTHING
UPDATE sample SET b = d, d = b WHERE a = 1 RETURNING b, d
UPDATE sample SET b = DEFAULT, c = DEFAULT WHERE a = 8 RETURNING *
UPDATE sample SET a = a + 100 WHERE a > 3 RETURNING a
UPDATE sample SET a = 1
UPDATE sample SET b = NULL
UPDATE sample SET b = 'a', b = 'b'
UPDATE sample SET z = 1
UPDATE sample SET a = 'x' WHERE false
UPDATE sample SET a = 1 / 0 WHERE a = -1
UPDATE sample SET a = b
UPDATE sample SET a = max(a)
UPDATE sample s SET b = 'y' WHERE sample.a = 1
DELETE FROM sample WHERE a
DELETE FROM sample RETURNING count(*)
DELETE FROM sample s WHERE s.a = 108 RETURNING 'gone', NULL

SELECT
SELECT FROM sample
SELECT *
SELECT x.* FROM sample
SELECT z FROM sample
SELECT a AS b, b AS a FROM sample ORDER BY a, b DESC
SELECT a AS x, b AS x FROM sample ORDER BY x
SELECT a, a, 1 AS x, 1 AS x FROM sample ORDER BY x, a
SELECT b FROM sample ORDER BY -a
SELECT a FROM sample ORDER BY 2
SELECT a FROM sample ORDER BY 0
SELECT a FROM sample ORDER BY 'a'
SELECT a FROM sample ORDER BY 1.5
SELECT a FROM sample ORDER BY count(*)
SELECT a FROM sample ORDER BY c NULLS FIRST, a LIMIT ALL OFFSET NULL
SELECT a FROM sample ORDER BY a OFFSET 1 ROW FETCH FIRST 2 ROWS ONLY
SELECT a FROM sample ORDER BY b, a LIMIT 1.5
SELECT a FROM sample ORDER BY b, a LIMIT 9223372036854775807 OFFSET 9223372036854775807
SELECT a FROM sample LIMIT -1
SELECT a FROM sample OFFSET -1
SELECT a FROM sample LIMIT a
SELECT a FROM sample WHERE count(*) > 1
SELECT a FROM sample WHERE a = 1.0 OR a = 2.5 OR a = 5000000000
SELECT a FROM sample WHERE a = '1.0'
SELECT a FROM sample WHERE a > 1 AND a > 2 AND a <= 105 AND a < 1000 AND 1 = 1
SELECT a FROM sample WHERE a = 1 AND a = 2
SELECT a FROM sample WHERE a < NULL
SELECT a FROM sample WHERE a IN (c, 3, 105)
SELECT a FROM sample WHERE a IN (1, 'x')
SELECT a FROM sample WHERE d = 'b' AND d LIKE 'b  ' AND d::text = 'b'
SELECT a FROM sample WHERE a = 1 FOR NO KEY UPDATE
SELECT count(*) FROM sample FOR UPDATE
SELECT b, count(*), count(c), sum(a), avg(a), max(d) FROM sample GROUP BY b ORDER BY count(*) DESC, 1
SELECT a % 2 AS parity, sum(c) FROM sample WHERE a < 100 GROUP BY parity ORDER BY parity LIMIT 5
SELECT (a + 1) * 2 FROM sample GROUP BY a + 1
SELECT a + 2 FROM sample GROUP BY a + 1
SELECT a FROM sample GROUP BY a::bigint
SELECT b, c FROM sample GROUP BY a
SELECT a AS b FROM sample GROUP BY b
SELECT a, count(*) FROM sample
SELECT count(*) FROM sample GROUP BY 1
SELECT count(*) FROM sample GROUP BY count(*)
SELECT sum(count(*)) FROM sample
SELECT count(*) FROM sample WHERE false
SELECT count(*) FROM sample WHERE false GROUP BY b
SELECT 1 FROM sample HAVING min(a) = 1
SELECT 1 FROM sample HAVING a = 1
SELECT count(*), max(1)
SELECT 1 WHERE false
SELECT 1 / 0 FROM sample WHERE false
SELECT CASE WHEN false THEN 1 / 0 ELSE a END FROM sample
SELECT CASE WHEN a < 0 THEN 1 / 0 ELSE a END FROM sample
SELECT CASE WHEN a < 0 THEN a / 0 ELSE a END FROM sample
SELECT CASE WHEN false THEN 'x'::int END
SELECT coalesce(1, 1 / 0, a) FROM sample
SELECT a / 0 = 1 AND false FROM sample
SELECT a / 0 + NULL FROM sample
SELECT true, NULL, 'a', 1::text, a::text, (a + 1)::text, CASE WHEN true THEN 1 ELSE a END, date '2024-01-31' FROM sample
SELECT 2147483647, 2147483648, -2147483648, -2147483649, - 9223372036854775808, 9223372036854775808, -(-2147483648)
SELECT 00012, 1., .50, 1e2, 1.5E-3, -0.0, 1-1, 1--1, 2*-3
SELECT -2147483648::int
SELECT 1a
SELECT integer 5
SELECT 'a' 'b'
SELECT 'it''s', E'\'\n\u4e2d', $$;'$$, U&'\4e2d', N'n', char 'abc', 'abc'::char, 'abc'::"varchar"(2)
SELECT E'\xff'
SELECT 'unterminated
SELECT 'a_b' LIKE 'a\_b', 'ab' LIKE 'a\_b', '中文' LIKE '__', 'abab' LIKE '%ab', '' LIKE '%%', 'É' ILIKE 'é'
SELECT 'ab' LIKE 'a\'
SELECT substr('abc', 1, -1)
SELECT now() = current_timestamp, current_date = now()::date, localtimestamp = now()::timestamp, pg_is_in_recovery()
SELECT current_timestamp(2), localtimestamp, current_date, version(), transaction_timestamp() WHERE false
SELECT date '5874897-12-31' > timestamp '2000-01-01', date '5874897-12-31' < timestamptz 'infinity'
SELECT date '5874897-12-31'::timestamp
SELECT date '5874897-12-31' + 1
SELECT 1.0 / 3, 10000.0 / 3, 1 / 30000.0, 2 / 3::numeric(38,30), 1e-20 / 1e20, 0 / 7.0, 5.5 % -2, round(1234.5, -2)

SELECT a / 0 FROM sample WHERE false AND a = 1
SELECT coalesce(coalesce('a', b), (1 / 0)::text) FROM sample
SELECT CASE WHEN now() IS NULL THEN 1 / 0 END
SELECT 1 IN (1, 1 / 0)
CREATE TABLE sample2 (a varchar(4), b numeric, c bpchar, d smallint, PRIMARY KEY (a, b, c, d))
INSERT INTO sample2 VALUES ('x', 1.50, 'p ', 1), ('x ', 1.5, 'p', 1), ('x', -2, '', 2), ('', 0.0, 'q', -1)
INSERT INTO sample2 VALUES ('x', 1.5, 'p', 1)
SELECT * FROM sample2 WHERE a = 'x' AND b = 1.500 AND c = 'p   ' AND d = 1
SELECT * FROM sample2 WHERE a = 'x'::char(3)
SELECT * FROM sample2 WHERE a = 'x' AND b = 1.5 AND c = 'p '::text
SELECT * FROM sample2 WHERE a = 'x' AND b = 1.5 AND c = 'p' AND d = 65537
SELECT * FROM sample2 WHERE a IN ('x', 'x ', 'longer than four') AND b IN (1.5, -2, 1.50) ORDER BY a DESC, b DESC
SELECT * FROM sample2 WHERE a IN ('x', '') AND a IN ('x', 'x ', 'y') AND b >= -2 ORDER BY b
SELECT * FROM sample2 WHERE (a = 'x' OR a = '') AND (b = 0 OR d = 2)
SELECT * FROM sample2 WHERE a = 'x' ORDER BY b DESC LIMIT 1
SELECT min(b) FROM sample2 WHERE a = 'x' AND d = 1
SELECT max(b) FROM sample2 WHERE a IN ('', 'x') AND b < 1
UPDATE sample2 SET b = 1.500, c = 'p  ' WHERE a = 'x ' RETURNING *
DELETE FROM sample2 WHERE a IN ('x', 'x') RETURNING *
SELECT * FROM sample2
SELECT a FROM sample2 FOR SHARE
SELECT char_length(a), ceiling(b), trunc(b), substr(c, 1, 1) FROM sample2
SELECT d FROM sample2 WHERE b NOT IN (1, 2) AND c IS NOT DISTINCT FROM 'p'
