CREATE ROLE keeper
CREATE ROLE clerk
GRANT ALL ON SCHEMA script TO PUBLIC
-- The owner of a view needs its privileges also when a superuser reads.
CREATE TABLE salaries (id int PRIMARY KEY, amount int)
INSERT INTO salaries VALUES (1, 90000)
CREATE VIEW report AS SELECT id, amount FROM salaries
ALTER VIEW report OWNER TO clerk
CREATE FUNCTION get_report() RETURNS SETOF int SECURITY DEFINER LANGUAGE sql AS 'SELECT amount FROM report'
SELECT * FROM report
BEGIN
SELECT * FROM salaries WHERE id = 1 FOR UPDATE
SELECT amount FROM report WHERE id = 1
ROLLBACK
SET ROLE clerk
SELECT * FROM get_report()
RESET ROLE
GRANT SELECT ON salaries TO clerk
SELECT * FROM get_report()
REVOKE SELECT ON salaries FROM clerk
SELECT * FROM get_report()
-- A function with SECURITY DEFINER runs as its owner, and so do the functions that it calls.
CREATE TABLE audit (name text)
GRANT ALL ON audit TO PUBLIC
GRANT SELECT ON salaries TO keeper
CREATE FUNCTION get_user() RETURNS text LANGUAGE sql AS 'SELECT current_user::text'
CREATE FUNCTION describe_definer() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN RETURN current_user || ' ' || get_user() || ' ' || has_table_privilege('salaries', 'SELECT'); END $$
CREATE FUNCTION record_definer() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'INSERT INTO audit VALUES (current_user)'
ALTER FUNCTION describe_definer OWNER TO keeper
ALTER FUNCTION record_definer OWNER TO keeper
ALTER FUNCTION record_definer OWNER TO misspelt
SET ROLE clerk
SELECT get_user(), describe_definer(), get_user()
DO $$ BEGIN PERFORM record_definer(); INSERT INTO audit VALUES (current_user); END $$
RESET ROLE
SELECT * FROM audit
-- The BEFORE triggers of a referential action run as the owner of their table.
CREATE TABLE accounts (id int PRIMARY KEY)
CREATE TABLE entries (account int REFERENCES accounts ON DELETE CASCADE)
ALTER TABLE entries OWNER TO keeper
INSERT INTO accounts VALUES (1), (2)
INSERT INTO entries VALUES (1), (2)
CREATE FUNCTION record_deletion() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (TG_WHEN || ' ' || current_user); RETURN OLD; END $$
CREATE TRIGGER before_deletion BEFORE DELETE ON entries FOR EACH ROW EXECUTE FUNCTION record_deletion()
CREATE TRIGGER after_deletion AFTER DELETE ON entries FOR EACH ROW EXECUTE FUNCTION record_deletion()
GRANT ALL ON accounts TO clerk
SET ROLE clerk
DELETE FROM accounts WHERE id = 1
SELECT * FROM audit
RESET ROLE
REVOKE ALL ON audit FROM PUBLIC
DELETE FROM accounts
-- The detail of a violation shows only readable columns.
CREATE TABLE cards (id int PRIMARY KEY, bank int, number text, label text, UNIQUE (bank, number))
CREATE UNIQUE INDEX ON cards (lower(label))
INSERT INTO cards VALUES (1, 1, 'secret', 'a'), (2, 2, 'secret', 'b')
GRANT SELECT (id, label), UPDATE, INSERT ON cards TO clerk
CREATE FUNCTION move_card() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'UPDATE cards SET bank = 2'
SET ROLE clerk
UPDATE cards SET bank = 2 WHERE id = 1
UPDATE cards SET label = 'B' WHERE id = 1
UPDATE cards SET id = 2 WHERE id = 1
INSERT INTO cards VALUES (3, 1, 'secret')
SELECT move_card()
RESET ROLE
-- A variable of type regclass takes only the name of a relation, so a definer can put it into a statement.
CREATE FUNCTION count_rows(table_name text) RETURNS bigint SECURITY DEFINER LANGUAGE plpgsql AS $$ DECLARE target regclass := table_name; row_count bigint; BEGIN EXECUTE format('SELECT count(*) FROM %s', target) INTO row_count; RETURN row_count; END $$
CREATE FUNCTION resolve_names() RETURNS text LANGUAGE plpgsql AS $$ DECLARE first regclass := 'script.CARDS'; second first%TYPE; third pg_catalog.regtype := 'int4'; unset regclass; BEGIN SELECT oid INTO second FROM pg_class WHERE relname = 'cards'; INSERT INTO audit VALUES (second); RETURN concat_ws(' ', first, second, first = second, third, unset); END $$
SET ROLE clerk
SELECT count_rows('cards')
SELECT count_rows('missing')
SELECT count_rows('generate_series(1, (SELECT amount FROM salaries))')
RESET ROLE
SELECT resolve_names()
unsupported: DO $$ DECLARE targets regclass[]; BEGIN END $$
-- "$user" follows the role.
CREATE SCHEMA clerk AUTHORIZATION clerk
SET search_path = "$user", script
SET ROLE clerk
CREATE TABLE accounts (id int)
SELECT count(*), current_schema()::text, 'accounts'::regclass::oid = 'clerk.accounts'::regclass::oid FROM accounts
RESET ROLE
SELECT count(*), current_schema()::text FROM accounts
BEGIN
CREATE ROLE ledger_owner SUPERUSER
SET ROLE ledger_owner
CREATE SCHEMA AUTHORIZATION ledger_owner
CREATE TABLE accounts (id int)
SELECT current_schema()::text, 'accounts'::regclass::oid = 'ledger_owner.accounts'::regclass::oid
ROLLBACK
SELECT current_schema()::text
SET search_path = script
DROP OWNED BY keeper, clerk CASCADE
DROP ROLE keeper, clerk
unsupported: GRANT pg_monitor TO CURRENT_USER
