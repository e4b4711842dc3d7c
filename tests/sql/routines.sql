-- One statement per line, run in this order on both servers after query_schema.sql.
DROP SCHEMA IF EXISTS routines CASCADE
CREATE SCHEMA routines
SET search_path = routines, public
-- SQL functions.
CREATE FUNCTION add_fee(amount numeric, fee numeric DEFAULT 1.5) RETURNS numeric LANGUAGE sql IMMUTABLE STRICT AS 'SELECT amount + $2'
CREATE FUNCTION add_fee(amount text) RETURNS text LANGUAGE sql AS $$ SELECT amount || '!' $$
SELECT add_fee(1), add_fee(1, 2), add_fee(fee => 3, amount => 4), add_fee(NULL::numeric), add_fee('x'::text), routines.add_fee(balance) FROM query_accounts
SELECT add_fee(true)
CREATE FUNCTION add_fee(text) RETURNS text LANGUAGE sql AS 'SELECT $1'
CREATE OR REPLACE FUNCTION add_fee(amount text) RETURNS int LANGUAGE sql AS 'SELECT 1'
DROP FUNCTION add_fee
DROP FUNCTION add_fee(text)
DROP FUNCTION IF EXISTS add_fee(text)
CREATE FUNCTION list_accounts(bank_id int) RETURNS SETOF query_accounts LANGUAGE sql STABLE AS 'SELECT * FROM query_accounts WHERE bank_id = list_accounts.bank_id ORDER BY 1'
SELECT name, a.* FROM query_banks b, list_accounts(b.bank_id) WITH ORDINALITY a
CREATE FUNCTION find_name(int) RETURNS text LANGUAGE sql AS 'SELECT name FROM query_banks WHERE bank_id >= $1 ORDER BY bank_id'
SELECT find_name(n) FROM generate_series(3, 5) n
CREATE FUNCTION copy_log_row(int) RETURNS int LANGUAGE sql AS $$ INSERT INTO query_log VALUES ($1, 'copy') RETURNING key $$
SELECT copy_log_row(key) FROM query_log
-- Control flow.
CREATE FUNCTION compute_factorial(n int) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN IF n <= 1 THEN RETURN 1; END IF; RETURN n * compute_factorial(n - 1); END $$
SELECT compute_factorial(15)
SELECT compute_factorial(1000000)
CREATE FUNCTION trace_loops(n int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE trace text := ''; j int; r record; BEGIN <<outer_loop>> FOR i IN 1..n LOOP j := 0; WHILE true LOOP j = j + 1; CONTINUE outer_loop WHEN j > i; EXIT outer_loop WHEN i = 4; trace := trace || i || j || ' '; END LOOP; END LOOP; FOR i IN REVERSE 9..1 BY 4 LOOP trace := trace || CASE WHEN i > 5 THEN 'a' ELSE 'b' END; END LOOP; FOR r IN SELECT * FROM query_banks ORDER BY 1 LOOP CASE r.bank_id WHEN 1, 2 THEN trace := trace || r.name; ELSE NULL; END CASE; END LOOP; FOREACH j IN ARRAY ARRAY[7, 8] LOOP trace := trace || j; END LOOP; RETURN trace || FOUND; END $$
SELECT trace_loops(5), trace_loops(0)
CREATE FUNCTION split_amount(total int, parts int) RETURNS TABLE (part int, share numeric(10,2)) LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..parts LOOP part := i; share := total / parts; RETURN NEXT; END LOOP; RETURN QUERY SELECT 0, total::numeric % parts; END $$
SELECT * FROM split_amount(10, 3)
SELECT * FROM split_amount(10, 0)
CREATE FUNCTION lacks_return() RETURNS int LANGUAGE plpgsql AS 'BEGIN END'
SELECT lacks_return()
CREATE FUNCTION is_ambiguous(bank_id int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM query_banks WHERE bank_id = 1); END'
SELECT is_ambiguous(1)
CREATE FUNCTION is_malformed() RETURNS int LANGUAGE plpgsql AS 'BEGIN IF true RETURN 1; END'
CREATE FUNCTION is_malformed() RETURNS int LANGUAGE plpgsql AS 'BEGIN missing := 1; END'
CREATE FUNCTION is_malformed() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1 +; END'
-- A payment.
CREATE TYPE outcome AS ENUM ('settled', 'rejected')
CREATE TABLE postings (posting_id bigserial PRIMARY KEY, request_id int UNIQUE, account_id bigint REFERENCES query_accounts, result outcome, message text)
CREATE FUNCTION post_payment(p_request int, p_debtor bigint, p_creditor bigint, p_amount numeric, p_message text, OUT result outcome, OUT new_balance numeric) LANGUAGE plpgsql AS $$ DECLARE v_debtor query_accounts%ROWTYPE; v_id postings.posting_id%TYPE; v_count int; BEGIN result := 'rejected'; INSERT INTO postings (request_id, account_id, message) VALUES (p_request, p_debtor, p_message) ON CONFLICT DO NOTHING RETURNING posting_id INTO v_id; IF NOT FOUND THEN RETURN; END IF; SELECT * INTO STRICT v_debtor FROM query_accounts WHERE account_id = p_debtor FOR UPDATE; IF v_debtor.balance >= p_amount THEN UPDATE query_accounts SET balance = balance - p_amount WHERE account_id = p_debtor RETURNING * INTO v_debtor; UPDATE query_accounts SET balance = balance + p_amount WHERE account_id = p_creditor; GET DIAGNOSTICS v_count = ROW_COUNT; IF v_count = 0 THEN RAISE EXCEPTION 'unknown account %', p_creditor USING ERRCODE = 'LC001'; END IF; result := 'settled'; END IF; new_balance := v_debtor.balance; UPDATE postings SET result = post_payment.result WHERE posting_id = v_id; END $$
SELECT result::text, new_balance FROM post_payment(1, 110, 101, 5.25, repeat('message ', 300))
SELECT result::text, new_balance FROM post_payment(1, 110, 101, 5.25, '')
SELECT result::text, new_balance FROM post_payment(2, 101, 110, 500, '')
SELECT * FROM post_payment(3, 110, 999, 1, '')
SELECT * FROM post_payment(4, 999, 110, 1, '')
SELECT request_id, account_id, result::text, message FROM postings
-- Exceptions undo the writes of their block, and keep its variables.
CREATE FUNCTION add_bank(p_id int, p_name text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE step int := 0; BEGIN INSERT INTO query_log VALUES (p_id, 'before'); BEGIN step := step + 1; INSERT INTO query_log VALUES (p_id, 'inside'); INSERT INTO query_banks VALUES (p_id, p_name); EXCEPTION WHEN unique_violation THEN RETURN SQLSTATE || step; WHEN integrity_constraint_violation THEN RAISE; END; RETURN 'added' || step; END $$
SELECT add_bank(30, 'first'), add_bank(31, 'new'), add_bank(31, 'other')
SELECT add_bank(32, NULL)
DO $$ BEGIN CREATE TYPE outcome AS ENUM ('other'); EXCEPTION WHEN duplicate_object THEN INSERT INTO query_log VALUES (0, SQLSTATE); END $$
DO $$ DECLARE total int; BEGIN IF NOT EXISTS (SELECT FROM pg_class WHERE relname = 'made_by_block') THEN CREATE TABLE made_by_block (a int); END IF; EXECUTE format('INSERT INTO %I VALUES ($1), (2)', 'made_by_block') USING 5; EXECUTE 'SELECT sum(a) FROM made_by_block' INTO total; ASSERT total = 7; END $$
TABLE made_by_block
DO $$ DECLARE author text := current_user; BEGIN INSERT INTO query_log VALUES (length(author) * 0); END $$
CREATE FUNCTION create_named_table(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE TABLE %I (a int)', name); END $$
SELECT 1 FROM create_named_table('made_by_function')
TABLE made_by_function
DO $$ DECLARE found_name text; BEGIN SELECT name INTO STRICT found_name FROM query_banks; END $$
DO $$ DECLARE code char(2) NOT NULL := 'a'; BEGIN code := NULL; END $$
DO $$ BEGIN DELETE FROM query_log; RAISE division_by_zero; END $$
CREATE FUNCTION list_rows_before_error() RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN BEGIN BEGIN INSERT INTO query_log VALUES (40); RETURN NEXT 'inner'; EXCEPTION WHEN OTHERS THEN END; RETURN QUERY VALUES (repeat('long', 3000)), (NULL); PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN RETURN NEXT 'handler'; END; END $$
SELECT * FROM list_rows_before_error()
-- A function that reads the target of its statement.
CREATE TABLE amounts (id int PRIMARY KEY, amount bigint)
CREATE FUNCTION sum_stable() RETURNS numeric LANGUAGE sql STABLE AS 'SELECT coalesce(sum(amount), 1) FROM amounts'
CREATE FUNCTION sum_volatile() RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(amount) FROM amounts); END'
INSERT INTO amounts VALUES (1, sum_stable()) RETURNING *
INSERT INTO amounts VALUES (2, sum_volatile()), (3, sum_volatile()) RETURNING *, sum_volatile()
INSERT INTO amounts SELECT id, sum_volatile() FROM generate_series(4, 6) id RETURNING *
UPDATE amounts SET amount = sum_stable() RETURNING *
UPDATE amounts SET amount = sum_volatile() WHERE id = 2 RETURNING *
DELETE FROM amounts WHERE amount * 10 < sum_stable() RETURNING *
-- Views.
CREATE VIEW bank_totals (bank, total) AS SELECT name, add_fee(sum(balance)) FROM query_banks JOIN query_accounts USING (bank_id) GROUP BY name
CREATE VIEW all_rows AS SELECT * FROM made_by_block, bank_totals
ALTER TABLE made_by_block ADD COLUMN b int
SELECT * FROM all_rows WHERE bank = 'first'
CREATE VIEW all_rows AS SELECT 1
CREATE OR REPLACE VIEW all_rows AS SELECT 1 AS other
CREATE OR REPLACE VIEW all_rows AS SELECT a, bank, total, b FROM made_by_block, bank_totals
CREATE VIEW repeated AS SELECT 1 AS a, 2 AS a
DROP VIEW bank_totals
DROP TABLE made_by_block
DROP TABLE all_rows
RESET search_path
SELECT * FROM routines.all_rows v JOIN query_banks ON name = v.bank
DROP VIEW routines.bank_totals CASCADE
TABLE routines.all_rows
DROP SCHEMA routines CASCADE
