-- Every assignment, argument and result has the assignment cast to its type.
CREATE DOMAIN exact_amount AS numeric
CREATE DOMAIN account_number AS int
CREATE DOMAIN euro AS numeric(12,2) CHECK (VALUE > 0)
CREATE DOMAIN code AS varchar(3) NOT NULL
CREATE TYPE payment_state AS ENUM ('new', 'done')
CREATE TYPE import_state AS ENUM ('read', 'parsed', 'new')
CREATE TABLE payments (amount numeric(10,2), currency varchar(3), state payment_state)
CREATE TABLE imports (id int, amount numeric, currency varchar, state import_state)
INSERT INTO imports VALUES (1, 10.005, 'EUR', 'new'), (2, 1, 'EURO', 'new'), (3, 1, 'EUR', 'read'), (4, 1e9, 'EUR', 'new')
CREATE FUNCTION import(import_id int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE p payments%ROWTYPE; r record; BEGIN SELECT amount, currency, state INTO r FROM imports WHERE id = import_id; p := r; INSERT INTO payments VALUES (p.amount, p.currency, p.state); END $$
DO $$ BEGIN PERFORM import(1); END $$
DO $$ BEGIN PERFORM import(2); END $$
DO $$ BEGIN PERFORM import(3); END $$
DO $$ BEGIN PERFORM import(4); END $$
DO $$ DECLARE p payments; r record; BEGIN SELECT 7 INTO r; p := r; INSERT INTO payments VALUES (p.amount, p.currency); END $$
DO $$ DECLARE fee exact_amount := 10.005; charged numeric(10,2); BEGIN charged := fee; INSERT INTO payments VALUES (charged); END $$
DO $$ DECLARE fee exact_amount; other euro := 2.005; p payments; BEGIN p.amount := coalesce(fee, other); INSERT INTO payments VALUES (p.amount); END $$
DO $$ DECLARE source import_state := 'new'; target payment_state; BEGIN target := source; INSERT INTO payments (state) VALUES (target); END $$
SELECT amount, currency, state::text, state = 'new' FROM payments
CREATE FUNCTION get_state() RETURNS text LANGUAGE plpgsql AS $$ DECLARE state payment_state := 'new'; BEGIN RETURN state; END $$
CREATE FUNCTION get_account() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE account account_number := 7; wide bigint; BEGIN wide := account; RETURN wide; END $$
SELECT get_state(), get_account()
CREATE FUNCTION get_fee(amount numeric) RETURNS euro LANGUAGE plpgsql AS $$ BEGIN RETURN amount / 1000; END $$
CREATE FUNCTION get_sql_fee(amount numeric) RETURNS euro LANGUAGE sql AS 'SELECT amount / 1000'
CREATE FUNCTION triple(amount euro) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN RETURN amount * 3; END $$
CREATE FUNCTION split(INOUT amount euro, OUT part euro) LANGUAGE plpgsql AS $$ BEGIN part := amount / 3; amount := amount / 7; END $$
CREATE FUNCTION describe(currency code) RETURNS text LANGUAGE sql AS 'SELECT lower(currency)'
CREATE SEQUENCE numbers
SELECT sum(get_fee(334)), sum(get_sql_fee(334)) FROM generate_series(1, 3)
SELECT triple(0.334), triple(nextval('numbers')), triple(get_fee(1005)), currval('numbers')
SELECT amount::text, part::text FROM split(1.005)
SELECT triple(0.001)
SELECT get_fee(-334)::text
SELECT describe('EUR')
SELECT describe('EURO')
SELECT describe(NULL)
-- A missing row is NULL, also in a NOT NULL domain.
CREATE TABLE currencies (id int PRIMARY KEY, name code)
INSERT INTO currencies VALUES (1, 'EUR')
CREATE FUNCTION find_currency(currency_id int) RETURNS currencies.name%TYPE LANGUAGE sql AS 'SELECT name FROM currencies WHERE id = currency_id'
CREATE FUNCTION copy_code(currency code) RETURNS code STRICT LANGUAGE plpgsql AS $$ BEGIN RETURN currency; END $$
CREATE FUNCTION get_null_code() RETURNS code LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$
SELECT find_currency(1)::text, find_currency(9)::text, describe(find_currency(9))
SELECT describe(b.name), copy_code(b.name)::text FROM currencies a LEFT JOIN currencies b ON b.id = a.id + 1
SELECT get_null_code()::text
SELECT triple(amount - 2) FROM imports WHERE id = 2
-- PL/pgSQL numbers its output parameters too.
CREATE FUNCTION pick(OUT chosen int, int, int) LANGUAGE plpgsql AS $$ DECLARE first ALIAS FOR $2; BEGIN chosen := first * 10; chosen := $1 + $3; END $$
CREATE FUNCTION pick_in_sql(OUT chosen int, int, int) LANGUAGE sql AS 'SELECT $1 * 10 + $2'
SELECT pick(1, 2), pick_in_sql(1, 2)
-- FOR without a row clears its target, and FOREACH does not.
CREATE FUNCTION find_last(bound int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; n int := 9; m int := 9; element int := 9; BEGIN SELECT 9 AS id INTO r; FOR r IN SELECT id FROM imports WHERE id < bound ORDER BY id LOOP END LOOP; FOR n IN SELECT id FROM imports WHERE id < bound ORDER BY id LOOP END LOOP; FOR m IN EXECUTE 'SELECT 1 WHERE 1 < $1' USING bound LOOP END LOOP; FOREACH element IN ARRAY '{}'::int[] LOOP END LOOP; RETURN concat_ws(',', coalesce(r.id, 0), coalesce(n, 0), coalesce(m, 0), element); END $$
SELECT find_last(3), find_last(1)
