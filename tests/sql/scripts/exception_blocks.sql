-- A block runs once, so it takes no additional sequence value.
CREATE TABLE entries (id serial PRIMARY KEY, note text UNIQUE, body text)
CREATE FUNCTION add_entry(p_note text, p_size int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE new_id int; BEGIN INSERT INTO entries (note, body) SELECT p_note, string_agg(md5(n::text), '') FROM generate_series(1, p_size) n RETURNING id INTO new_id; RETURN new_id; EXCEPTION WHEN unique_violation THEN RETURN SQLSTATE; END $$
SELECT add_entry('first', 1), add_entry('second', 1000), add_entry('first', 1000), add_entry('third', 1)
BEGIN
SELECT add_entry('second', 1000), add_entry('fourth', 1000)
SAVEPOINT attempt
SELECT add_entry('fifth', 1000), add_entry('fifth', 1)
ROLLBACK TO attempt
SELECT add_entry('fifth', 2)
COMMIT
SELECT id, note, md5(body) FROM entries ORDER BY id
-- Its handler sees an error that depends on a sequence value.
INSERT INTO entries VALUES (11, 'manual')
SELECT add_entry('sixth', 1), add_entry('seventh', 1), add_entry('eighth', 1)
-- Nested calls take linear time.
CREATE TABLE accounts (id int PRIMARY KEY, parent_id int, balance int CHECK (balance < 100))
INSERT INTO accounts SELECT n, nullif(n - 1, 0), 1 FROM generate_series(1, 40) n
CREATE FUNCTION credit_chain(account int, amount int, failing_account int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE parent int; last_id int := account; BEGIN UPDATE accounts SET balance = balance + amount WHERE id = account RETURNING parent_id INTO STRICT parent; IF parent IS NOT NULL THEN last_id := credit_chain(parent, amount, failing_account); END IF; PERFORM 1 / (account - failing_account); RETURN last_id; EXCEPTION WHEN division_by_zero THEN RETURN -account; END $$
SET statement_timeout = '60s'
SELECT credit_chain(40, 1, 0), credit_chain(40, 10, 25)
SELECT credit_chain(40, 95, 0)
RESET statement_timeout
SELECT balance, count(*) FROM accounts GROUP BY 1 ORDER BY 1
-- Writes that a view hides.
CREATE TABLE fees (amount int)
CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 5'
CREATE VIEW current_fee AS SELECT get_fee()
CREATE OR REPLACE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'INSERT INTO fees VALUES (5) RETURNING amount'
DO $$ BEGIN PERFORM * FROM current_fee; RAISE 'rejected'; EXCEPTION WHEN raise_exception THEN NULL; END $$
SELECT count(*) FROM fees
-- Large blocks, and many small ones.
CREATE TABLE documents (id int PRIMARY KEY, code text UNIQUE, body text)
DO $$ BEGIN FOR part IN 0..3 LOOP BEGIN INSERT INTO documents SELECT n * 4 + part, md5((n * 4 + part)::text), repeat(md5(n::text), n % 50) FROM generate_series(1, 6000) n; DELETE FROM documents WHERE id BETWEEN part * 3000 AND part * 3000 + 2000; PERFORM 1 / (part % 2); EXCEPTION WHEN division_by_zero THEN NULL; END; END LOOP; END $$
DO $$ BEGIN FOR n IN 1..6000 LOOP BEGIN INSERT INTO documents VALUES (n * 3, n::text, repeat('x', 300)); UPDATE documents SET body = body || n WHERE id = n; PERFORM 1 / (n % 7); EXCEPTION WHEN unique_violation OR division_by_zero THEN NULL; END; END LOOP; END $$
SELECT count(*), md5(string_agg(id || code || body, '' ORDER BY id)) FROM documents
SELECT count(*), sum(id) FROM documents WHERE code > ''
-- Schema changes.
DO $$ BEGIN TRUNCATE documents; CREATE TABLE replacement AS SELECT n, repeat('x', 500) AS body FROM generate_series(1, 5000) n; DROP TABLE accounts; RAISE 'rejected'; EXCEPTION WHEN OTHERS THEN NULL; END $$
SELECT count(*), md5(string_agg(id || code || body, '' ORDER BY id)), (SELECT count(*) FROM accounts) FROM documents
TABLE replacement
DO $$ BEGIN TRUNCATE documents; CREATE TABLE replacement AS SELECT n FROM generate_series(1, 5000) n; EXCEPTION WHEN OTHERS THEN NULL; END $$
SELECT count(*), (SELECT count(*) FROM documents) FROM replacement
-- Deferred checks end with their block.
CREATE TABLE holds (account_id int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)
DO $$ BEGIN INSERT INTO holds VALUES (99); ALTER TABLE holds ADD note text; RAISE 'rejected'; EXCEPTION WHEN OTHERS THEN TRUNCATE holds; END $$
DO $$ BEGIN INSERT INTO holds VALUES (99); EXCEPTION WHEN OTHERS THEN NULL; END $$
TABLE holds
-- A trigger's block inside the statement that writes.
CREATE TABLE audit (amount int UNIQUE)
CREATE FUNCTION audit_fee() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (-NEW.amount), (NEW.amount % 700); RETURN NEW; EXCEPTION WHEN unique_violation THEN RETURN NULL; END $$
CREATE TRIGGER audit_fee BEFORE INSERT ON fees FOR EACH ROW EXECUTE FUNCTION audit_fee()
INSERT INTO fees SELECT generate_series(1, 2000)
SELECT count(*), sum(amount), (SELECT sum(amount) FROM fees) FROM audit
-- Each handler has its own error.
CREATE FUNCTION report_errors() RETURNS text LANGUAGE plpgsql AS $$ DECLARE code text; seen text; BEGIN RAISE 'outer' USING ERRCODE = 'LC001'; EXCEPTION WHEN OTHERS THEN BEGIN BEGIN RAISE division_by_zero; EXCEPTION WHEN OTHERS THEN RAISE 'inner'; END; EXCEPTION WHEN OTHERS THEN seen := SQLERRM; END; GET STACKED DIAGNOSTICS code = RETURNED_SQLSTATE; RETURN concat_ws(' ', seen, code, SQLSTATE, SQLERRM); END $$
SELECT report_errors()
DO $$ DECLARE code text; BEGIN GET STACKED DIAGNOSTICS code = RETURNED_SQLSTATE; END $$
-- Conditions.
DO $$ BEGIN PERFORM substr('abc', 1, -1); EXCEPTION WHEN substring_error THEN NULL; END $$
DO $$ BEGIN RAISE SQLSTATE '39004'; EXCEPTION WHEN null_value_not_allowed THEN NULL; END $$
DO $$ BEGIN RAISE invalid_cursor_state; END $$
DO $$ BEGIN RAISE feature_not_supported; EXCEPTION WHEN OTHERS THEN NULL; END $$
DO $$ BEGIN NULL; EXCEPTION WHEN misspelled THEN NULL; END $$
unsupported: DO $$ BEGIN EXECUTE 'SELECT 1; SELECT 2'; EXCEPTION WHEN feature_not_supported THEN NULL; END $$
CREATE SEQUENCE unused
DO $$ BEGIN INSERT INTO audit VALUES (currval('unused')); EXCEPTION WHEN object_not_in_prerequisite_state THEN INSERT INTO audit VALUES (5500); END $$
SELECT count(*) FROM audit WHERE amount = 5500
-- The commit repeats the end of a sequence.
CREATE SEQUENCE batch_numbers MAXVALUE 2
CREATE TABLE batches (id bigint, note text)
CREATE FUNCTION open_batch() RETURNS text LANGUAGE plpgsql AS $$ BEGIN INSERT INTO batches VALUES (nextval('batch_numbers')); RETURN 'opened'; EXCEPTION WHEN OTHERS THEN INSERT INTO batches VALUES (0, SQLERRM); RETURN SQLERRM; END $$
SELECT open_batch()
SELECT open_batch()
SELECT open_batch(), open_batch()
SELECT open_batch()
BEGIN
SELECT open_batch()
COMMIT
TABLE batches
-- The targets before a failed conversion keep their new values.
DO $$ DECLARE a int; b int; c int; BEGIN SELECT 5.2, 'x', 7 INTO a, b, c; EXCEPTION WHEN OTHERS THEN ASSERT a = 5 AND b IS NULL AND c IS NULL; END $$
DO $$ DECLARE a int; b int; BEGIN EXECUTE $q$SELECT 5, 'x'$q$ INTO a, b; EXCEPTION WHEN OTHERS THEN ASSERT a = 5; END $$
DO $$ DECLARE a int; b int; BEGIN FOR a, b IN VALUES (4, '1'), (5, 'x') LOOP END LOOP; EXCEPTION WHEN OTHERS THEN ASSERT a = 5 AND b = 1; END $$
DO $$ DECLARE a bigint; b text; BEGIN SELECT 'pg_class'::regclass, 'x' INTO a, b; ASSERT a = 1259; EXCEPTION WHEN division_by_zero THEN END $$
