-- One statement per line, run on both servers after query_schema.sql. A final ORDER BY decides the whole order.
-- Joins.
SELECT * FROM query_banks JOIN query_accounts USING (bank_id)
SELECT * FROM query_banks NATURAL FULL JOIN query_accounts
SELECT * FROM query_banks b RIGHT JOIN query_accounts a USING (bank_id) LEFT JOIN query_entries e USING (account_id)
SELECT j.* FROM (query_banks JOIN query_accounts USING (bank_id)) j (x, y)
SELECT b.name, s.name FROM query_banks b LEFT JOIN query_banks s ON s.bank_id = b.sponsor_id AND s.country = 'CN'
SELECT * FROM query_log l FULL JOIN query_banks b ON l.key = b.bank_id AND l.note > 'a'
SELECT * FROM query_banks b LEFT JOIN (query_accounts a JOIN query_entries e USING (account_id)) ON a.bank_id = b.bank_id AND e.amount > 4
SELECT * FROM query_banks b LEFT JOIN (SELECT bank_id, 1 AS one FROM query_accounts) a USING (bank_id) WHERE one IS NULL
SELECT b.name, e.entry_id FROM query_banks b, query_accounts a, query_entries e WHERE a.bank_id = b.bank_id AND e.account_id = a.account_id AND b.name = 'second'
SELECT a.account_id, e.entry_id FROM query_accounts a JOIN query_entries e USING (account_id) ORDER BY a.account_id, e.entry_id DESC LIMIT 7
SELECT b.name, top.* FROM query_banks b LEFT JOIN LATERAL (SELECT account_id FROM query_accounts a WHERE a.bank_id = b.bank_id ORDER BY balance DESC LIMIT 2) top ON true
SELECT bank_id, n FROM query_banks, generate_series(1, bank_id) n
SELECT count(*) FROM query_banks a CROSS JOIN query_banks b WHERE a.country = b.country
SELECT * FROM query_banks b JOIN query_log l ON b.country = l.note OR l.key < b.bank_id
SELECT * FROM query_banks, query_banks
SELECT bank_id FROM query_banks, query_accounts
SELECT 1 FROM query_banks b, query_accounts a JOIN query_entries e ON b.bank_id = 1
SELECT 1 FROM query_banks b, (SELECT b.name) s
SELECT 1 FROM query_banks b RIGHT JOIN LATERAL (SELECT b.name) s ON true
SELECT 1 FROM query_banks JOIN query_log USING (name)
SELECT 1 FROM query_banks JOIN query_accounts USING (bank_id, bank_id)
SELECT 1 FROM query_banks b (a, b, c, d, e)
SELECT query_banks.name FROM query_banks b
SELECT public.query_banks.name FROM query_banks
SELECT relname, name FROM pg_class JOIN query_banks ON relname = 'query_banks' AND bank_id = relnatts
-- Subqueries.
SELECT name, (SELECT sum(balance) FROM query_accounts a WHERE a.bank_id = b.bank_id) FROM query_banks b
SELECT name FROM query_banks b WHERE NOT EXISTS (SELECT FROM query_log WHERE key = b.bank_id)
SELECT name FROM query_banks WHERE bank_id IN (SELECT key FROM query_log)
SELECT name, bank_id NOT IN (SELECT key FROM query_log), sponsor_id IN (SELECT key FROM query_log WHERE key > 0) FROM query_banks
SELECT bank_id > ALL (SELECT key FROM query_log WHERE key < 3), bank_id <> ANY (SELECT sponsor_id FROM query_banks) FROM query_banks
SELECT key, note, (key, note) IN (VALUES (1, 'a'), (2, 'b'), (3, 'c')), (key, note) NOT IN (SELECT 101, NULL::text) FROM query_log
SELECT * FROM query_entries WHERE (account_id, entry_id) IN (SELECT account_id, max(entry_id) FROM query_entries GROUP BY 1)
SELECT note FROM query_accounts WHERE account_id = (SELECT max(account_id) FROM query_entries)
SELECT (SELECT note FROM query_accounts WHERE account_id = 100 + bank_id) FROM query_banks
SELECT ARRAY(SELECT amount FROM query_entries e WHERE e.account_id = a.account_id ORDER BY entry_id) FROM query_accounts a
SELECT bank_id, (SELECT count(*) FROM query_banks b WHERE b.sponsor_id = a.bank_id) FROM query_accounts a GROUP BY bank_id
SELECT (SELECT count(*) FROM query_banks b WHERE b.sponsor_id = a.account_id) FROM query_accounts a GROUP BY bank_id
SELECT (SELECT bank_id FROM query_banks)
SELECT (SELECT bank_id, name FROM query_banks)
SELECT (SELECT 1) BETWEEN 0 AND (SELECT 2), CASE WHEN false THEN (SELECT bank_id FROM query_banks) END
SELECT name FROM query_banks ORDER BY 1 LIMIT (SELECT 2)
SELECT entry_id FROM query_entries WHERE (account_id, entry_id) > (102, 15) ORDER BY account_id, entry_id LIMIT 4
SELECT (key, note) <= (2, 'a'), (key, note) <> (1, 'a'), (key, note) IS DISTINCT FROM (2, NULL), (key, note) IN ((1, 'a'), (2, 'b')) FROM query_log
-- WITH.
WITH totals AS (SELECT account_id, sum(amount) AS total FROM query_entries GROUP BY 1) SELECT * FROM totals WHERE total = (SELECT max(total) FROM totals)
WITH a (x) AS MATERIALIZED (SELECT 1, 2), b AS (SELECT x + 1 AS y FROM a) SELECT * FROM a, b
WITH RECURSIVE tree AS (SELECT bank_id, name::text AS path FROM query_banks WHERE sponsor_id IS NULL UNION ALL SELECT b.bank_id, path || '/' || name FROM tree JOIN query_banks b ON b.sponsor_id = tree.bank_id) SELECT * FROM tree
WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n) SELECT * FROM n LIMIT 5
WITH RECURSIVE n (i) AS (SELECT 0 UNION SELECT (i + 3) % 7 FROM n) SELECT * FROM n
WITH RECURSIVE n (i) AS (SELECT 0 UNION SELECT i + 1.5 FROM n WHERE i < 3) SELECT * FROM n
WITH RECURSIVE n (i) AS (SELECT i FROM n UNION SELECT 1) SELECT * FROM n
WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT max(i) FROM n) SELECT * FROM n
SELECT (WITH own AS (SELECT account_id FROM query_accounts a WHERE a.bank_id = b.bank_id) SELECT count(*) FROM own x, own y) FROM query_banks b
WITH a AS (SELECT 1), a AS (SELECT 2) SELECT 1
WITH a (x, y) AS (SELECT 1) SELECT 1
WITH unused AS (SELECT 1 / 0) SELECT 1
WITH token AS (SELECT gen_random_uuid() AS id) SELECT count(DISTINCT id) FROM query_banks, token
-- Set operations, DISTINCT and VALUES.
SELECT key FROM query_log UNION SELECT bank_id FROM query_banks UNION SELECT 2.5 ORDER BY 1 DESC
SELECT key FROM query_log INTERSECT ALL SELECT sponsor_id FROM query_banks
SELECT key FROM query_log EXCEPT ALL SELECT bank_id FROM query_banks
SELECT key, note FROM query_log EXCEPT SELECT 2, NULL
(SELECT name FROM query_banks ORDER BY 1 LIMIT 1) UNION ALL (SELECT 'x') UNION ALL SELECT country FROM query_banks
SELECT * FROM (SELECT account_id, amount FROM query_entries UNION ALL SELECT account_id, -amount FROM query_entries) legs WHERE account_id = 103
SELECT 1 UNION SELECT 1, 2
SELECT 1 UNION SELECT true
SELECT DISTINCT country FROM query_banks ORDER BY country
SELECT DISTINCT ON (account_id) account_id, entry_id FROM query_entries ORDER BY account_id, posted_at DESC, entry_id
SELECT DISTINCT ON (amount) account_id FROM query_entries ORDER BY entry_id
SELECT DISTINCT name FROM query_banks ORDER BY bank_id
VALUES (1, 'a'), (2.5, NULL) ORDER BY 1 DESC
VALUES (1), (1, 2)
SELECT amount FROM query_entries ORDER BY amount OFFSET 1 FETCH FIRST 4 ROWS WITH TIES
-- Aggregates.
SELECT account_id, count(DISTINCT amount), sum(amount) FILTER (WHERE amount > 0), avg(DISTINCT amount), bool_and(amount > -3), every(entry_id > 1) FROM query_entries GROUP BY 1
SELECT string_agg(name, ', ' ORDER BY name DESC), array_agg(DISTINCT country), array_agg(sponsor_id ORDER BY bank_id) FROM query_banks
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY amount), mode() WITHIN GROUP (ORDER BY amount DESC) FROM query_entries
SELECT account_id, amount > 0, sum(amount), grouping(account_id, amount > 0) FROM query_entries GROUP BY ROLLUP (account_id, amount > 0)
SELECT country, sponsor_id, count(*) FROM query_banks GROUP BY CUBE (country, sponsor_id) HAVING country IS NULL
SELECT key, note, count(*) FROM query_log WHERE key > 1000 GROUP BY GROUPING SETS ((key, note), (), ())
SELECT b.name, count(a.account_id) FROM query_banks b LEFT JOIN query_accounts a USING (bank_id) GROUP BY b.bank_id
SELECT min(a.account_id) FROM query_accounts a JOIN query_entries e USING (account_id) WHERE amount = 6
SELECT 1, count(*) FROM query_banks GROUP BY ROLLUP (1)
SELECT sum(count(*)) FROM query_banks
SELECT 1 FROM query_banks WHERE count(*) > 1
SELECT array_agg(DISTINCT name ORDER BY bank_id) FROM query_banks
-- Windows.
SELECT entry_id, row_number() OVER w, rank() OVER (ORDER BY amount), dense_rank() OVER (ORDER BY amount DESC), ntile(3) OVER w FROM query_entries WINDOW w AS (PARTITION BY account_id ORDER BY entry_id)
SELECT entry_id, lag(amount) OVER w, lead(amount, 2, 0) OVER w, first_value(amount) OVER w, nth_value(amount, 2) OVER w, last_value(amount) OVER (w ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM query_entries WINDOW w AS (PARTITION BY account_id ORDER BY entry_id)
SELECT entry_id, sum(amount) OVER (ORDER BY posted_at), count(*) OVER (), avg(amount) FILTER (WHERE amount > 0) OVER (PARTITION BY account_id) FROM query_entries
SELECT entry_id, sum(amount) OVER (ORDER BY posted_at RANGE BETWEEN interval '2 hours' PRECEDING AND interval '1 hour' FOLLOWING), count(*) OVER (ORDER BY amount DESC RANGE 1 PRECEDING) FROM query_entries
SELECT entry_id, sum(entry_id) OVER (ORDER BY amount GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE TIES), max(amount) OVER (ORDER BY entry_id ROWS 3 PRECEDING EXCLUDE CURRENT ROW) FROM query_entries
SELECT account_id, sum(sum(amount)) OVER (ORDER BY account_id) FROM query_entries GROUP BY 1
SELECT account_id, lag(note) OVER (ORDER BY account_id) FROM query_accounts
SELECT sum(amount) OVER (ROWS -1 PRECEDING) FROM query_entries
SELECT ntile(0) OVER () FROM query_banks
SELECT rank() FROM query_banks
SELECT rank() OVER missing FROM query_banks
SELECT 1 FROM query_banks WHERE rank() OVER () = 1
-- Set-returning functions.
SELECT * FROM generate_series(10, 1, -4) WITH ORDINALITY AS g (value, position)
SELECT * FROM generate_series(1.5, 4), generate_series(timestamp '2026-01-31', '2026-04-30', '1 month') AS day
SELECT * FROM unnest(ARRAY[1, 2, 3], ARRAY['a', 'b']) AS u (number, letter)
SELECT bank_id, generate_series(1, bank_id), unnest(ARRAY['x', 'y']) FROM query_banks
SELECT * FROM generate_series(9223372036854775806, 9223372036854775807)
SELECT generate_series(1, 3, 0)
SELECT * FROM lower('A'), abs(-1) AS magnitude
SELECT 1 WHERE generate_series(1, 2) = 1
-- Locking clauses.
SELECT name, account_id FROM query_banks b JOIN query_accounts a USING (bank_id) FOR UPDATE OF a FOR SHARE OF b
SELECT name FROM query_banks b LEFT JOIN query_accounts a USING (bank_id) FOR UPDATE
SELECT name FROM query_banks b FOR UPDATE OF a
SELECT * FROM (SELECT name FROM query_banks ORDER BY bank_id LIMIT 2) s FOR UPDATE
