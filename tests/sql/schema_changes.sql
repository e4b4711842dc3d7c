-- One statement per line. The table, column and constraint of each error are compared too.
CREATE TABLE sample (a int PRIMARY KEY UNIQUE, b varchar(3) UNIQUE, c int, d numeric, UNIQUE (c, d), CONSTRAINT named UNIQUE (b))
INSERT INTO sample VALUES (1, 'x', 1, 1.0), (2, NULL, 1, NULL), (3, NULL, 1, NULL)
INSERT INTO sample VALUES (1, 'x', 1, 1)
INSERT INTO sample VALUES (4, 'x', 1, 1)
INSERT INTO sample VALUES (4, 'y', 1, 1.00)
INSERT INTO sample VALUES (4, 'y', 2, 1), (5, 'y', 3, 1)
INSERT INTO sample VALUES (4, 'x', 2, 2), (5, 'y', 1, 1), (6, 'z', 6, 6) ON CONFLICT DO NOTHING RETURNING *
INSERT INTO sample VALUES (4, 'x', 2, 2) ON CONFLICT (a) DO NOTHING
INSERT INTO sample VALUES (1, 'w', 2, 2) ON CONFLICT (b) DO NOTHING
INSERT INTO sample VALUES (2, 'x', 2, 2) ON CONFLICT (b) DO NOTHING
INSERT INTO sample VALUES (7, 'x', 2, 2) ON CONFLICT (b) DO UPDATE SET d = excluded.a + sample.a RETURNING *
INSERT INTO sample VALUES (7, 'v', 1, 8) ON CONFLICT (d, c) DO UPDATE SET a = excluded.a, b = excluded.b RETURNING *
INSERT INTO sample VALUES (8, 'v', 0, 0) ON CONFLICT ON CONSTRAINT named DO UPDATE SET b = 'z'
INSERT INTO sample VALUES (8, 'q', 0, 0), (9, 'q', 0, 1) ON CONFLICT (b) DO UPDATE SET c = 5
INSERT INTO sample VALUES (8) ON CONFLICT (c) DO NOTHING
UPDATE sample SET b = 'z' WHERE a = 2
UPDATE sample SET b = b, a = a + 100 WHERE b = 'z' RETURNING *
SELECT * FROM sample WHERE b IN ('z', 'v', 'x', NULL)
CREATE INDEX ON sample (c)
CREATE INDEX CONCURRENTLY ON sample (c)
CREATE INDEX ON sample USING btree (c DESC, c, d NULLS FIRST) WITH (fillfactor = 70)
DROP INDEX sample_c_idx1, sample_c_c1_d_idx
CREATE INDEX sample_c_idx ON sample (d)
CREATE INDEX IF NOT EXISTS sample_c_idx ON sample (d)
CREATE INDEX IF NOT EXISTS sample_c_idx ON sample (missing)
CREATE INDEX sample ON sample (d)
CREATE INDEX sample_pkey ON sample (d)
CREATE INDEX ON missing (d)
CREATE INDEX ON sample_c_idx (c)
CREATE TABLE sample_c_idx (a int)
CREATE TABLE IF NOT EXISTS sample_pkey (a int)
CREATE TABLE sample2 (a int CONSTRAINT named UNIQUE)
CREATE TABLE sample2 (a int, UNIQUE (a, a))
CREATE TABLE sample2 (a int, UNIQUE (b))
CREATE UNIQUE INDEX ON sample (c)
ALTER TABLE sample ADD UNIQUE (c)
CREATE UNIQUE INDEX sample_d ON sample (d)
INSERT INTO sample (a, d) VALUES (9, 8)
INSERT INTO sample (a, d) VALUES (9, 8) ON CONFLICT (d) DO NOTHING
INSERT INTO sample (a, d) VALUES (9, 8) ON CONFLICT ON CONSTRAINT sample_d DO NOTHING
ALTER TABLE sample DROP CONSTRAINT sample_d
ALTER TABLE sample ADD UNIQUE USING INDEX sample_c_idx
ALTER TABLE sample ADD UNIQUE USING INDEX named
ALTER TABLE sample ADD UNIQUE USING INDEX missing
ALTER TABLE sample ADD CONSTRAINT adopted UNIQUE USING INDEX sample_d
INSERT INTO sample (a, d) VALUES (9, 8) ON CONFLICT ON CONSTRAINT adopted DO NOTHING
UPDATE sample SET c = c + 1 WHERE c >= 1 RETURNING *
SELECT * FROM sample_c_idx
TRUNCATE sample_c_idx
DROP TABLE IF EXISTS sample_c_idx
DROP INDEX IF EXISTS sample
DROP INDEX missing
DROP INDEX IF EXISTS missing
DROP INDEX named
DROP INDEX sample_pkey
BEGIN
CREATE INDEX CONCURRENTLY ON sample (d)
ROLLBACK
BEGIN
DROP INDEX sample_c_idx
ALTER TABLE sample DROP CONSTRAINT named
INSERT INTO sample VALUES (9, 'z')
ROLLBACK
INSERT INTO sample VALUES (9, 'z')
ALTER INDEX named RENAME TO renamed
INSERT INTO sample VALUES (9, 'z')
ALTER INDEX missing RENAME TO other
ALTER INDEX IF EXISTS missing RENAME TO other
ALTER INDEX renamed RENAME TO sample_c_idx
ALTER TABLE sample_c_idx RENAME TO by_c
DROP INDEX CONCURRENTLY by_c
ALTER TABLE sample RENAME CONSTRAINT renamed TO named
ALTER TABLE sample RENAME CONSTRAINT missing TO other
ALTER TABLE sample DROP CONSTRAINT IF EXISTS missing, DROP CONSTRAINT adopted
BEGIN
SAVEPOINT first
INSERT INTO sample VALUES (30, 's'), (31, 'z')
ROLLBACK TO first
ALTER TABLE sample ADD e int DEFAULT 1, ADD UNIQUE (e, a)
ROLLBACK TO first
INSERT INTO sample VALUES (31, 's')
COMMIT
SELECT * FROM sample WHERE b = 's'
-- Columns.
ALTER TABLE sample ADD e int, ADD COLUMN f text NOT NULL DEFAULT 'a,b' || ')' CHECK (f <> ''), ADD g char(4) DEFAULT 'g'
ALTER TABLE sample ADD h numeric(4,1) DEFAULT -1.25 NOT NULL, ADD i timestamptz DEFAULT '2025-01-01 12:00', ADD j bool
SELECT * FROM sample
ALTER TABLE sample ADD e text
ALTER TABLE sample ADD IF NOT EXISTS e text
ALTER TABLE sample ADD xmin int
ALTER TABLE sample ADD k int NOT NULL
ALTER TABLE sample ADD k int DEFAULT 0 CHECK (k > 0)
ALTER TABLE sample ADD k int DEFAULT 3 CHECK (k > a)
ALTER TABLE sample ADD k int DEFAULT 1 UNIQUE
ALTER TABLE sample ADD k varchar(1) DEFAULT 'ab'
ALTER TABLE sample ADD k int DEFAULT 1 / 0
ALTER TABLE sample ADD k int UNIQUE
ALTER TABLE missing ADD k int
ALTER TABLE IF EXISTS missing ADD k int
UPDATE sample SET c = 50 WHERE a = 2 RETURNING *
UPDATE sample SET e = 5, g = NULL, k = 1 WHERE a = 3 RETURNING *
UPDATE sample SET k = 1 WHERE a = 2
UPDATE sample SET f = NULL
UPDATE sample SET f = ''
ALTER TABLE sample ALTER f SET DEFAULT lower('B'), ALTER COLUMN g DROP DEFAULT, ALTER e SET DEFAULT greatest(1, 2)
INSERT INTO sample (a) VALUES (10) RETURNING *
SELECT * FROM sample
ALTER TABLE sample ALTER e SET DEFAULT 'x'
ALTER TABLE sample ALTER e SET DEFAULT true
ALTER TABLE sample ALTER missing DROP DEFAULT
ALTER TABLE sample ALTER a DROP NOT NULL
ALTER TABLE sample ALTER e SET NOT NULL
ALTER TABLE sample ALTER f DROP NOT NULL, ALTER i SET NOT NULL
UPDATE sample SET f = NULL WHERE a = 10
UPDATE sample SET i = NULL WHERE a = 10
INSERT INTO sample (a, b) VALUES (11, 'abcd')
ALTER TABLE sample ALTER b TYPE varchar(4), ALTER h SET DATA TYPE numeric(6,1)
INSERT INTO sample (a, b, h) VALUES (11, 'abcd', 12345.67) RETURNING b, h
ALTER TABLE sample ALTER b TYPE text
SELECT a, b FROM sample WHERE b = 'abcd'
-- Checks.
ALTER TABLE sample ADD CHECK (a > 2)
ALTER TABLE sample ADD CHECK (sample.a > 2 AND"a"IS NOT NULL /* a */ AND 'a' <> '') NOT VALID
UPDATE sample SET e = 1 WHERE a = 2
INSERT INTO sample (a) VALUES (1) ON CONFLICT ON CONSTRAINT sample_a_check DO NOTHING
ALTER TABLE sample VALIDATE CONSTRAINT sample_a_check
ALTER TABLE sample VALIDATE CONSTRAINT named
ALTER TABLE sample VALIDATE CONSTRAINT missing
DELETE FROM sample WHERE c = 50
ALTER TABLE sample VALIDATE CONSTRAINT sample_a_check
ALTER TABLE sample ADD CONSTRAINT named CHECK (true)
ALTER TABLE sample ADD CONSTRAINT sample_a_check UNIQUE (e)
ALTER TABLE sample ADD CONSTRAINT sample_f_check CHECK (f <> 'c'), DROP CONSTRAINT sample_f_check
UPDATE sample SET f = '' WHERE a = 3
UPDATE sample SET f = 'c' WHERE a = 3
ALTER TABLE sample RENAME CONSTRAINT sample_f_check TO named
-- Names.
ALTER TABLE sample RENAME a TO b
ALTER TABLE sample RENAME missing TO other
ALTER TABLE sample RENAME a TO "order"
ALTER TABLE sample RENAME COLUMN "order" TO "A ""1"""
ALTER TABLE sample RENAME "A ""1""" TO id
ALTER TABLE sample RENAME e TO a
INSERT INTO sample (id, a) VALUES (1, 20)
INSERT INTO sample (id, a) VALUES (20, 1) RETURNING *
ALTER TABLE sample ADD CHECK (sample.id < 1000)
ALTER TABLE sample RENAME TO named
ALTER TABLE sample RENAME TO sample2
SELECT * FROM sample
INSERT INTO sample2 (id) VALUES (20)
INSERT INTO sample2 (id) VALUES (2000)
DROP INDEX named
CREATE TABLE sample (id int PRIMARY KEY)
INSERT INTO sample VALUES (1), (1)
DROP TABLE sample
SELECT * FROM sample2
TRUNCATE sample2
INSERT INTO sample2 (id, b) VALUES (5, 'abcd') RETURNING *
INSERT INTO sample2 (id, b) VALUES (6, 'abcd')
DROP TABLE sample2
CREATE TABLE sample (a_column_with_a_name_that_is_too_long_for_an_index_名字很长 int UNIQUE, b int, c text)
INSERT INTO sample VALUES (1, 1), (1, 2)
INSERT INTO sample VALUES (1, 1), (NULL, 2), (NULL, 3)
CREATE INDEX named ON sample (b)
ALTER TABLE sample ADD d int DEFAULT 7
ALTER TABLE sample ADD e int DEFAULT 8, ADD PRIMARY KEY (e, b), ADD CHECK (d = 7)
SELECT * FROM sample WHERE b >= 2
INSERT INTO sample VALUES (1, 4)
