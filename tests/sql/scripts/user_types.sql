CREATE TYPE mood AS ENUM ('sad', 'ok', 'happy')
CREATE TYPE mood AS ENUM ('x')
CREATE TYPE size AS ENUM ('small', 'ok')
CREATE TABLE mood (id int)
CREATE TABLE t (id int PRIMARY KEY, m mood NOT NULL DEFAULT 'ok' CHECK (m <> 'sad' OR id < 10), s size)
CREATE TABLE bad (x no_such_type)
CREATE INDEX ON t (m DESC)
INSERT INTO t VALUES (1, 'happy', 'small'), (2, 'sad', NULL), (3, DEFAULT, 'ok')
INSERT INTO t VALUES (4, 'angry')
INSERT INTO t VALUES (11, 'sad')
INSERT INTO t VALUES (4, 'ok'::text)
INSERT INTO t VALUES (4, 'ok'::size)
INSERT INTO t VALUES (4, 'ok'::text::mood)
SELECT * FROM t ORDER BY m, id
SELECT id FROM t WHERE m = 'ok'
SELECT id FROM t WHERE m > 'sad'
SELECT id FROM t WHERE m IN ('sad', 'happy')
SELECT id FROM t WHERE m = ANY ('{sad,ok}')
SELECT id FROM t WHERE m BETWEEN 'ok' AND 'happy'
SELECT id FROM t WHERE m = 'angry'
SELECT id FROM t WHERE m = s
SELECT id FROM t WHERE m = 'ok'::text
SELECT m::text, 'is ' || m, coalesce(s, 'ok'), CASE m WHEN 'ok' THEN m ELSE 'sad' END, to_jsonb(m) FROM t
SELECT m, count(*) FROM t GROUP BY m
SELECT min(m)::text, max(m)::text FROM t
ALTER TYPE mood ADD VALUE 'fine' BEFORE 'happy'
ALTER TYPE mood ADD VALUE 'awful' BEFORE 'sad'
ALTER TYPE mood ADD VALUE 'great'
ALTER TYPE mood ADD VALUE 'great'
ALTER TYPE mood ADD VALUE IF NOT EXISTS 'great'
ALTER TYPE mood ADD VALUE 'x' AFTER 'missing'
INSERT INTO t VALUES (5, 'fine'), (6, 'awful'), (7, 'great')
SELECT m FROM t ORDER BY m DESC
CREATE TABLE keyed (m mood PRIMARY KEY, list mood[])
INSERT INTO keyed VALUES ('ok', '{sad,great}'), ('awful', ARRAY['ok']::mood[])
INSERT INTO keyed VALUES ('ok')
SELECT m, list::text, list[1], 'sad' = ANY (list) FROM keyed ORDER BY m
ALTER TYPE size RENAME TO old_size
CREATE TYPE size AS ENUM ('ok', 'small', 'large')
ALTER TABLE t ALTER s TYPE size
ALTER TABLE t ALTER s TYPE size USING s::text::size
DROP TYPE old_size
SELECT s FROM t ORDER BY s
DROP TYPE size
DROP TYPE size CASCADE
DROP TYPE size
DROP TYPE IF EXISTS size
SELECT * FROM t
CREATE DOMAIN amount AS numeric(10,2) DEFAULT 1 NOT NULL CHECK (VALUE > 0) CONSTRAINT bounded CHECK (VALUE BETWEEN -5 AND 1000)
CREATE DOMAIN code AS text CHECK (VALUE ~ '^[A-Z]{3}$')
DROP DOMAIN mood
CREATE TABLE d (id int PRIMARY KEY, a amount, c code DEFAULT 'EUR')
INSERT INTO d (id) VALUES (1) RETURNING *
INSERT INTO d VALUES (2, 1.005, NULL) RETURNING *
INSERT INTO d VALUES (3, 0)
INSERT INTO d VALUES (3, 2000)
INSERT INTO d VALUES (3, NULL)
INSERT INTO d VALUES (3, 1, 'euro')
UPDATE d SET a = a - 1 WHERE id = 1
UPDATE d SET a = a + 1 RETURNING a + 1
SELECT 5::amount, 'USD'::code, NULL::code
SELECT 0::amount
SELECT NULL::amount
SELECT (id - 1)::amount FROM d
ALTER TABLE d ADD COLUMN b amount
ALTER TABLE d ADD COLUMN e code DEFAULT 'bad'
SELECT * FROM d
DROP DOMAIN code
DROP DOMAIN code CASCADE
SELECT * FROM d
unsupported: ALTER TYPE mood RENAME VALUE 'ok' TO 'okay'
unsupported: CREATE TYPE pair AS (a int, b int)
unsupported: CREATE TABLE bad (address inet)
CREATE TABLE row_source (id int)
unsupported: SELECT NULL::row_source IS NULL
