-- An aggregate removes the rows that leave its frame. Without that, the large queries would not end for hours.
CREATE TABLE entries (id int PRIMARY KEY, amount numeric, quantity int)
INSERT INTO entries VALUES (1, 1.500, 1), (2, 2, NULL), (3, NULL, 3), (4, 4.25, 4), (5, 5.25, NULL), (6, 6, NULL), (7, NULL, NULL), (8, NULL, 8), (9, 0.1, 9), (10, -0.1, -9), (11, 3, 2)
SELECT id, sum(amount) OVER w, avg(amount) OVER w, variance(amount) OVER w, count(amount) OVER w, count(*) OVER w, sum(quantity) OVER w, avg(quantity) OVER w, stddev(quantity) OVER w, max(amount) OVER w FROM entries WINDOW w AS (ORDER BY id ROWS 1 PRECEDING)
SELECT id, sum(amount) OVER w, var_pop(amount) OVER w, sum(quantity) FILTER (WHERE id % 2 = 0) OVER w, array_agg(id) OVER w FROM entries WINDOW w AS (ORDER BY id / 2 GROUPS BETWEEN CURRENT ROW AND 2 FOLLOWING)
SELECT id, sum(amount) OVER (ORDER BY id ROWS BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING) FROM entries
SELECT sum(total), sum(row_count) FROM (SELECT sum(n * 0.25) OVER w AS total, count(*) OVER w AS row_count FROM generate_series(1, 200000) n WINDOW w AS (ORDER BY n ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)) s
SELECT sum(total) FROM (SELECT sum(n) OVER (ORDER BY n RANGE 49999 PRECEDING) AS total FROM generate_series(1, 100000) n) s
