-- Roles and their attributes.
CREATE ROLE teller LOGIN PASSWORD 'secret' VALID UNTIL '2100-01-01 00:00+00'
CREATE ROLE teller
CREATE ROLE pg_teller
CREATE ROLE other LOGIN NOLOGIN
CREATE ROLE auditors
CREATE USER auditor IN ROLE auditors
CREATE ROLE migrator
CREATE ROLE manager CREATEROLE NOINHERIT IN ROLE auditors
CREATE ROLE other IN ROLE missing
GRANT auditor TO auditors
GRANT auditors TO auditors
ALTER ROLE teller SET statement_timeout = '5s'
ALTER ROLE teller SET statement_timeout = 'often'
ALTER ROLE missing LOGIN
ALTER ROLE pg_read_all_data LOGIN
DROP ROLE missing
DROP ROLE IF EXISTS missing
SET ROLE missing
SELECT rolname, rolsuper, rolinherit, rolcreaterole, rolcanlogin, rolvaliduntil, rolconfig FROM pg_roles WHERE rolname IN ('teller', 'auditor', 'auditors', 'manager')
SELECT pg_get_userbyid(roleid), pg_get_userbyid(member), admin_option FROM pg_auth_members WHERE pg_get_userbyid(roleid) = 'auditors'
SELECT pg_has_role('manager', 'auditors', 'MEMBER'), pg_has_role('manager', 'auditors', 'USAGE'), pg_has_role('auditor', 'auditors', 'USAGE')
-- Schemas, tables and columns.
CREATE TABLE accounts (id int PRIMARY KEY, balance int, card text, doubled int GENERATED ALWAYS AS (balance * 2) STORED)
CREATE TABLE entries (id serial PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE, number int GENERATED ALWAYS AS IDENTITY)
INSERT INTO accounts VALUES (1, 10, 'a'), (2, 20, 'b'), (3, 30, 'c')
GRANT SELECT (id, balance), UPDATE (balance) ON accounts TO teller
GRANT SELECT (missing) ON accounts TO teller
GRANT DELETE (id) ON accounts TO teller
GRANT EXECUTE ON accounts TO teller
GRANT SELECT ON missing TO teller
GRANT SELECT ON accounts TO missing
GRANT USAGE ON SEQUENCE accounts TO teller
GRANT USAGE ON SCHEMA missing TO teller
GRANT INSERT ON entries TO teller
unsupported: GRANT SELECT ON accounts TO teller WITH GRANT OPTION
SET ROLE teller
SELECT current_user::text, current_user = session_user
SELECT id FROM script.accounts
RESET ROLE
GRANT USAGE ON SCHEMA script TO PUBLIC
SET ROLE teller
RESET ALL
SET search_path = script
SELECT id, balance FROM accounts
SELECT count(*) FROM accounts
SELECT * FROM accounts
SELECT card FROM accounts WHERE id = 1
SELECT id FROM accounts WHERE card = 'a'
SELECT id FROM accounts ORDER BY card
SELECT a.id FROM accounts a JOIN accounts b USING (card)
SELECT id FROM accounts a WHERE EXISTS (SELECT 1 WHERE a.card = 'a')
SELECT id FROM (SELECT * FROM accounts) a
SELECT c FROM accounts a (x, y, c)
SELECT count(*) FROM entries
WITH unused AS (SELECT id FROM entries) SELECT 1 FROM unused
EXPLAIN SELECT card FROM accounts
SELECT id FROM accounts WHERE id = 1 FOR UPDATE
UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance
UPDATE accounts SET balance = 0 WHERE id = 1 RETURNING card
UPDATE accounts SET balance = length(card) WHERE id = 1
UPDATE accounts SET card = 'x' WHERE id = 1
DELETE FROM accounts WHERE id = 1
WITH gone AS (DELETE FROM accounts RETURNING id) SELECT count(*) FROM gone
INSERT INTO accounts (id) VALUES (4)
INSERT INTO entries (account) VALUES (1)
INSERT INTO entries (id, account) VALUES (100, 1)
INSERT INTO entries (id, account) VALUES (101, 9)
INSERT INTO entries (id, account) VALUES (100, 1) ON CONFLICT DO NOTHING
INSERT INTO entries (id, account) VALUES (100, 1) ON CONFLICT (id) DO NOTHING
INSERT INTO entries (id, account) VALUES (102, 1) RETURNING id
SELECT nextval('entries_id_seq')
TRUNCATE entries
DROP TABLE accounts
ALTER TABLE accounts ADD COLUMN note text
ALTER TABLE accounts OWNER TO teller
CREATE INDEX ON accounts (card)
COMMENT ON TABLE accounts IS 'x'
CREATE TABLE copies (id int)
CREATE SCHEMA other
CREATE ROLE other
ALTER ROLE teller SUPERUSER
ALTER ROLE auditor PASSWORD 'x'
ALTER ROLE teller PASSWORD 'new secret'
GRANT auditors TO teller
GRANT ALL ON accounts TO teller
SELECT card FROM accounts
DO $$ BEGIN UPDATE accounts SET balance = 5 WHERE id = 2; END $$
DO $$ BEGIN PERFORM card FROM accounts; END $$
SELECT has_table_privilege('accounts', 'SELECT'), has_column_privilege('accounts', 'id', 'SELECT'), has_table_privilege('entries', 'select, insert'), has_schema_privilege('script', 'CREATE')
RESET ROLE
SELECT has_table_privilege('teller', 'accounts', 'FLY')
GRANT USAGE ON ALL SEQUENCES IN SCHEMA script TO teller
GRANT DELETE ON accounts TO teller
GRANT TRUNCATE ON entries TO teller
ALTER TABLE accounts RENAME balance TO amount
ALTER TABLE accounts ADD COLUMN balance int
ALTER TABLE accounts RENAME TO ledger
CREATE TABLE accounts (id int)
SET ROLE teller
INSERT INTO entries (account) VALUES (3)
SELECT setval('entries_id_seq', 5)
SELECT id, amount FROM ledger
SELECT balance FROM ledger
SELECT id FROM accounts
DELETE FROM ledger WHERE id = 3
TRUNCATE entries
TRUNCATE entries RESTART IDENTITY
RESET ROLE
DROP TABLE accounts
GRANT SELECT (balance) ON ledger TO teller
ALTER TABLE ledger DROP COLUMN balance, ADD COLUMN pin int
BEGIN; REVOKE SELECT ON ledger FROM teller; SET LOCAL ROLE teller; SELECT id FROM ledger
ROLLBACK
SET ROLE teller
SELECT id FROM ledger
SELECT pin FROM ledger
RESET ROLE
-- Views and functions.
CREATE VIEW cards AS SELECT id, length(card) AS size FROM ledger
CREATE FUNCTION read_card(int) RETURNS text LANGUAGE sql AS 'SELECT card FROM ledger WHERE id = $1'
CREATE FUNCTION list_cards() RETURNS SETOF int LANGUAGE sql SECURITY DEFINER AS 'SELECT length(card) FROM ledger'
CREATE FUNCTION read_card(int, int) RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT read_card($1 + $2)'
CREATE FUNCTION read_card(text) RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT $1'
REVOKE EXECUTE ON FUNCTION read_card(text) FROM PUBLIC
GRANT EXECUTE ON FUNCTION missing() TO teller
GRANT SELECT ON cards TO auditors
SET ROLE auditor
SELECT * FROM cards
SELECT id FROM cards FOR UPDATE
SELECT id FROM ledger
SELECT read_card(1)
SELECT read_card(1, 0)
SELECT read_card('x'::text)
SELECT read_card(size) FROM list_cards() size
SET ROLE manager
SELECT * FROM cards
CREATE ROLE trainee
CREATE ROLE other SUPERUSER
GRANT pg_read_all_data TO trainee
ALTER ROLE trainee RENAME TO analyst
DROP ROLE manager
SET ROLE analyst
SELECT card FROM ledger
DELETE FROM ledger
RESET ROLE
-- Ownership and default privileges.
GRANT CREATE ON SCHEMA script TO migrator
SET ROLE migrator
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO auditors
ALTER DEFAULT PRIVILEGES IN SCHEMA script GRANT INSERT ON TABLES TO teller
ALTER DEFAULT PRIVILEGES FOR ROLE teller GRANT SELECT ON TABLES TO migrator
CREATE TABLE notes (id serial PRIMARY KEY, note text)
INSERT INTO notes (note) VALUES ('a')
CREATE INDEX notes_note ON notes (note)
ALTER TABLE notes ADD COLUMN account int
ALTER TABLE notes ADD FOREIGN KEY (account) REFERENCES ledger
GRANT UPDATE (note) ON notes TO teller
CREATE VIEW stolen AS SELECT card FROM ledger
SELECT * FROM stolen
CREATE FUNCTION steal() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT min(card) FROM ledger'
SELECT steal()
CREATE OR REPLACE FUNCTION read_card(int, int) RETURNS text LANGUAGE sql AS 'SELECT ''x''::text'
CREATE OR REPLACE VIEW cards AS SELECT 1 AS id, 1 AS size
DROP FUNCTION read_card(int)
DROP SCHEMA script CASCADE
ALTER TABLE notes OWNER TO teller
RESET ROLE
SELECT steal()
SELECT relname, pg_get_userbyid(relowner), item::text FROM pg_class LEFT JOIN unnest(relacl) item ON true WHERE relname IN ('notes', 'notes_id_seq')
SELECT attname, array_to_string(attacl, ',') FROM pg_attribute WHERE attrelid = 'notes'::regclass AND attnum > 0
SELECT defaclobjtype, item::text FROM pg_default_acl, unnest(defaclacl) item
SELECT tableowner FROM pg_tables WHERE tablename = 'notes'
ALTER TABLE notes ADD COLUMN serial_number serial
SET ROLE migrator
INSERT INTO notes (note) VALUES ('b')
SET ROLE auditor
SELECT note FROM notes
RESET ROLE
DROP ROLE migrator
DROP ROLE auditors
REASSIGN OWNED BY migrator TO teller
SELECT relname, pg_get_userbyid(relowner), item::text FROM pg_class LEFT JOIN unnest(relacl) item ON true WHERE relname IN ('notes', 'notes_id_seq')
SET ROLE teller
DROP INDEX notes_note
RESET ROLE
REVOKE auditors FROM auditor
SET ROLE auditor
SELECT note FROM notes
RESET ROLE
DROP OWNED BY teller, auditors
DROP OWNED BY migrator
SELECT note FROM notes
DROP ROLE teller, migrator, auditors, auditor, manager, analyst
SELECT count(*) FROM pg_default_acl
