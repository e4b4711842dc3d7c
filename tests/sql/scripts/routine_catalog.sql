-- Views, functions and sequences in the system catalog.
CREATE TYPE state AS ENUM ('open')
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
CREATE TABLE items (id serial PRIMARY KEY, note varchar(10), state state)
CREATE VIEW notes (item_id) AS SELECT id, note, state FROM items
CREATE FUNCTION add_up(a int, b bigint DEFAULT 2) RETURNS bigint LANGUAGE sql STABLE STRICT AS 'SELECT a + b'
CREATE FUNCTION add_up(text) RETURNS void LANGUAGE plpgsql SET search_path = script, public AS 'BEGIN END'
CREATE FUNCTION list_notes(minimum positive) RETURNS TABLE (id int, "Note" text) LANGUAGE sql AS 'SELECT 1, ''a'''
CREATE FUNCTION list_items(states state[]) RETURNS SETOF items LANGUAGE sql AS 'SELECT * FROM items'
CREATE FUNCTION split_total(INOUT total int, OUT rest int) LANGUAGE sql AS 'SELECT 1, 2'
COMMENT ON FUNCTION split_total(int) IS 'splits'
SELECT proname, pg_get_function_arguments(oid), pg_get_function_identity_arguments(oid), pg_get_function_result(oid), obj_description(oid, 'pg_proc'), pg_function_is_visible(oid) FROM pg_proc WHERE pronamespace = 'script'::regnamespace
SELECT proname, pronargs, pronargdefaults, proisstrict, proretset, provolatile, proargmodes::text, proargnames, proconfig, prosrc, lanname FROM pg_proc JOIN pg_language l ON l.oid = prolang WHERE pronamespace = 'script'::regnamespace
SELECT pg_get_functiondef(oid) FROM pg_proc WHERE proname = 'add_up' AND pronargs = 2
SELECT relname, relkind, relnatts, tableoid FROM pg_class WHERE relnamespace = 'script'::regnamespace
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'notes'::regclass ORDER BY attnum
SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'script'
SELECT column_name, data_type, udt_name, character_maximum_length FROM information_schema.columns WHERE table_name = 'notes' AND table_schema = 'script'
SELECT viewname FROM pg_views WHERE schemaname = 'script'
SELECT conname FROM pg_constraint WHERE contypid = 'positive'::regtype
SELECT last_value, is_called FROM items_id_seq
INSERT INTO items DEFAULT VALUES
SELECT last_value, is_called FROM items_id_seq
SELECT sequencename, data_type::text, max_value, last_value FROM pg_sequences WHERE schemaname = 'script'
SELECT * FROM pg_options_to_table('{a=b=c,d}')
SET search_path = ''
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'script.items'::regclass
SET search_path = script
SET TimeZone = 'Asia/Tokyo'
CREATE TABLE events (at timestamptz, label text, day date)
INSERT INTO events VALUES ('2026-01-02 01:00', '2026-01-02', '2026-01-02')
CREATE VIEW recent AS SELECT count(*), '2026-01-02' AS label, timestamptz '2026-01-02' AS start FROM events WHERE at >= '2026-01-02' AND label = '2026-01-02' AND day = '2026-01-02' AND at = ANY ('{2026-01-02 01:00}')
CREATE VIEW grouped AS SELECT at >= '2026-01-02' AS is_recent, count(*) FROM events GROUP BY at >= '2026-01-02'
SET TimeZone = 'UTC'
SELECT * FROM recent
SELECT * FROM grouped
