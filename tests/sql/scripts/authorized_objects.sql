-- A statement changes only the objects for which it was authorized.
CREATE ROLE mallory
CREATE SCHEMA other AUTHORIZATION mallory
GRANT USAGE ON SCHEMA script TO mallory
GRANT CREATE ON SCHEMA public TO mallory
CREATE TABLE accounts (id int PRIMARY KEY, balance int)
INSERT INTO accounts VALUES (1, 100)
CREATE VIEW balances AS SELECT balance FROM accounts
CREATE SEQUENCE numbers
CREATE TYPE state AS ENUM ('open')
CREATE FUNCTION get_fee(integer) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
CREATE TRIGGER audit AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION audit()
SET ROLE mallory
-- Options that only a sequence has.
ALTER TABLE IF EXISTS missing SET (owned_by)
ALTER TABLE IF EXISTS missing SET (owned_by = 5)
ALTER TABLE IF EXISTS missing RESET (owned_by)
ALTER TABLE IF EXISTS missing ADD UNIQUE (id) WITH (owned_by)
CREATE SEQUENCE other.owned OWNED BY accounts.id
-- A name with a period in public has the catalog key of an object in another schema.
unsupported: CREATE VIEW public."script.accounts" AS SELECT 1 AS one
unsupported: CREATE VIEW public."script.accounts_pkey" AS SELECT 1 AS one
unsupported: CREATE OR REPLACE VIEW public."script.balances" AS SELECT 1 AS balance
unsupported: CREATE VIEW public."script.numbers" AS SELECT 1 AS one
unsupported: CREATE TABLE IF NOT EXISTS public."script.accounts" (id int)
unsupported: CREATE SEQUENCE IF NOT EXISTS public."script.balances"
unsupported: CREATE TYPE public."script.state" AS ENUM ('closed')
unsupported: CREATE FUNCTION public."script.get_fee"(integer) RETURNS int LANGUAGE sql AS 'SELECT 0'
CREATE VIEW public."script.unused" AS SELECT 1 AS one
SELECT * FROM public."script.unused"
SELECT * FROM script.unused
DROP VIEW public."script.unused"
SELECT * FROM accounts
SELECT * FROM balances
SELECT get_fee(1)
-- A repeated name stands for one function.
SET search_path = other, script
CREATE FUNCTION other.audit() RETURNS int LANGUAGE sql AS 'SELECT 1'
DROP FUNCTION audit(), audit() CASCADE
CREATE FUNCTION other.get_fee(integer) RETURNS int LANGUAGE sql AS 'SELECT 2'
CREATE FUNCTION other.get_fee(text) RETURNS int LANGUAGE sql AS 'SELECT 3'
CREATE VIEW other.fees AS SELECT get_fee(1)
DROP FUNCTION get_fee(integer), other.get_fee(text), get_fee(integer) CASCADE
DROP FUNCTION get_fee(integer)
COMMENT ON FUNCTION get_fee(text) IS 'replaced'
COMMENT ON FUNCTION get_fee(integer) IS 'replaced'
SELECT get_fee(1)
RESET ROLE
SET search_path = script
SELECT tgname FROM pg_trigger WHERE tgname = 'audit'
-- TRUNCATE needs its privilege on each table that it reaches, except for partitions through their parent.
CREATE TABLE entries (id int, account int REFERENCES accounts) PARTITION BY RANGE (id)
CREATE TABLE entries_1 PARTITION OF entries FOR VALUES FROM (0) TO (10)
GRANT TRUNCATE ON accounts TO mallory
SET ROLE mallory
TRUNCATE accounts
TRUNCATE accounts CASCADE
RESET ROLE
GRANT TRUNCATE ON entries TO mallory
SET ROLE mallory
TRUNCATE entries, entries_1
TRUNCATE entries
RESET ROLE
DROP OWNED BY mallory
DROP ROLE mallory
