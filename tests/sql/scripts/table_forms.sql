CREATE TABLE t (id int PRIMARY KEY, name text, state text, n int, sent_at date)
INSERT INTO t VALUES (1, 'Ann', 'open', 1, NULL), (2, 'ANN', 'done', 1, '2020-01-01'), (3, 'Bob', 'open', 2, NULL)
CREATE UNIQUE INDEX ON t (lower(name))
CREATE UNIQUE INDEX open_names ON t (lower(name)) WHERE state = 'open'
CREATE INDEX ON t (id) WHERE sent_at IS NULL
CREATE UNIQUE INDEX ON t ((n + id) DESC, state) INCLUDE (name)
CREATE INDEX ON t (n, (sent_at > now()))
CREATE INDEX ON t (n) WHERE random() > 0.5
CREATE INDEX ON t (name text_pattern_ops)
DROP INDEX t_name_idx
DROP INDEX t_id_idx, t_expr_state_name_idx
CREATE INDEX unsent ON t (id) WHERE sent_at IS NULL
INSERT INTO t VALUES (4, 'aNN', 'open', 3, NULL)
INSERT INTO t VALUES (4, 'aNN', 'done', 3, NULL)
UPDATE t SET state = 'open' WHERE id = 4
UPDATE t SET state = 'done', sent_at = '2020-01-02' WHERE id = 1
UPDATE t SET state = 'open' WHERE id = 4
UPDATE t SET sent_at = NULL WHERE id = 2
SELECT id FROM t WHERE sent_at IS NULL ORDER BY id LIMIT 2
SELECT id FROM t WHERE sent_at IS NULL OR id = 1
SELECT id FROM t WHERE lower(name) = 'ann' AND state = 'open'
INSERT INTO t VALUES (5, 'BOB', 'open', 9) ON CONFLICT (lower(name)) WHERE state = 'open' DO UPDATE SET n = excluded.n RETURNING *
INSERT INTO t VALUES (5, 'BOB', 'open', 9) ON CONFLICT (lower(name)) DO NOTHING
INSERT INTO t VALUES (5, 'BOB', 'open', 9) ON CONFLICT DO NOTHING
INSERT INTO t VALUES (5, 'BOB', 'done', 9) ON CONFLICT DO NOTHING
UPDATE t SET id = id + 10 WHERE sent_at IS NULL
DELETE FROM t WHERE id IN (1, 13)
SELECT * FROM t WHERE sent_at IS NULL
ALTER TABLE t RENAME name TO title
INSERT INTO t VALUES (6, 'Ann', 'open')
ALTER TABLE t ADD CHECK (n > 0), ADD UNIQUE (n, state)
ALTER TABLE t DROP COLUMN state
INSERT INTO t VALUES (6, 'Ann', 1)
INSERT INTO t VALUES (7, 'Ann', 0)
ALTER TABLE t DROP COLUMN state
ALTER TABLE t DROP COLUMN IF EXISTS state
SELECT * FROM t
ALTER TABLE t ALTER id TYPE bigint, ALTER n TYPE numeric(5,2)
INSERT INTO t VALUES (5000000000, 'Big', 1.234)
INSERT INTO t VALUES (8, 'Negative', -1)
ALTER TABLE t ALTER id TYPE int
ALTER TABLE t ALTER title TYPE varchar(2)
ALTER TABLE t ALTER title TYPE int
ALTER TABLE t ALTER n TYPE int USING -n
ALTER TABLE t ALTER id TYPE text USING 'same'
ALTER TABLE t ALTER id TYPE text USING NULL
ALTER TABLE t ALTER title TYPE int USING length(title) + n
ALTER TABLE t ALTER sent_at TYPE timestamptz
SELECT * FROM t
SELECT id FROM t WHERE sent_at IS NULL
ALTER TABLE t DROP CONSTRAINT t_pkey
INSERT INTO t VALUES (6)
ALTER TABLE t ADD PRIMARY KEY (id)
ALTER TABLE t DROP COLUMN id, ADD COLUMN token uuid NOT NULL DEFAULT gen_random_uuid() UNIQUE
SELECT title, n, length(token::text) FROM t
CREATE TABLE g (id int PRIMARY KEY, price int, count int, total int GENERATED ALWAYS AS (price * count) STORED CHECK (total < 100), doc text)
CREATE UNIQUE INDEX ON g (total)
INSERT INTO g (id, price, count, doc) VALUES (1, 2, 3, repeat(md5('a'), 3000)), (2, 4, NULL, 'x') RETURNING total
INSERT INTO g VALUES (3, 1, 1, 1)
INSERT INTO g VALUES (3, 1, 1, DEFAULT)
INSERT INTO g VALUES (4, 3, 2)
UPDATE g SET count = 5 WHERE id = 2 RETURNING *
UPDATE g SET count = 50 WHERE id = 2
UPDATE g SET total = 1
SELECT id FROM g WHERE total = 20
ALTER TABLE g ADD twice int GENERATED ALWAYS AS (2 * price) STORED
ALTER TABLE g ADD bad int GENERATED ALWAYS AS (total + 1) STORED
ALTER TABLE g ADD bad date GENERATED ALWAYS AS (now()) STORED
ALTER TABLE g DROP COLUMN count CASCADE
SELECT id, price, twice, md5(doc) FROM g
CREATE TABLE typed (f float8 PRIMARY KEY, r real, at time(3) UNIQUE, doc jsonb UNIQUE, raw json, tags varchar(3)[] DEFAULT '{}', numbers int[])
INSERT INTO typed VALUES (1.5, 0.1, '12:00:01.23456', '{"b": 1.0, "a": [true]}', ' {"b":1, "b":2}', '{a,NULL}', ARRAY[1, 2])
INSERT INTO typed (f, at, doc) VALUES ('NaN', '24:00', '[]'), ('-0', '00:00', 'null'), ('-Infinity', '1:02 pm', '"x"'), (1e300, NULL, '2')
INSERT INTO typed (f) VALUES (0)
INSERT INTO typed (f, doc) VALUES (2, '{"a": [true], "b": 1}')
INSERT INTO typed (f, tags) VALUES (2, '{long}')
INSERT INTO typed (f, raw) VALUES (2, '{')
INSERT INTO typed (f, doc, numbers) VALUES (3, jsonb_build_array(repeat('text', 50)), string_to_array(repeat('1,', 4000) || 2, ',')::int[])
UPDATE typed SET raw = jsonb_build_object('body', repeat(md5('b'), 3000)), numbers = numbers || 3, r = r * 2 WHERE f > 1
SELECT f, r, at, doc, md5(raw::text), tags, cardinality(numbers) FROM typed ORDER BY f
SELECT doc FROM typed ORDER BY doc
SELECT f FROM typed WHERE f = 1.5 OR at < '01:00'
SELECT f FROM typed WHERE doc = '{"a": [true], "b": 1.00}'
SELECT f FROM typed WHERE raw = '{}'
CREATE INDEX ON typed (raw)
CREATE TABLE keyed (doc jsonb, list text[], PRIMARY KEY (doc, list))
INSERT INTO keyed VALUES ('{"a": [1, "x", null, {"b": false}]}', '{a,NULL}'), ('[]', '{}')
INSERT INTO keyed VALUES ('{"a": [1, "x", null, {"b": false}]}', '{a,NULL}')
SELECT * FROM keyed
unsupported: CREATE INDEX ON typed USING gin (doc)
unsupported: CREATE TABLE bad (id int UNIQUE DEFERRABLE)
