CREATE ROLE clerk
CREATE ROLE builder
GRANT USAGE ON SCHEMA script TO clerk, builder
GRANT CREATE ON SCHEMA script TO builder
CREATE TABLE payments (day int, id int, card text, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)
CREATE TABLE payments_1 PARTITION OF payments FOR VALUES FROM (1) TO (2)
CREATE TABLE payments_2 PARTITION OF payments FOR VALUES FROM (2) TO (3)
CREATE SEQUENCE numbers
INSERT INTO payments VALUES (1, 1, 'a'), (2, 1, 'b')
GRANT SELECT (day, id), INSERT, UPDATE (day) ON payments TO clerk
GRANT SELECT ON payments_2 TO builder
-- A partition has its own privileges.
SET ROLE clerk
SELECT day, id FROM payments
SELECT id FROM payments WHERE day = 1 AND id = 1
SELECT card FROM payments WHERE day = 1 AND id = 1
SELECT id FROM payments_1
INSERT INTO payments VALUES (1, 2, 'c')
INSERT INTO payments_1 VALUES (1, 3, 'c')
UPDATE payments SET day = 2 WHERE day = 1 AND id = 2
DELETE FROM payments WHERE day = 1 AND id = 1
TRUNCATE payments
SET ROLE builder
SELECT card FROM payments_2
SELECT card FROM payments WHERE day = 2
DELETE FROM payments_2
CREATE TABLE payments_3 PARTITION OF payments FOR VALUES FROM (3) TO (4)
ALTER TABLE payments DETACH PARTITION payments_1
DROP TABLE payments_1
CREATE TABLE own_payments (day int, id int, card text, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)
CREATE TABLE own_payments_1 PARTITION OF own_payments FOR VALUES FROM (1) TO (2)
INSERT INTO own_payments_1 VALUES (1, 1, 'd')
RESET ROLE
ALTER TABLE payments DETACH PARTITION payments_2
SET ROLE builder
SELECT card FROM payments_2
ALTER TABLE own_payments ATTACH PARTITION payments_2 FOR VALUES FROM (2) TO (3)
ALTER TABLE own_payments ADD note text
RESET ROLE
ALTER TABLE own_payments_1 OWNER TO clerk
SET ROLE builder
ALTER TABLE own_payments ADD amount int
ALTER TABLE own_payments DETACH PARTITION own_payments_1
ALTER TABLE own_payments ADD amount int
-- A schema statement evaluates expressions with the privileges of its role.
CREATE TABLE own_rows (id int)
INSERT INTO own_rows VALUES (1)
ALTER TABLE own_rows ADD number bigint DEFAULT nextval('numbers')
ALTER TABLE own_rows ALTER id TYPE bigint USING nextval('numbers'::regclass)
RESET ROLE
GRANT USAGE ON numbers TO builder
SET ROLE builder
ALTER TABLE own_rows ADD number bigint DEFAULT nextval('numbers')
SELECT * FROM own_rows
-- Prepared statements, cursors and sequences.
RESET ROLE
PREPARE read_cards AS SELECT card FROM payments; EXECUTE read_cards
SET LOCAL ROLE clerk; EXECUTE read_cards
SET ROLE clerk
DEALLOCATE read_cards
BEGIN; DECLARE ids CURSOR FOR SELECT id FROM payments; FETCH ALL FROM ids
ROLLBACK
BEGIN; DECLARE cards CURSOR FOR SELECT card FROM payments; FETCH ALL FROM cards
ROLLBACK
SELECT last_value FROM numbers
RESET ROLE
DROP OWNED BY clerk, builder
DROP ROLE clerk, builder
