CREATE SEQUENCE calls
CREATE TABLE call_log (id serial PRIMARY KEY)
CREATE TABLE numbers (n int PRIMARY KEY)
INSERT INTO numbers VALUES (1), (2), (3)
CREATE FUNCTION log_call() RETURNS int LANGUAGE sql AS 'INSERT INTO call_log DEFAULT VALUES RETURNING id'
SELECT log_call() BETWEEN 1 AND 1
SELECT log_call() NOT BETWEEN 100 AND 200
SELECT log_call() + 0 BETWEEN 0 AND 100
SELECT count(*) FROM call_log
SELECT CASE log_call() WHEN 0 THEN 'none' WHEN 6 THEN 'once' WHEN 7 THEN 'repeated' END
SELECT nullif(log_call(), 0)
SELECT CASE (SELECT log_call()) WHEN 0 THEN 'none' WHEN 8 THEN 'once' ELSE 'repeated' END
SELECT nullif((SELECT log_call()), 0)
SELECT (SELECT log_call()) BETWEEN 0 AND 100
SELECT count(*) FROM call_log
SELECT log_call() + 0 IN (0, -1, -2)
SELECT log_call() + 0 IN (n, -n) FROM numbers
SELECT (log_call(), 1) IN ((0, 1), (-1, 1))
SELECT count(*) FROM call_log
SELECT EXISTS (SELECT log_call())
SELECT EXISTS (SELECT DISTINCT log_call() FROM numbers ORDER BY 1 LIMIT 2)
SELECT n FROM numbers a WHERE NOT EXISTS (SELECT log_call() FROM numbers b WHERE b.n > a.n ORDER BY log_call())
SELECT EXISTS (SELECT 1 / (n - n) FROM numbers)
SELECT count(*) FROM call_log
SELECT EXISTS (SELECT log_call() FROM numbers OFFSET 1)
SELECT EXISTS (SELECT log_call(), count(*) FROM numbers)
SELECT EXISTS (SELECT log_call() FROM numbers LIMIT 0)
SELECT count(*) FROM call_log
SELECT nextval('calls') BETWEEN 1 AND 1
SELECT EXISTS (SELECT nextval('calls') FROM numbers)
SELECT CASE nextval('calls') WHEN 0 THEN 'none' WHEN 3 THEN 'once' END
SELECT coalesce(nextval('calls'), nextval('calls')), greatest(nextval('calls'), nextval('calls'))
SELECT currval('calls')
-- A row's values and defaults are evaluated in PostgreSQL's order.
CREATE SEQUENCE ids
CREATE TABLE entries (id bigint PRIMARY KEY, root_id bigint, reference text DEFAULT 'P' || currval('ids'))
INSERT INTO entries (root_id, id) VALUES (currval('ids'), nextval('ids'))
INSERT INTO entries (id) VALUES (nextval('ids'))
INSERT INTO entries (id, reference) VALUES (nextval('ids'), DEFAULT)
INSERT INTO entries (root_id, id) VALUES (currval('ids'), nextval('ids')), (currval('ids'), nextval('ids'))
INSERT INTO entries (reference, id) VALUES (DEFAULT, nextval('ids')), ('given', nextval('ids'))
INSERT INTO entries (id) SELECT nextval('ids') FROM numbers
INSERT INTO entries (id) SELECT nextval('ids') FROM entries WHERE id < 4
MERGE INTO entries USING numbers ON id = -n WHEN NOT MATCHED THEN INSERT (root_id, id) VALUES (currval('ids'), nextval('ids'))
SELECT * FROM entries
UPDATE entries SET root_id = nextval('ids') FROM numbers WHERE id = n RETURNING root_id - currval('ids'), root_id - lastval()
WITH inserted AS (INSERT INTO entries (id) VALUES (nextval('ids')) RETURNING id) SELECT id, currval('ids') FROM inserted
WITH inserted AS (INSERT INTO entries (id) SELECT nextval('ids') FROM numbers RETURNING id, currval('ids')) SELECT * FROM inserted
unsupported: WITH inserted AS (INSERT INTO entries (id) SELECT nextval('ids') FROM numbers RETURNING id) SELECT currval('ids') FROM inserted
-- The prefetcher of large values does not repeat a volatile condition.
CREATE TABLE documents (id int PRIMARY KEY, body text)
INSERT INTO documents SELECT n, (SELECT string_agg(md5((n * 1000 + m)::text), '' ORDER BY m) FROM generate_series(1, 900) m) FROM generate_series(1, 60) n
SELECT count(md5(body)) FROM documents WHERE nextval('calls') % 2 = 0
SELECT currval('calls')
