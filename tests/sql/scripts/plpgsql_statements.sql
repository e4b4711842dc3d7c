CREATE TABLE payments (id int PRIMARY KEY, code varchar(5))
CREATE TABLE staging (id int)
INSERT INTO payments VALUES (1, 'a'), (2, 'b'), (3, 'c')
-- FOUND and ROW_COUNT.
CREATE FUNCTION report_found() RETURNS text LANGUAGE plpgsql AS $$ DECLARE n int := 7; row_total int; seen text; BEGIN PERFORM 1; TRUNCATE staging; seen := FOUND; BEGIN SELECT id INTO STRICT n FROM staging; EXCEPTION WHEN no_data_found THEN seen := concat_ws(' ', seen, FOUND, n); END; CREATE TABLE copied AS TABLE payments; seen := concat_ws(' ', seen, FOUND); BEGIN SELECT id INTO STRICT n FROM payments; EXCEPTION WHEN too_many_rows THEN GET DIAGNOSTICS row_total = ROW_COUNT; seen := concat_ws(' ', seen, FOUND, n, row_total); END; EXECUTE 'UPDATE payments SET code = code RETURNING 0' INTO n; GET DIAGNOSTICS row_total = ROW_COUNT; RETURN concat_ws(' ', seen, n, row_total); END $$
SELECT report_found()
-- A refused assignment changes nothing.
CREATE FUNCTION keep_fee() RETURNS int LANGUAGE plpgsql AS $$ DECLARE fee int NOT NULL := 5; BEGIN fee := NULL; EXCEPTION WHEN OTHERS THEN RETURN fee; END $$
SELECT keep_fee()
-- RAISE and ASSERT.
CREATE FUNCTION add_row() RETURNS int LANGUAGE sql AS 'INSERT INTO staging VALUES (1) RETURNING id'
DO $$ BEGIN RAISE LOG '%', add_row(); RAISE DEBUG USING MESSAGE = add_row(); END $$
SELECT count(*) FROM staging
DO $$ BEGIN RAISE DEBUG '%', 1 / 0; END $$
CREATE TABLE traced (id int PRIMARY KEY)
CREATE FUNCTION trace_row() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN SELECT 1 AS a, 2 AS b INTO r; RAISE DEBUG '% % % %', NEW, OLD, add_row(), r; RAISE LOG '%', txid_current() USING DETAIL = NEW::text; RETURN NEW; END $$
CREATE TRIGGER trace_row BEFORE INSERT ON traced FOR EACH ROW EXECUTE FUNCTION trace_row()
INSERT INTO traced VALUES (1), (2)
SELECT count(*) FROM staging
CREATE FUNCTION get_label(n int) RETURNS text LANGUAGE sql AS 'SELECT n::text'
DO $$ DECLARE r record; BEGIN SELECT 1 AS a INTO r; RAISE LOG '%', get_label(1) || r::text; END $$
unsupported: DO $$ DECLARE r record; BEGIN SELECT 1 AS a INTO r; RAISE LOG '%', add_row() || r::text; END $$
unsupported: DO $$ DECLARE r record; BEGIN SELECT 1 AS a INTO r; RAISE LOG '%', r::text || set_config('application_name', 'x', true); END $$
DO $$ BEGIN RAISE LOG '%', add_row(1); END $$
unsupported: DO $$ BEGIN RAISE LOG '%', add_dropped_row(); END $$
DO $$ BEGIN RAISE LOG 'text' USING DETAIL = NULL; END $$
DO $$ BEGIN RAISE 'text' USING DETAIL = NULL; END $$
DO $$ BEGIN RAISE 'text' USING MESSAGE = 'other'; END $$
DO $$ BEGIN RAISE division_by_zero USING ERRCODE = 'LC001'; END $$
DO $$ BEGIN ASSERT 1; RAISE '%', ''; EXCEPTION WHEN OTHERS THEN ASSERT SQLERRM = ''; END $$
CREATE FUNCTION report_assertion(note text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN ASSERT false, note; EXCEPTION WHEN assert_failure THEN RETURN SQLERRM; END $$
SELECT report_assertion(NULL), report_assertion('100%')
-- FOREACH.
CREATE FUNCTION add_elements(elements int[]) RETURNS int LANGUAGE plpgsql AS $$ DECLARE element int; total int := 0; BEGIN <<scan>> FOREACH element IN ARRAY elements LOOP CONTINUE scan WHEN element = 2; EXIT WHEN element = 4; total := total + element; END LOOP; RETURN total; END $$
SELECT add_elements('{}'), add_elements('{1, 2, 3, 4, 5}')
SELECT add_elements(NULL)
-- A loop fails at the row that it cannot convert, or at the fetch of the batch with a failing row.
CREATE FUNCTION visit_rows(query text, max_count int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE element int; visited int[] := '{}'; BEGIN FOR element IN EXECUTE query LOOP visited := visited || element; EXIT WHEN cardinality(visited) = max_count; END LOOP; RETURN visited; EXCEPTION WHEN OTHERS THEN RETURN visited::text || SQLSTATE; END $$
SELECT n, visit_rows($$SELECT unnest(ARRAY['1', '2', 'x'])$$, n) FROM generate_series(1, 3) n
SELECT n, visit_rows(format('SELECT 100 / (%s - x) FROM generate_series(1, 70) x', n), m) FROM unnest(ARRAY[1, 10, 11, 60, 61]) n, unnest(ARRAY[1, 10, 11, 99]) m
SELECT visit_rows('UPDATE payments SET code = code', 1)
DO $$ DECLARE element int; BEGIN FOREACH element IN ARRAY ARRAY['1', 'x'] LOOP EXIT; END LOOP; EXECUTE 'SELECT unnest(ARRAY[''2'', ''x''])' INTO element; ASSERT element = 2; END $$
DO $$ DECLARE payment payments; total int; BEGIN SELECT 1, 'a', 2 INTO payment, total; END $$
DO $$ DECLARE total int; BEGIN PERFORM FROM payments; total := (SELECT max(id) FROM payments); GET DIAGNOSTICS total = ROW_COUNT; ASSERT total = 1; END $$
-- RETURN QUERY converts nothing, unlike the query of an SQL function.
CREATE FUNCTION list_results(query text) RETURNS TABLE (id int, code varchar) LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY EXECUTE query; END $$
SELECT * FROM list_results('TABLE payments')
SELECT * FROM list_results('SELECT 10.5, code FROM payments')
SELECT * FROM list_results('SELECT count(*), NULL::varchar')
CREATE FUNCTION list_rounded() RETURNS SETOF int LANGUAGE sql AS 'SELECT 10.5'
SELECT * FROM list_rounded()
CREATE TYPE state AS ENUM ('new', 'done')
CREATE TABLE jobs (id int, state state, amount numeric(10, 2))
INSERT INTO jobs VALUES (1, 'new', 5)
CREATE FUNCTION list_jobs() RETURNS SETOF jobs LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY TABLE jobs; RETURN QUERY UPDATE jobs SET state = 'done' RETURNING *; END $$
SELECT id, state::text, amount FROM list_jobs()
-- Variables of a domain.
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
CREATE DOMAIN required AS text NOT NULL
CREATE TABLE limits (id int, amount positive, owner required)
DO $$ DECLARE amount positive := -5; BEGIN END $$
DO $$ DECLARE amount script.positive; owner required := 'a'; BEGIN amount := 5; amount := NULL; END $$
DO $$ DECLARE owner required; BEGIN END $$
DO $$ DECLARE owner required := 'a'; BEGIN SELECT code INTO owner FROM payments WHERE false; END $$
DO $$ DECLARE amount positive; BEGIN FOR amount IN SELECT 2 - id FROM payments LOOP END LOOP; END $$
DO $$ DECLARE amount positive; other int := 0; BEGIN amount := other; END $$
DO $$ DECLARE amount positive; other amount%TYPE; BEGIN other := 0; END $$
DO $$ DECLARE amount limits.amount%TYPE; BEGIN amount := 0; END $$
DO $$ DECLARE id limits.id%TYPE; BEGIN id := 0; END $$
DO $$ DECLARE entry limits%ROWTYPE; BEGIN entry.id := 0; entry.amount := 1; SELECT * INTO entry FROM limits; entry := NULL; END $$
DO $$ DECLARE entry limits; BEGIN entry.amount := 0; END $$
DO $$ DECLARE entry limits; BEGIN SELECT 1, 0, 'a' INTO entry; END $$
CREATE FUNCTION reduce_amount(amount positive) RETURNS int LANGUAGE plpgsql AS $$ BEGIN amount := amount - 5; RETURN amount; EXCEPTION WHEN check_violation THEN RETURN -amount; END $$
SELECT reduce_amount(6), reduce_amount(5)
CREATE FUNCTION list_amounts(amount int) RETURNS SETOF positive LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT amount; END $$
SELECT count(*) FROM list_amounts(1)
SELECT count(*) FROM list_amounts(0)
-- A record and a table of one name, and a regclass as text or as an OID.
DO $$ DECLARE x record; y record; BEGIN SELECT 7 AS id INTO x; SELECT x.* INTO y FROM payments x; END $$
DO $$ DECLARE name text := 'payments'::regclass; id oid := 'payments'::regclass; BEGIN ASSERT name = 'payments' AND id::regclass::text = name; END $$
