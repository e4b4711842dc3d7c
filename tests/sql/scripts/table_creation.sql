-- CREATE TABLE AS and SELECT INTO.
CREATE SCHEMA other
CREATE TYPE other."State" AS ENUM ('open', 'closed')
CREATE TABLE items (id serial PRIMARY KEY, amount numeric(6, 2) NOT NULL, note varchar(10), code char(3), state other."State", states other."State"[], booked timestamptz(3), term interval day, details jsonb, body text, tags varchar(4)[], rate float8)
INSERT INTO items (amount, note, code, state, states, booked, term, details, tags, rate) VALUES (1.5, 'one', 'a', 'open', '{closed}', '2024-01-02 03:04:05.678Z', '2 days', '{"a": 1}', '{x}', 0.1), (2, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
UPDATE items SET body = (SELECT string_agg(md5((part + id)::text), '' ORDER BY part) FROM generate_series(1, 1000) part)
CREATE TABLE copies AS TABLE items
SELECT attname, format_type(atttypid, atttypmod), attnotnull, atthasdef FROM pg_attribute WHERE attrelid = 'copies'::regclass AND attnum > 0
CREATE TABLE other.items AS SELECT id, body FROM items WHERE id = 2
UPDATE items SET body = NULL
COPY copies TO STDOUT
SELECT id, md5(body) FROM other.items
CREATE TABLE totals ("Total", item_count) AS SELECT sum(amount), count(*), 'text', NULL AS nothing, avg(amount) / 7 AS share FROM items
TABLE totals
SELECT id, amount * 2 AS doubled, 'a' AS label, 1.50 AS factor INTO TABLE doubles FROM items WHERE id > 0 ORDER BY id DESC LIMIT 1
TABLE doubles
INSERT INTO doubles DEFAULT VALUES
CREATE TABLE numbers WITH (fillfactor = 90) AS VALUES (1, 'a'), (2, 'b')
CREATE TABLE series AS SELECT number, nextval('items_id_seq') FROM generate_series(1, 3000) number
SELECT count(*), sum(number), count(DISTINCT nextval) FROM series
CREATE TABLE empty_items AS SELECT 1 / (id - 1) AS quotient FROM items WITH NO DATA
TABLE empty_items
CREATE TABLE failed AS SELECT 1 / (id - 2) FROM items
TABLE failed
DO $$ BEGIN CREATE TABLE IF NOT EXISTS numbers AS WITH removed AS (DELETE FROM items RETURNING id) TABLE removed; END $$
TABLE numbers
BEGIN
CREATE TABLE archive AS WITH removed AS (DELETE FROM items WHERE id = 1 RETURNING id, note) TABLE removed
ALTER TABLE archive ADD PRIMARY KEY (id)
TABLE archive
COMMIT
SELECT id FROM items
BEGIN
CREATE TABLE discarded AS SELECT 1 AS id
ROLLBACK
TABLE discarded
DO $$ DECLARE minimum int := 2; BEGIN CREATE TABLE chosen AS SELECT id, minimum AS bound FROM copies WHERE id >= minimum; INSERT INTO chosen VALUES (9, 9); END $$
TABLE chosen
CREATE FUNCTION add_number(value int) RETURNS int LANGUAGE sql AS 'INSERT INTO numbers VALUES (value) RETURNING column1'
CREATE TABLE added AS SELECT add_number(column1 + 10) FROM numbers
CREATE TABLE added_once AS SELECT add_number(20)
SELECT * FROM added UNION ALL TABLE added_once UNION ALL SELECT column1 FROM numbers
-- Privileges.
CREATE ROLE creation_clerk
GRANT USAGE ON SCHEMA script TO creation_clerk
GRANT SELECT (id) ON items TO creation_clerk
SET ROLE creation_clerk
CREATE TABLE own_items AS SELECT id FROM items
SELECT id INTO own_items FROM items
RESET ROLE
GRANT CREATE ON SCHEMA script TO creation_clerk
SET ROLE creation_clerk
CREATE TABLE own_items AS SELECT amount FROM items
CREATE TABLE own_items AS SELECT nextval('items_id_seq')
SELECT id INTO own_items FROM items
SELECT tableowner FROM pg_tables WHERE tablename = 'own_items'
RESET ROLE
DROP OWNED BY creation_clerk
DROP ROLE creation_clerk
-- Invalid and unsupported forms.
CREATE TABLE numbers AS SELECT 1
CREATE TABLE invalid AS SELECT 1 AS a, 2 AS a
CREATE TABLE invalid (a, b) AS SELECT 1
CREATE TABLE invalid AS TABLE invalid
CREATE TABLE missing.invalid AS SELECT 1
BEGIN READ ONLY
CREATE TABLE invalid AS SELECT 1
ROLLBACK
CREATE FUNCTION drop_target() RETURNS int LANGUAGE plpgsql AS 'BEGIN DROP TABLE refused; RETURN 1; END'
unsupported: CREATE TABLE refused AS SELECT drop_target()
unsupported: CREATE TABLE refused AS SELECT id FROM items FOR UPDATE
unsupported: CREATE TABLE refused AS SELECT relname FROM pg_class
unsupported: CREATE TABLE refused AS EXECUTE prepared
unsupported: CREATE TEMPORARY TABLE refused AS SELECT 1
unsupported: EXPLAIN SELECT 1 INTO refused
unsupported: CREATE VIEW refused AS SELECT 1 INTO other_table
unsupported: COPY (SELECT 1 INTO refused) TO STDOUT
unsupported: DECLARE refused CURSOR WITH HOLD FOR SELECT 1 INTO refused
