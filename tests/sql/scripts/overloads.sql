-- A change of one overload changes neither another overload nor a view.
CREATE FUNCTION get_kind(value bigint) RETURNS text LANGUAGE sql AS 'SELECT ''bigint'''
CREATE VIEW kinds AS SELECT get_kind(value => 1) AS kind
unsupported: CREATE FUNCTION get_kind(value int) RETURNS text LANGUAGE sql AS 'SELECT ''int'''
CREATE OR REPLACE FUNCTION get_kind(other bigint) RETURNS text LANGUAGE sql AS 'SELECT ''renamed'''
CREATE OR REPLACE FUNCTION get_kind(value bigint DEFAULT 1) RETURNS text LANGUAGE sql AS 'SELECT ''default'''
CREATE OR REPLACE FUNCTION get_kind(value bigint) RETURNS text LANGUAGE sql AS 'SELECT ''no default'''
SELECT * FROM kinds
DROP VIEW kinds
CREATE TYPE state AS ENUM ('open')
CREATE FUNCTION get_kind(value state) RETURNS text LANGUAGE sql AS 'SELECT ''state'''
DROP TYPE state
unsupported: DROP TYPE state CASCADE
DROP FUNCTION get_kind(state)
CREATE FUNCTION get_label(value state) RETURNS text LANGUAGE sql AS 'SELECT ''state'''
CREATE FUNCTION get_label(value state[]) RETURNS text LANGUAGE sql AS 'SELECT ''states'''
DROP TYPE state CASCADE
CREATE SEQUENCE tickets
CREATE OR REPLACE FUNCTION get_kind(value bigint DEFAULT nextval('tickets')) RETURNS text LANGUAGE sql AS 'SELECT ''ticket'''
CREATE OR REPLACE FUNCTION get_kind(value bigint DEFAULT 2) RETURNS text LANGUAGE sql AS 'SELECT ''constant'''
DROP SEQUENCE tickets
SELECT get_kind()
SELECT proname FROM pg_proc WHERE pronamespace = 'script'::regnamespace
