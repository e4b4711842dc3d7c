-- One statement per line, then the text that its 0A000 error must contain.
SELECT * FROM sample x, sample y -- JOIN
SELECT * FROM sample x JOIN sample y USING (a) -- JOIN
SELECT (SELECT 1) -- subquery
SELECT * FROM (SELECT 1) x -- subquery
WITH x AS (SELECT 1) SELECT * FROM x -- WITH
SELECT 1 UNION SELECT 2 -- UNION
SELECT DISTINCT b FROM sample -- DISTINCT
SELECT count(DISTINCT b) FROM sample -- DISTINCT
SELECT count(*) FILTER (WHERE a > 1) FROM sample -- FILTER
SELECT count(*) OVER () FROM sample -- window
SELECT a FROM sample GROUP BY ROLLUP (a) -- GROUPING SET
SELECT a FROM sample ORDER BY a FETCH FIRST 1 ROW WITH TIES -- WITH TIES
SELECT a FROM sample FOR UPDATE SKIP LOCKED -- SKIP LOCKED
SELECT a INTO sample2 FROM sample -- INTO
SELECT a FROM sample WHERE a = ANY ('{{1}}') -- multidimensional
SELECT a FROM sample WHERE b LIKE ANY ('{x}') -- ANY
SELECT ARRAY[1] || 2 -- arrays
SELECT a FROM sample WHERE (a, b) > (1, 'x') -- row constructor
SELECT b COLLATE "POSIX" FROM sample -- COLLATE
SELECT sample FROM sample -- whole-row
SELECT ctid FROM sample -- system column
SELECT * FROM pg_catalog.pg_proc -- pg_catalog.pg_proc in a system catalog query
SELECT * FROM pg_class, sample -- sample in a system catalog query
SELECT json_agg(relname) FROM pg_class -- json_agg.* in a system catalog query
SELECT 1 FROM pg_class WHERE relname ~ 'a{2}' -- regular expression
SELECT a::regclass FROM sample -- regclass
DELETE FROM pg_class -- pg_catalog
SELECT * FROM generate_series(1, 2) -- function in FROM
VALUES (1) -- VALUES
SELECT 1.5::float8 -- float8
SELECT round(1) -- round
SELECT 2 ^ 3 -- operator
SELECT interval 'P0001-02-03' -- ISO 8601
SELECT date_trunc('day', now(), 'CET') -- time zone
SELECT set_config('jit', 'off', true), count(*) FROM sample -- set_config
SELECT 'NaN'::numeric -- NaN
SELECT 1e2000 -- 1000 digits
SELECT '01/02/2024'::date -- ISO 8601
SELECT 'now'::timestamptz -- ISO 8601
SELECT '2024-07-01 12:00 CET'::timestamptz -- ISO 8601
INSERT INTO sample SELECT 1 -- INSERT ... SELECT
INSERT INTO sample VALUES (1), (2) LIMIT 1 -- LIMIT
INSERT INTO sample VALUES (current_scn()) -- session function
INSERT INTO sample VALUES (1) ON CONFLICT (a) WHERE a > 0 DO NOTHING -- WHERE
UPDATE sample SET b = 'x' FROM sample y -- join
UPDATE sample SET (a, b) = (1, 'x') -- column list
DELETE FROM sample USING sample y -- join
DELETE FROM redoguard_replication -- view
CREATE TABLE sample2 (a serial) -- serial
CREATE TABLE sample2 (a int[]) -- array
CREATE TABLE sample2 (a numeric(39)) -- numeric
CREATE TABLE sample2 (a int UNIQUE NULLS NOT DISTINCT) -- NULLS NOT DISTINCT
CREATE TABLE sample2 (a int REFERENCES sample) -- FOREIGN
CREATE TABLE sample2 (a int GENERATED ALWAYS AS IDENTITY) -- IDENTITY
CREATE TABLE sample2 (a int PRIMARY KEY DEFERRABLE) -- DEFERRABLE
CREATE TABLE sample2 (a int) PARTITION BY RANGE (a) -- PARTITION
CREATE TABLE sample2 (LIKE sample) -- LIKE
CREATE TEMPORARY TABLE sample2 (a int) -- temporary
ALTER TABLE sample DROP COLUMN b -- DROP COLUMN
ALTER TABLE sample ALTER b TYPE varchar(1) -- wider
ALTER TABLE sample ALTER b TYPE text USING lower(b) -- USING
ALTER TABLE sample DROP CONSTRAINT sample_pkey -- primary key
ALTER TABLE sample ADD UNIQUE (b) DEFERRABLE -- DEFERRABLE
ALTER TABLE sample ADD c uuid DEFAULT gen_random_uuid() -- volatile
ALTER SCHEMA public RENAME TO other -- ALTER SCHEMA
ALTER INDEX sample_pkey SET (fillfactor = 50) -- ALTER INDEX
CREATE INDEX ON sample (lower(b)) -- expression
CREATE INDEX ON sample (b) WHERE a > 0 -- partial
CREATE INDEX ON sample (b) INCLUDE (a) -- INCLUDE
CREATE INDEX ON sample (b text_pattern_ops) -- OPCLASS
CREATE INDEX ON sample USING hash (b) -- hash
CREATE SEQUENCE numbers -- CREATE SEQUENCE
DROP VIEW sample -- DROP VIEW
COPY sample TO STDOUT (FORMAT binary) -- BINARY
COPY sample FROM 'rows.csv' -- server file
PREPARE TRANSACTION 'first' -- PREPARE TRANSACTION
CREATE TABLE sample2 (a uuid CHECK (a <> gen_random_uuid())) -- CHECK
DECLARE first CURSOR FOR SELECT 1 -- CURSOR
CALL transfer() -- CALL
EXPLAIN SELECT 1 -- EXPLAIN
