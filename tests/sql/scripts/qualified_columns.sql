-- The schema in a column reference selects among relations of one name.
CREATE SCHEMA other
CREATE TABLE payments (id int PRIMARY KEY, amount int)
CREATE TABLE other.payments (id int PRIMARY KEY)
CREATE VIEW totals AS SELECT sum(amount) AS total FROM payments
CREATE VIEW other.totals AS SELECT count(*) AS total FROM other.payments
INSERT INTO payments VALUES (1, 10), (2, 20), (3, 30)
INSERT INTO other.payments VALUES (1)
SELECT id FROM payments WHERE NOT EXISTS (SELECT 1 FROM other.payments WHERE other.payments.id = script.payments.id)
SELECT (SELECT script.totals.total - other.totals.total FROM other.totals) FROM totals
SELECT script.payments.*, other.payments.* FROM payments LEFT JOIN other.payments ON other.payments.id = script.payments.id
UPDATE payments SET amount = 0 FROM other.payments WHERE other.payments.id = script.payments.id RETURNING script.payments.id
INSERT INTO payments VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET amount = script.payments.amount + 1 RETURNING script.payments.amount
DELETE FROM payments WHERE EXISTS (SELECT 1 FROM other.payments WHERE other.payments.id = script.payments.id)
SELECT * FROM payments
SELECT pg_catalog.pg_type.typname FROM pg_type WHERE oid = 23
SELECT information_schema.tables.table_name FROM information_schema.tables WHERE table_schema = 'other'
SELECT other.payments.id FROM payments
SELECT other.payments.* FROM payments
SELECT script.payments.id FROM payments payments
SELECT payments.id FROM payments, other.payments
SELECT 1 FROM payments, script.payments
SELECT 1 FROM payments, other.payments payments
WITH payments AS (SELECT 1 AS id) SELECT script.payments.id FROM payments
CREATE VIEW pairs AS SELECT script.payments.*, other.payments.id AS other_id FROM payments, other.payments
ALTER TABLE payments ADD COLUMN note text
ALTER TABLE other.payments ADD COLUMN note text
SELECT * FROM pairs
SELECT pg_get_viewdef('pairs'::regclass) LIKE '%note%'
