-- The default of a parameter keeps the meaning that it had in CREATE FUNCTION.
CREATE SEQUENCE tickets
CREATE TYPE state AS ENUM ('open', 'closed')
SET TimeZone = 'Asia/Shanghai'
CREATE FUNCTION get_cutoff(cutoff timestamptz DEFAULT '2024-01-01', label text DEFAULT '2024-01-01') RETURNS text LANGUAGE sql AS 'SELECT cutoff::text || label'
CREATE FUNCTION get_ticket(ticket bigint DEFAULT nextval('tickets')) RETURNS bigint LANGUAGE sql AS 'SELECT ticket'
CREATE FUNCTION get_states(first state DEFAULT 'open', second state DEFAULT 'closed'::state, third state[] DEFAULT '{open}') RETURNS text LANGUAGE sql AS 'SELECT first::text || second::text || third[1]::text'
CREATE FUNCTION is_now(moment timestamptz DEFAULT now(), note text DEFAULT NULL) RETURNS boolean LANGUAGE sql AS 'SELECT moment = now() AND note IS NULL'
CREATE SCHEMA other
CREATE SEQUENCE other.tickets START 100
CREATE TYPE other.state AS ENUM ('other')
SET TimeZone = 'UTC'
SET search_path = other, script
SELECT get_cutoff()
SELECT get_ticket()
SELECT get_states()
SELECT is_now()
SET search_path = script
DROP SEQUENCE tickets
DROP SEQUENCE tickets CASCADE
SELECT count(*) FROM pg_proc WHERE proname = 'get_ticket'
CREATE FUNCTION get_amount(value int DEFAULT amount) RETURNS int LANGUAGE sql AS 'SELECT value'
CREATE FUNCTION get_amount(value int DEFAULT 'x') RETURNS int LANGUAGE sql AS 'SELECT value'
CREATE FUNCTION get_amount(value int DEFAULT sum(1)) RETURNS int LANGUAGE sql AS 'SELECT value'
CREATE FUNCTION get_amount(value int DEFAULT (SELECT 1)) RETURNS int LANGUAGE sql AS 'SELECT value'
CREATE FUNCTION get_amount(value int DEFAULT 1) RETURNS int LANGUAGE sql AS 'SELECT value'
unsupported: CREATE OR REPLACE FUNCTION get_amount(value int DEFAULT get_amount()) RETURNS int LANGUAGE sql AS 'SELECT value'
CREATE FUNCTION get_match(match text DEFAULT substring('abcdef', '2', '3')) RETURNS text LANGUAGE sql AS 'SELECT $1'
SELECT get_match()
