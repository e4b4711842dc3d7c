-- A stored literal keeps the time zone of its definition, however it is quoted.
SET timezone = 'Asia/Tokyo'
CREATE VIEW periods AS SELECT E'2024-01-01'::timestamptz AS a, U&'2024-01-0\0032'::timestamptz AS b, U&'2024-01-0!0033' UESCAPE '!'::timestamptz AS c, $$2024-01-04$$::timestamptz AS d, timestamptz e'2024-01-05' AS e, timestamptz '2024-01-06' AS f
CREATE FUNCTION get_start(start_time timestamptz DEFAULT E'2024-01-01') RETURNS timestamptz LANGUAGE sql AS 'SELECT start_time'
CREATE TABLE orders (id int, created_at timestamptz, count int DEFAULT 0)
CREATE UNIQUE INDEX ON orders (id) WHERE created_at >= '2024-01-01'
INSERT INTO orders VALUES (1, '2025-01-01') ON CONFLICT (id) WHERE created_at >= '2024-01-01' DO NOTHING
INSERT INTO orders VALUES (1, '2025-01-01') ON CONFLICT (id) WHERE created_at >= '2024-01-01' DO NOTHING
SET timezone = 'Pacific/Auckland'
SELECT *, get_start() FROM periods
INSERT INTO orders VALUES (1, '2025-01-01') ON CONFLICT (id) WHERE created_at >= '2024-01-01' DO NOTHING
INSERT INTO orders VALUES (1, '2025-01-01') ON CONFLICT (id) WHERE created_at >= '2023-12-31 15:00Z' DO UPDATE SET count = orders.count + 1
INSERT INTO orders SELECT 1, now() WHERE false ON CONFLICT (id) WHERE created_at >= '2020-01-01 00:00Z' DO NOTHING
DO $$ BEGIN INSERT INTO orders VALUES (1, now()) ON CONFLICT (id) WHERE id > 0 AND created_at >= '2024-01-01 00:00+09' DO UPDATE SET count = orders.count + 1; END $$
SELECT * FROM orders
CREATE SEQUENCE numbers
CREATE TABLE limits (id int DEFAULT nextval(E'numbers'), amount int CHECK (amount < E'30'))
ALTER TABLE limits ALTER amount TYPE numeric
INSERT INTO limits (amount) VALUES (29.5) RETURNING *
INSERT INTO limits (amount) VALUES (30)
