-- Equal expressions of one select list, as grouping keys and as sort keys.
CREATE TABLE rates (id int PRIMARY KEY, amount int)
INSERT INTO rates VALUES (1, 10), (2, 10), (3, 20)
SELECT id AS a, id AS b FROM rates GROUP BY a, ROLLUP (b)
SELECT id AS a, id AS b, count(*) FROM rates GROUP BY ROLLUP (a), b
SELECT amount AS a, amount AS b, sum(id) FROM rates GROUP BY CUBE (a, b)
SELECT amount + 1 AS a, amount + 1 AS b, sum(id) FROM rates GROUP BY GROUPING SETS ((1), (2))
SELECT amount AS a, amount AS b, amount + 1 FROM rates GROUP BY a, ROLLUP (b)
SELECT id AS a, id AS b, amount FROM rates GROUP BY b, a HAVING id > 1
SELECT amount, amount FROM rates GROUP BY ROLLUP (amount)
CREATE SEQUENCE numbers
SELECT nextval('numbers'), nextval('numbers') FROM rates ORDER BY 1
SELECT nextval('numbers') + 100, nextval('numbers') AS key FROM rates ORDER BY key DESC LIMIT 2
SELECT nextval('numbers'), nextval('numbers') FROM rates ORDER BY 1, 2
SELECT nextval('numbers'), nextval('numbers') FROM rates ORDER BY amount, id
SELECT nextval('numbers'), nextval('numbers'), count(*) OVER () FROM rates GROUP BY amount ORDER BY 1
SELECT bool_and(a = b) FROM (SELECT gen_random_uuid() AS a, gen_random_uuid() AS b FROM rates ORDER BY a) AS pairs
SELECT b FROM (SELECT nextval('numbers') AS a, nextval('numbers') AS b FROM rates ORDER BY a) AS pairs
SELECT currval('numbers')
