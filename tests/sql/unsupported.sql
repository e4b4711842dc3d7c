-- One statement per line, then the text that its 0A000 error must contain.
SELECT a INTO sample2 FROM sample UNION SELECT 1 -- INTO
CREATE MATERIALIZED VIEW sample2 AS TABLE sample -- MATERIALIZED VIEW
SELECT a FROM sample WHERE a = ANY ('{{1}}') -- multidimensional
SELECT a FROM sample WHERE b LIKE ANY ('{x}') -- ANY
SELECT b COLLATE "en_US" FROM sample -- collation
SELECT sample FROM sample -- whole-row
SELECT ctid FROM sample -- system column
SELECT * FROM pg_catalog.pg_statistic -- pg_catalog.pg_statistic
DELETE FROM pg_class -- pg_catalog
SELECT interval 'P0001-02-03' -- ISO 8601
SELECT date_trunc('day', now(), 'CET') -- time zone
SELECT set_config('jit', 'off', true), count(*) FROM sample -- set_config
SELECT 'NaN'::numeric -- NaN
SELECT 1e2000 -- 1000 digits
SELECT '01/02/2024'::date -- ISO 8601
SELECT 'now'::timestamptz -- ISO 8601
SELECT '2024-07-01 12:00 CET'::timestamptz -- ISO 8601
INSERT INTO sample VALUES (current_scn()) -- session function
DELETE FROM redoguard_replication -- view
CREATE TABLE sample2 (a numeric(39)) -- numeric
CREATE TABLE sample2 (a int UNIQUE NULLS NOT DISTINCT) -- NULLS NOT DISTINCT
CREATE TABLE sample2 (a int PRIMARY KEY DEFERRABLE) -- DEFERRABLE
CREATE TABLE sample2 (a int) PARTITION BY LIST (a) -- PARTITION
CREATE TABLE sample2 (LIKE sample) -- LIKE
CREATE TEMPORARY TABLE sample2 (a int) -- temporary
ALTER TABLE sample ADD UNIQUE (b) DEFERRABLE -- DEFERRABLE
ALTER SCHEMA public RENAME TO other -- ALTER SCHEMA
ALTER INDEX sample_pkey SET (fillfactor = 50) -- ALTER INDEX
CREATE INDEX ON sample USING hash (b) -- hash
CREATE PROCEDURE transfer() LANGUAGE sql AS 'SELECT 1' -- CREATE PROCEDURE
SELECT ln(2.0) -- logarithm
SELECT bit_xor(a) FROM sample -- bit_xor
SELECT '12:00+01'::timetz -- timetz
SELECT '{}'::jsonb @? '$.a' -- operator
SELECT nextval(b) FROM sample -- not a constant
CREATE INDEX ON sample (b gin_trgm_ops) -- operator class
CREATE TABLE sample2 (a int, EXCLUDE USING gist (a WITH =)) -- EXCLUDE
CREATE EXTENSION hstore -- extension
COPY sample TO STDOUT (FORMAT binary, HEADER) -- BINARY
COPY sample FROM 'rows.csv' -- server file
PREPARE TRANSACTION 'first' -- PREPARE TRANSACTION
CREATE TABLE sample2 (a uuid CHECK (a <> gen_random_uuid())) -- CHECK
DECLARE first SCROLL CURSOR FOR SELECT 1 -- SCROLL
CALL transfer() -- CALL
EXPLAIN (FORMAT json) SELECT 1 -- EXPLAIN
GRANT EXECUTE ON FUNCTION gen_random_uuid() TO PUBLIC -- built-in function
