CREATE SCHEMA other
CREATE SCHEMA other
CREATE SCHEMA IF NOT EXISTS other
CREATE SCHEMA pg_mine
CREATE TABLE t (id int PRIMARY KEY, name text UNIQUE)
CREATE TABLE other.t (id int PRIMARY KEY, name text UNIQUE, extra int CHECK (extra > 0))
CREATE TABLE missing.t (id int)
CREATE TABLE other.t (id int)
INSERT INTO t VALUES (1, 'script')
INSERT INTO other.t VALUES (1, 'other', 1)
INSERT INTO other.t VALUES (2, 'other', 1)
INSERT INTO other.t VALUES (2, 'x', 0)
SELECT * FROM t
SELECT t.name FROM other.t
SELECT * FROM missing.t
SELECT * FROM public.t_of_script
SELECT current_schema()::text
SET search_path = missing, other, script
SHOW search_path
SELECT current_schema()::text
SELECT * FROM t
SET search_path = script; SELECT * FROM t
SET search_path = other; INSERT INTO t VALUES (3, 'y', 3); SET search_path = script; INSERT INTO t VALUES (3, 'z')
SELECT * FROM other.t
BEGIN
SET LOCAL search_path = other
UPDATE t SET extra = 7 WHERE id = 1 RETURNING *
COMMIT
SELECT * FROM t
SELECT set_config('search_path', '', false)
SELECT * FROM t
CREATE TABLE u (id int)
SELECT current_schema()::text
SET search_path = "Mixed Case", script
SHOW search_path
SET search_path = script
CREATE INDEX by_name ON t (name)
CREATE INDEX by_name ON other.t (name)
DROP INDEX other.by_name
DROP INDEX other.by_name
SELECT * FROM by_name
ALTER TABLE other.t RENAME TO u
SELECT * FROM other.u
ALTER INDEX other.t_pkey RENAME TO u_pkey
INSERT INTO other.u VALUES (1, 'a', 1)
CREATE TABLE public."other.v" (id int)
SELECT * FROM other.v
DROP TABLE public."other.v"
SELECT * FROM public."other.u"
TRUNCATE other.u
ANALYZE t
COMMENT ON TABLE t IS 'text'
COMMENT ON COLUMN other.u.name IS 'text'
COMMENT ON COLUMN t.missing IS 'text'
COMMENT ON SCHEMA other IS NULL
COMMENT ON TABLE missing IS 'text'
CREATE SEQUENCE other.counter
CREATE TYPE other.color AS ENUM ('red')
CREATE TABLE painted (id int DEFAULT nextval('other.counter'), color other.color)
INSERT INTO painted (color) VALUES ('red')
DROP TABLE other.counter
DROP SEQUENCE other.u
DROP SCHEMA other
DROP SCHEMA missing
DROP SCHEMA IF EXISTS missing
DROP TABLE missing.t
BEGIN; DROP SCHEMA other CASCADE; ROLLBACK
SELECT * FROM other.u
DROP SCHEMA other CASCADE
SELECT * FROM other.u
INSERT INTO painted DEFAULT VALUES
SELECT * FROM painted
unsupported: CREATE SCHEMA "a.b"
unsupported: ALTER TABLE t SET SCHEMA public
unsupported: CREATE EXTENSION hstore
