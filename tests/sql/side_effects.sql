-- For test_side_effects.py, which compares the result and the calls of post() of each line.
-- The select list follows the sort.
SELECT post(id) FROM pending ORDER BY priority LIMIT 2
SELECT post(id) FROM pending ORDER BY priority
SELECT post(id) FROM pending ORDER BY priority OFFSET 1 LIMIT 2
SELECT post(id) FROM pending ORDER BY priority LIMIT 0
SELECT post(id) FROM pending ORDER BY priority LIMIT 2 FOR UPDATE
SELECT post(id) FROM pending ORDER BY priority LIMIT 2 FOR UPDATE SKIP LOCKED
SELECT post(id), post(-id), priority FROM pending ORDER BY priority LIMIT 2
SELECT post(id), post(-id) FROM pending ORDER BY 1 DESC LIMIT 2
SELECT post(id) FROM pending ORDER BY priority / 3, id FETCH FIRST 1 ROW WITH TIES
SELECT (SELECT post(id)) FROM pending ORDER BY priority LIMIT 2
SELECT post(max(id)) FROM pending GROUP BY bank ORDER BY sum(priority) LIMIT 1
SELECT post((row_number() OVER (ORDER BY id))::int) FROM pending ORDER BY priority LIMIT 2
SELECT DISTINCT ON (bank) post(id) FROM pending ORDER BY bank, priority
SELECT DISTINCT post(bank) FROM pending ORDER BY 1 LIMIT 1
SELECT post(p.id) FROM pending p JOIN approved a ON a.id = p.id ORDER BY priority LIMIT 1
SELECT generate_series(1, post(id)) FROM pending ORDER BY priority LIMIT 7
SELECT id, generate_series(1, id - 5) FROM pending ORDER BY priority DESC LIMIT 1
SELECT DISTINCT ON (bank) bank, generate_series(1, 2) FROM pending ORDER BY bank
SELECT generate_series(1, 2) n, post(id) FROM pending ORDER BY n, priority LIMIT 2
SELECT id, nextval('numbers') FROM pending ORDER BY priority LIMIT 3
SELECT invert(id - 1) FROM pending ORDER BY priority LIMIT 2
INSERT INTO results SELECT post(id) FROM pending ORDER BY priority LIMIT 2 RETURNING *
SELECT * FROM (SELECT post(id) FROM pending ORDER BY priority) s LIMIT 1
-- An unused column keeps its calls.
SELECT count(*) FROM (SELECT (SELECT post(id)) FROM pending) s
SELECT count(*) FROM (SELECT (SELECT post(7)) FROM pending) s
SELECT id FROM (SELECT id, (SELECT result FROM post(id) result) FROM pending) s
SELECT id FROM (SELECT id, EXISTS (SELECT WHERE post(id) > 0) FROM pending) s
SELECT id FROM (SELECT id, 1 IN (SELECT post(id)) FROM pending ORDER BY priority LIMIT 2) s
SELECT count(*) FROM numbered
SELECT currval('numbers')
-- A subquery is neither repeated nor merged.
SELECT sum((SELECT post(id))), sum((SELECT post(id))) FROM approved
SELECT * FROM (SELECT (SELECT post(id)) n FROM pending) s WHERE n > 4
SELECT * FROM (SELECT (SELECT post(7)) n FROM approved) s WHERE n > 4
SELECT id FROM pending WHERE id = (SELECT post(3))
-- Conditions.
SELECT id FROM pending WHERE post(id) > 0 LIMIT 2
SELECT id FROM pending WHERE post(id) > 0 AND bank = 1
SELECT id FROM pending WHERE post(id) > 0 AND NOT EXISTS (SELECT FROM approved)
SELECT bank FROM pending GROUP BY bank HAVING post(bank) >= 0 AND sum(id) > 10
UPDATE pending SET bank = bank WHERE post(id) > 0 AND priority < 3
SELECT count(*) FROM pending p JOIN approved a ON a.id = p.priority WHERE post(7) > 0
SELECT (SELECT count(*) FROM pending p WHERE p.priority = a.id AND post(p.id) > 0) FROM approved a
SELECT * FROM post(7) WHERE NOT EXISTS (SELECT FROM approved)
SELECT * FROM post(7) WHERE EXISTS (SELECT FROM approved)
SELECT * FROM post(7) WHERE false
SELECT count(*) FROM post(7) n WHERE n = NULL
SELECT * FROM (SELECT post(id) FROM pending LIMIT 2) s WHERE 1 = 2
SELECT * FROM approved LEFT JOIN post(7) ON false
SELECT * FROM post(7) a FULL JOIN post(8) b ON a = b WHERE false
WITH p AS (SELECT post(id) FROM pending) SELECT * FROM p WHERE NOT EXISTS (SELECT FROM approved)
SELECT id FROM pending p WHERE EXISTS (SELECT FROM post(p.id) WHERE p.bank = 1)
DO $$ DECLARE is_approved boolean := false; BEGIN PERFORM * FROM post(7) WHERE is_approved; END $$
-- A condition enters a subquery.
SELECT * FROM (SELECT id, post(id) FROM pending) s WHERE id = 2
SELECT * FROM (SELECT id, post(id) FROM pending) s WHERE id = (SELECT max(id) FROM approved)
SELECT * FROM (SELECT id, post(id) FROM pending) s WHERE post(-id) < -4
SELECT * FROM (SELECT bank, sum(id) total, post(bank) FROM pending GROUP BY bank) s WHERE total > 10
SELECT * FROM (SELECT DISTINCT id, post(id) FROM pending) s WHERE id = 2
SELECT * FROM (SELECT DISTINCT ON (bank) bank, id, post(id) FROM pending ORDER BY bank, id) s WHERE bank = 1
SELECT * FROM (SELECT DISTINCT ON (bank) bank, id, post(id) FROM pending ORDER BY bank, id) s WHERE id = 3
SELECT * FROM (SELECT bank, post(id), count(*) OVER (PARTITION BY bank ORDER BY id) FROM pending) s WHERE bank = 1
SELECT * FROM (SELECT id, post(id), count(*) OVER (ORDER BY id) FROM pending) s WHERE id = 3
SELECT * FROM (SELECT id, generate_series(1, post(id)) n FROM pending) s WHERE id = 2 AND n = 1
SELECT * FROM (SELECT id, post(id) FROM pending UNION SELECT id, post(-id) FROM approved) s WHERE id = 2
SELECT (SELECT n FROM (SELECT priority, post(id) n FROM pending) s WHERE s.priority = a.id) FROM approved a
-- A function in FROM runs once for each set of arguments.
SELECT id FROM pending a WHERE EXISTS (SELECT FROM post(7) result WHERE result > a.id)
SELECT (SELECT result + a.id FROM post(7) result) FROM pending a
SELECT (SELECT count(*) FROM generate_series(1, post(7)) n WHERE n > a.id) FROM pending a
SELECT a.id FROM pending a LEFT JOIN (pending b CROSS JOIN post(7)) ON a.id = b.id
SELECT a.id FROM pending a LEFT JOIN (pending b CROSS JOIN (SELECT post(7)) s) ON a.id = b.id
SELECT * FROM pending p, post(p.id) WHERE priority < 3
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n, post(3) last WHERE i < last) SELECT * FROM n
-- An item of WITH computes the rows that are read.
WITH p AS (SELECT post(id) FROM pending) SELECT * FROM p LIMIT 1
WITH p AS (SELECT post(id) FROM pending) SELECT EXISTS (SELECT FROM p)
WITH p AS (SELECT post(id) n FROM pending) SELECT post(-n) FROM p
WITH p AS (SELECT post(id) n FROM pending) SELECT * FROM p WHERE n = 2
WITH p AS (SELECT post(id) FROM pending) SELECT 1
WITH p AS (SELECT post(id) n FROM pending), q AS (SELECT * FROM p) SELECT * FROM q LIMIT 2
WITH p AS (SELECT post(id) n FROM pending) SELECT (SELECT count(*) FROM p WHERE n > a.id) FROM approved a
WITH p AS (SELECT post(id) n FROM pending) SELECT (SELECT n FROM p LIMIT 1), (SELECT count(*) FROM p)
WITH p AS (SELECT post(7) n) SELECT EXISTS (SELECT FROM p), (SELECT n FROM p LIMIT 1)
SELECT (WITH p AS (SELECT post(a.id + id) FROM pending) SELECT * FROM p LIMIT 1) FROM approved a
WITH p AS MATERIALIZED (SELECT 6 / (3 - id) FROM pending) SELECT * FROM p LIMIT 2
WITH p AS (SELECT 6 / (3 - id) FROM pending) SELECT (SELECT * FROM p LIMIT 1), EXISTS (SELECT FROM p)
WITH p AS (SELECT 6 / (3 - id) FROM pending) SELECT (SELECT * FROM p LIMIT 1), (SELECT count(*) FROM p)
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT 2 * i FROM n) SELECT i FROM n WHERE i > 4 AND EXISTS (SELECT FROM n) LIMIT 1
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT post(i + 1) FROM n) SELECT i FROM n LIMIT 3
unsupported: WITH p AS (SELECT post(id) n FROM pending) SELECT (SELECT n FROM p LIMIT 1), EXISTS (SELECT FROM p)
-- A routine computes the rows that it reads.
SELECT post_first()
DO $$ DECLARE result int; BEGIN SELECT post(id) INTO result FROM pending; END $$
DO $$ DECLARE result int; BEGIN EXECUTE 'SELECT post(id) FROM pending' INTO result; END $$
DO $$ BEGIN PERFORM post(id) FROM pending; END $$
DO $$ DECLARE result int; BEGIN WITH changed AS (UPDATE pending SET bank = bank RETURNING id) SELECT post(0) INTO result FROM changed; END $$
DO $$ DECLARE result int; BEGIN WITH added AS (INSERT INTO approved SELECT 9 WHERE post(9) < 0) SELECT post(0) INTO result FROM pending; END $$
SELECT post_changed()
SELECT post_until(10, 1)
SELECT post_until(60, 11)
SELECT post_until(70, 0)
unsupported: SELECT post_until(11, 10)
unsupported: DO $$ DECLARE result int; BEGIN FOR result IN SELECT post(id) FROM pending LOOP EXIT; END LOOP; END $$
-- The values of a row are computed in the order of the table's columns.
INSERT INTO results (third, first) VALUES (post(3), post(1)) RETURNING *
UPDATE results SET third = post(3), first = post(1) WHERE third = 3 RETURNING *
