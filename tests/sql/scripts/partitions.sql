-- Keys and bounds.
CREATE TABLE bad (a int, b int PRIMARY KEY) PARTITION BY RANGE (a)
CREATE TABLE bad (a int, b int UNIQUE) PARTITION BY RANGE (a)
CREATE TABLE bad (a int) PARTITION BY RANGE (missing)
CREATE TABLE bad (a json) PARTITION BY RANGE (a)
CREATE TABLE bad (a int, b int GENERATED ALWAYS AS (a + 1) STORED) PARTITION BY RANGE (b)
CREATE TABLE bad (a int) PARTITION BY other (a)
unsupported: CREATE TABLE bad (a int) PARTITION BY LIST (a)
unsupported: CREATE TABLE bad (a int) PARTITION BY HASH (a)
unsupported: CREATE TABLE bad (a int) PARTITION BY RANGE ((a + 1))
CREATE TABLE t (k int, id int, n int NOT NULL DEFAULT 7 CHECK (t.n > 0), note text, PRIMARY KEY (k, id), UNIQUE (note, k)) PARTITION BY RANGE (k)
CREATE INDEX ON t (n)
INSERT INTO t VALUES (1, 1)
SELECT * FROM t
CREATE TABLE t0 PARTITION OF t FOR VALUES FROM (MINVALUE) TO (0)
CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (5 + 5)
CREATE TABLE t2 PARTITION OF t (n DEFAULT 9, note NOT NULL, CONSTRAINT small CHECK (n < 100)) FOR VALUES FROM ('10') TO (20)
CREATE TABLE t4 PARTITION OF t FOR VALUES FROM (40) TO (MAXVALUE)
CREATE TABLE IF NOT EXISTS t4 PARTITION OF t FOR VALUES FROM (40) TO (MAXVALUE)
CREATE TABLE bad PARTITION OF t FOR VALUES FROM (19) TO (25)
CREATE TABLE bad PARTITION OF t FOR VALUES FROM (25) TO (41)
CREATE TABLE bad PARTITION OF t FOR VALUES FROM (25) TO (25)
CREATE TABLE bad PARTITION OF t FOR VALUES FROM (25, 1) TO (26, 1)
CREATE TABLE bad PARTITION OF t FOR VALUES FROM (NULL) TO (26)
CREATE TABLE bad PARTITION OF t FOR VALUES FROM ('x') TO (26)
CREATE TABLE bad PARTITION OF t FOR VALUES FROM (true) TO (26)
CREATE TABLE bad PARTITION OF t FOR VALUES FROM (k) TO (26)
CREATE TABLE bad PARTITION OF t FOR VALUES IN (25)
CREATE TABLE bad PARTITION OF t (PRIMARY KEY (id)) FOR VALUES FROM (25) TO (26)
CREATE TABLE bad PARTITION OF t1 FOR VALUES FROM (1) TO (2)
CREATE TABLE bad PARTITION OF missing FOR VALUES FROM (1) TO (2)
unsupported: CREATE TABLE bad PARTITION OF t FOR VALUES FROM (25) TO (26) PARTITION BY RANGE (id)
unsupported: SELECT * FROM ONLY t
-- Routing.
INSERT INTO t VALUES (-5, 1, 1, 'a'), (0, 1, 2, 'b'), (9, 1, 3, 'c'), (10, 1, 4, 'd'), (19, 1, 5, 'e'), (40, 1, 6, 'f') RETURNING *
INSERT INTO t VALUES (1, 1), (20, 1)
INSERT INTO t VALUES (NULL, 1)
INSERT INTO t VALUES (25, 1, 0)
INSERT INTO t VALUES (5, 1, 0)
INSERT INTO t VALUES (5, 1, NULL)
INSERT INTO t VALUES (15, 1, 1)
INSERT INTO t VALUES (15, 1, 100, 'x')
INSERT INTO t VALUES (9, 1)
INSERT INTO t VALUES (9, 2, 1, 'c')
INSERT INTO t (k, id, note) VALUES (11, 1, 'g') RETURNING n
INSERT INTO t2 (k, id, note) VALUES (12, 1, 'h') RETURNING n
INSERT INTO t2 (k, id, note) VALUES (20, 1, 'h')
INSERT INTO t SELECT g, 2, 1, 'note' || g FROM generate_series(-3, 19) g
INSERT INTO t SELECT k + 50, id + 10, n, note FROM t
INSERT INTO t SELECT k + 1, id + 100, n FROM t4 WHERE k < 50
INSERT INTO t VALUES (9, 1, 50, 'p'), (10, 1, 51, 'q'), (8, 7, 52, 'r') ON CONFLICT (k, id) DO UPDATE SET n = t.n + excluded.n RETURNING *
INSERT INTO t VALUES (9, 5, 1, 'c') ON CONFLICT (k, note) DO UPDATE SET n = 77 RETURNING *
INSERT INTO t VALUES (9, 5, 1, 'c'), (10, 1, 1, 'z'), (3, 3, 3, 'y') ON CONFLICT DO NOTHING RETURNING *
INSERT INTO t VALUES (9, 5, 1, 'c') ON CONFLICT ON CONSTRAINT t_pkey DO NOTHING
INSERT INTO t VALUES (9, 1), (9, 1) ON CONFLICT (k, id) DO UPDATE SET n = 1
INSERT INTO t VALUES (9, 1) ON CONFLICT (k, id) DO UPDATE SET k = 45
INSERT INTO t VALUES (9, 1) ON CONFLICT (k, id) DO UPDATE SET k = 7 RETURNING *
INSERT INTO t VALUES (10, 1, 1, 'z') ON CONFLICT (k, id) DO UPDATE SET n = 100
SELECT * FROM t0
SELECT * FROM t1
SELECT * FROM t2
SELECT * FROM t4
COPY t TO STDOUT
-- Scans.
SELECT k, id FROM t ORDER BY k, id
SELECT k, id FROM t ORDER BY k DESC, id DESC LIMIT 40
SELECT k, id FROM t WHERE k < 41 ORDER BY k DESC, id DESC LIMIT 5
SELECT k, id FROM t WHERE k IN (40, 0, 19, 25, 10) ORDER BY k DESC, id DESC
SELECT n FROM t ORDER BY n LIMIT 60
SELECT min(k), max(k), min(n), max(n), count(*) FROM t
SELECT max(n) FROM t
SELECT min(k) FROM t WHERE k > 19
SELECT * FROM t WHERE note = 'd'
SELECT g, t.* FROM generate_series(-6, 45) g LEFT JOIN t ON k = g AND id = 1
SELECT a.k, b.k FROM t a JOIN t b ON b.k = a.k + 50 AND b.id = a.id + 10
BEGIN; SELECT * FROM t WHERE k BETWEEN 9 AND 10 FOR UPDATE; COMMIT
-- Updates and row movement.
UPDATE t SET k = k + 10 WHERE id = 2 AND k BETWEEN -3 AND -1 RETURNING *
UPDATE t SET k = 25 WHERE k = 0
UPDATE t SET k = 15, n = 100 WHERE k = 0 AND id = 1
UPDATE t SET k = 15, id = id + 1000 WHERE k < 1 RETURNING *
UPDATE t1 SET k = 45 WHERE k = 3
UPDATE t1 SET k = 4, id = 55 WHERE k = 3 AND id = 3
UPDATE t SET n = 100 WHERE k = 10
UPDATE t SET n = n + s.v FROM (VALUES (4, 1), (4, 1), (50, 2)) s (key, v) WHERE k = key RETURNING k, id, n
DELETE FROM t WHERE k > 60 RETURNING k
SELECT * FROM t
-- The default partition.
CREATE TABLE t_other PARTITION OF t DEFAULT
CREATE TABLE bad PARTITION OF t DEFAULT
INSERT INTO t VALUES (25, 1), (35, 1), (36, 1)
INSERT INTO t_other VALUES (5, 99)
INSERT INTO t_other VALUES (26, 99)
UPDATE t_other SET k = 5 WHERE k = 26
UPDATE t SET k = 27 WHERE k = 4 AND id = 55 RETURNING *
SELECT k, id FROM t WHERE k > 17 ORDER BY k, id
SELECT k, id FROM t WHERE k IN (19, 25, 40) ORDER BY k, id
CREATE TABLE t3 PARTITION OF t FOR VALUES FROM (30) TO (40)
CREATE TABLE t3 (k int NOT NULL, id int NOT NULL, n int NOT NULL CONSTRAINT t_n_check CHECK (n > 0), note text)
WITH moved AS (DELETE FROM t_other WHERE k >= 30 RETURNING *) INSERT INTO t3 SELECT * FROM moved
ALTER TABLE t ATTACH PARTITION t3 FOR VALUES FROM (36) TO (40)
ALTER TABLE t ATTACH PARTITION t3 FOR VALUES FROM (26) TO (40)
ALTER TABLE t ATTACH PARTITION t3 FOR VALUES FROM (30) TO (40)
ALTER TABLE t ATTACH PARTITION t3 FOR VALUES FROM (28) TO (30)
WITH moved AS (DELETE FROM t_other WHERE k = 25 RETURNING *) INSERT INTO t SELECT k + 6, id FROM moved RETURNING (SELECT count(*) FROM t3), (SELECT count(*) FROM t)
WITH changed AS (UPDATE t SET k = k - 30, id = id + 500 WHERE k BETWEEN 30 AND 39 RETURNING k) SELECT (SELECT count(*) FROM changed), (SELECT sum(k) FROM t3), (SELECT sum(k) FROM t1), (SELECT sum(k) FROM t)
SELECT * FROM t
-- ATTACH and DETACH.
CREATE TABLE lacking (k int NOT NULL, id int NOT NULL, n int NOT NULL)
ALTER TABLE t ATTACH PARTITION lacking FOR VALUES FROM (28) TO (30)
ALTER TABLE lacking ADD note varchar
ALTER TABLE t ATTACH PARTITION lacking FOR VALUES FROM (28) TO (30)
ALTER TABLE lacking ALTER note TYPE text
ALTER TABLE t ATTACH PARTITION lacking FOR VALUES FROM (28) TO (30)
ALTER TABLE lacking ATTACH PARTITION t1 FOR VALUES FROM (28) TO (30)
ALTER TABLE t DETACH PARTITION lacking
ALTER TABLE t DETACH PARTITION t1 CONCURRENTLY
ALTER TABLE t DETACH PARTITION t_other
ALTER TABLE t DETACH PARTITION t1 CONCURRENTLY
INSERT INTO t VALUES (5, 77)
INSERT INTO t1 VALUES (5, 77)
SELECT k, id FROM t ORDER BY k, id
ALTER TABLE t ATTACH PARTITION t_other DEFAULT
ALTER TABLE t ATTACH PARTITION t1 FOR VALUES FROM (0) TO (10)
BEGIN; DROP TABLE t2; INSERT INTO t VALUES (15, 88); SELECT * FROM t_other
ROLLBACK
-- Changes of the parent reach the partitions, and a partition cannot undo them.
ALTER TABLE t ADD extra int DEFAULT 3, ADD CONSTRAINT extra_positive CHECK (extra > 0)
ALTER TABLE t ADD CHECK (k < 55)
ALTER TABLE t ALTER note SET NOT NULL
ALTER TABLE t ALTER extra SET NOT NULL, ALTER extra SET DEFAULT 4
INSERT INTO t1 (k, id) VALUES (6, 600) RETURNING *
INSERT INTO t VALUES (6, 601), (47, 601) RETURNING *
INSERT INTO t (k, id, extra) VALUES (6, 602, 0)
CREATE INDEX t_lower ON t (lower(note)) WHERE extra > 3
CREATE UNIQUE INDEX ON t (n)
CREATE UNIQUE INDEX ON t (k, n) WHERE k = 6
CREATE INDEX CONCURRENTLY ON t (id)
ALTER TABLE t RENAME extra TO more
ALTER TABLE t RENAME CONSTRAINT extra_positive TO more_positive
ALTER TABLE t ALTER n TYPE bigint USING n + 1
ALTER TABLE t ALTER k TYPE bigint
ALTER TABLE t DROP k
ALTER TABLE t1 ADD other int
ALTER TABLE t1 DROP note
ALTER TABLE t1 RENAME note TO other
ALTER TABLE t1 ALTER n TYPE int
ALTER TABLE t1 ALTER n DROP NOT NULL
ALTER TABLE t1 DROP CONSTRAINT more_positive
ALTER TABLE t1 DROP CONSTRAINT t1_pkey
ALTER TABLE ONLY t ADD other int
DROP INDEX t1_n_idx
ALTER INDEX t_n_idx RENAME TO t_by_n
SELECT * FROM t WHERE n = 2
ALTER TABLE t RENAME TO u
ALTER TABLE t4 RENAME TO u4
SELECT relname, relkind, relispartition, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid) FROM pg_class WHERE relnamespace = 'script'::regnamespace
SELECT inhrelid::regclass::text, inhparent::regclass::text FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE relnamespace = 'script'::regnamespace
SELECT conrelid::regclass::text, conname, conislocal, conparentid <> 0 FROM pg_constraint WHERE connamespace = 'script'::regnamespace AND conrelid IN ('u'::regclass, 't2'::regclass)
SELECT partstrat, partnatts, partdefid::regclass::text, partattrs::text FROM pg_partitioned_table WHERE partrelid = 'u'::regclass
SELECT pg_get_indexdef('t_by_n'::regclass), pg_partition_root('t1')::text, pg_get_partition_constraintdef('t1'::regclass), pg_get_partition_constraintdef('u4'::regclass)
SELECT relid::text FROM pg_partition_ancestors('t1')
SELECT pg_relation_size('u'), pg_total_relation_size('u'), pg_relation_size('t1') > 0, pg_indexes_size('t1') > 0, pg_total_relation_size('t1') = pg_table_size('t1') + pg_indexes_size('t1')
ALTER TABLE u DROP note
ALTER TABLE u DROP CONSTRAINT t_pkey
DROP INDEX t_by_n
SELECT indexname FROM pg_indexes WHERE schemaname = 'script'
ALTER TABLE u ADD PRIMARY KEY (id, k)
SELECT * FROM u WHERE k = 6 AND id = 600
SELECT * FROM u
TRUNCATE ONLY u
TRUNCATE t1
SELECT count(*) FROM u
TRUNCATE u
SELECT count(*) FROM t2
DROP TABLE u
SELECT relname FROM pg_class WHERE relnamespace = 'script'::regnamespace
-- Several columns, NULL, and keys that only a partition has.
CREATE TABLE m (body text, a date, b text, id serial) PARTITION BY RANGE (a, b)
CREATE TABLE bad PARTITION OF m FOR VALUES FROM (MINVALUE, 'a') TO ('2020-01-01', 'a')
CREATE TABLE m1 PARTITION OF m (PRIMARY KEY (id)) FOR VALUES FROM (MINVALUE, MINVALUE) TO ('2020-01-01', 'm')
CREATE TABLE m2 PARTITION OF m FOR VALUES FROM ('2020-01-01', 'm') TO ('2020-01-03', MAXVALUE)
CREATE TABLE m3 PARTITION OF m DEFAULT
INSERT INTO m (a, b) VALUES ('2019-01-01', 'z'), ('2020-01-01', 'l'), ('2020-01-01', 'm'), ('2020-01-03', 'zz'), ('2020-01-04', ''), ('2020-01-02', NULL), (NULL, 'a')
INSERT INTO m (a, b, id) VALUES ('2019-01-01', 'y', 1)
INSERT INTO m (a, b, id) VALUES ('2019-01-01', 'y', 1) ON CONFLICT DO NOTHING
SELECT 1, * FROM m1 UNION ALL SELECT 2, * FROM m2 UNION ALL SELECT 3, * FROM m3
SELECT id FROM m WHERE a = '2020-01-02'
SELECT id FROM m WHERE a = '2020-01-01' AND b >= 'm'
SELECT id FROM m WHERE a IS NULL
SELECT id FROM m WHERE a < '2020-01-03'
UPDATE m SET body = (SELECT string_agg(md5(g::text || id), '') FROM generate_series(1, 900) g)
UPDATE m SET a = a + 2 RETURNING id, md5(body)
SELECT id, a, md5(body) FROM m
ALTER TABLE m DROP body
SELECT relname, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid) FROM pg_class WHERE relname IN ('m', 'm1', 'm2', 'm3')
INSERT INTO m VALUES ('2020-01-02', 'a')
SELECT * FROM m2
-- The statements that pg_dump writes.
ALTER TABLE ONLY m ADD CONSTRAINT m_key UNIQUE (a, b)
CREATE INDEX m_by_id ON ONLY m (id)
SELECT indexrelid::regclass::text, indisvalid FROM pg_index WHERE indrelid = 'm'::regclass
SELECT * FROM m WHERE id = 3
ALTER TABLE ONLY m1 ADD CONSTRAINT m1_key UNIQUE (a, b); ALTER TABLE ONLY m2 ADD CONSTRAINT m2_key UNIQUE (a, b); ALTER TABLE ONLY m3 ADD CONSTRAINT m3_key UNIQUE (a, b)
ALTER INDEX m_by_id ATTACH PARTITION m1_key
ALTER INDEX m_key ATTACH PARTITION m1_key; ALTER INDEX m_key ATTACH PARTITION m2_key; ALTER INDEX m_key ATTACH PARTITION m3_key
SELECT indexrelid::regclass::text, indisvalid FROM pg_index WHERE indrelid = 'm'::regclass
SELECT * FROM m WHERE a = '2020-01-02' AND b = 'a'
CREATE TABLE d (k int NOT NULL, v int) PARTITION BY RANGE (k); CREATE TABLE d1 (k int NOT NULL, v int)
ALTER TABLE ONLY d ATTACH PARTITION d1 FOR VALUES FROM (0) TO (9)
INSERT INTO d1 VALUES (1, 1)
ALTER TABLE ONLY d ADD CONSTRAINT d_pkey PRIMARY KEY (k)
SELECT * FROM d WHERE k = 1
ALTER TABLE ONLY d1 ADD CONSTRAINT d1_pkey PRIMARY KEY (k)
ALTER INDEX d_pkey ATTACH PARTITION d1_pkey
INSERT INTO d VALUES (1, 2) ON CONFLICT (k) DO UPDATE SET v = 5 RETURNING *
-- Foreign keys in both directions.
CREATE TABLE account (unused int, id int PRIMARY KEY); INSERT INTO account VALUES (0, 1), (0, 2), (0, 3)
CREATE TABLE pay (day int, id int, account_id int REFERENCES account ON DELETE CASCADE, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)
CREATE TABLE pay1 PARTITION OF pay FOR VALUES FROM (1) TO (2); CREATE TABLE pay2 PARTITION OF pay FOR VALUES FROM (2) TO (3)
CREATE TABLE entry (day int, pay_id int, FOREIGN KEY (day, pay_id) REFERENCES pay ON UPDATE CASCADE) PARTITION BY RANGE (day)
CREATE TABLE entry1 PARTITION OF entry FOR VALUES FROM (1) TO (2); CREATE TABLE entry2 PARTITION OF entry FOR VALUES FROM (2) TO (3)
unsupported: CREATE TABLE bad (day int, id int, FOREIGN KEY (day, id) REFERENCES pay1)
INSERT INTO pay VALUES (1, 1, 9)
INSERT INTO pay1 VALUES (1, 1, 9)
INSERT INTO pay VALUES (1, 1, 1), (1, 2, 2), (2, 3, 2), (2, 4, 3), (1, 5, 3)
INSERT INTO entry VALUES (2, 1)
INSERT INTO entry VALUES (1, 1), (2, 4), (1, 5)
ALTER TABLE account DROP unused; ALTER TABLE account RENAME TO owner
INSERT INTO pay VALUES (1, 6, 9)
DELETE FROM owner WHERE id = 2
UPDATE pay SET day = 2 WHERE id = 1
SELECT * FROM entry2
SELECT * FROM pay
DO $$ BEGIN DELETE FROM pay1; EXCEPTION WHEN foreign_key_violation THEN RAISE 'refused' USING ERRCODE = '22000'; END $$
DO $$ BEGIN ALTER TABLE pay DETACH PARTITION pay1; EXCEPTION WHEN foreign_key_violation THEN RAISE 'refused' USING ERRCODE = '22000'; END $$
DROP TABLE pay1
TRUNCATE pay1
TRUNCATE owner
ALTER TABLE pay ADD FOREIGN KEY (id) REFERENCES owner NOT VALID
ALTER TABLE pay ADD CONSTRAINT by_id FOREIGN KEY (id) REFERENCES owner
ALTER TABLE pay1 DROP CONSTRAINT pay_account_id_fkey
DROP TABLE entry1
ALTER TABLE pay DETACH PARTITION pay1
INSERT INTO pay1 VALUES (1, 7, 9)
DELETE FROM entry; DELETE FROM owner WHERE id = 3
SELECT count(*) FROM pay1
DROP TABLE owner CASCADE
INSERT INTO pay VALUES (2, 8, 9)
DROP TABLE pay2 CASCADE
INSERT INTO entry VALUES (2, 99)
-- A block creates partitions and uses them.
CREATE TABLE day_log (at timestamptz, v int) PARTITION BY RANGE (at)
DO $$ BEGIN FOR i IN 1..5 LOOP EXECUTE format('CREATE TABLE day_log%s PARTITION OF day_log FOR VALUES FROM (%L) TO (%L)', i, date '2020-01-01' + i, date '2020-01-02' + i); INSERT INTO day_log VALUES (date '2020-01-01' + i, i); END LOOP; END $$
SELECT v FROM day_log WHERE at >= date '2020-01-03' AND at < '2020-01-05 00:00:01'
SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE relname = 'day_log3'
