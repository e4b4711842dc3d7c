-- A deferred check survives the schema changes of its transaction, also inside a routine.
CREATE TABLE parents (id int PRIMARY KEY)
CREATE TABLE children (parent_id int CONSTRAINT old_key REFERENCES parents DEFERRABLE INITIALLY DEFERRED)
DO $$ BEGIN INSERT INTO children VALUES (1); ALTER TABLE children RENAME CONSTRAINT old_key TO new_key; END $$
DO $$ BEGIN INSERT INTO children VALUES (1); ALTER TABLE children RENAME TO renamed; END $$
DO $$ BEGIN INSERT INTO children VALUES (1); ALTER TABLE parents RENAME TO renamed; CREATE TABLE parents AS SELECT 1 AS id; END $$
DO $$ BEGIN INSERT INTO children VALUES (1); ALTER TABLE children RENAME TO renamed; CREATE TABLE children (parent_id int CONSTRAINT old_key REFERENCES parents); END $$
DO $$ BEGIN INSERT INTO children VALUES (1); BEGIN INSERT INTO parents VALUES (1); CREATE TABLE notes (id int); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN NULL; END; END $$
SELECT * FROM children
DO $$ BEGIN INSERT INTO children VALUES (1); ALTER TABLE children RENAME TO renamed; INSERT INTO parents VALUES (1); END $$
SELECT * FROM renamed
DO $$ BEGIN DELETE FROM parents; ALTER TABLE renamed RENAME TO children; END $$
ALTER TABLE renamed RENAME TO children
BEGIN
INSERT INTO children VALUES (2)
CREATE TABLE unrelated (id int)
DO $$ BEGIN INSERT INTO parents VALUES (2); END $$
COMMIT
SELECT * FROM children
-- A foreign key to the own partitioned table is enforced in each partition.
CREATE TABLE payments (id bigint PRIMARY KEY, refund_of bigint) PARTITION BY RANGE (id)
CREATE TABLE payments_1 PARTITION OF payments FOR VALUES FROM (0) TO (10)
CREATE TABLE payments_2 PARTITION OF payments FOR VALUES FROM (10) TO (20)
INSERT INTO payments VALUES (1, NULL), (2, NULL), (11, 1), (12, NULL), (13, 12)
ALTER TABLE payments ADD CONSTRAINT refund FOREIGN KEY (refund_of) REFERENCES payments ON UPDATE CASCADE ON DELETE SET NULL
UPDATE payments SET id = 3 WHERE id = 1
SELECT * FROM payments
DROP TABLE payments_1
ALTER TABLE payments DROP CONSTRAINT refund
ALTER TABLE payments_2 ADD FOREIGN KEY (refund_of) REFERENCES payments ON DELETE SET NULL
DELETE FROM payments WHERE id IN (3, 12)
SELECT * FROM payments
CREATE TABLE orders (id int PRIMARY KEY, original int) PARTITION BY RANGE (id)
CREATE TABLE orders_1 PARTITION OF orders (FOREIGN KEY (original) REFERENCES orders ON DELETE CASCADE) FOR VALUES FROM (0) TO (10)
INSERT INTO orders VALUES (1, NULL), (2, 1)
DELETE FROM orders WHERE id = 1
SELECT * FROM orders
-- A foreign key ends with its unique key, also if the statement adds an equal one.
ALTER TABLE parents DROP CONSTRAINT parents_pkey, ADD UNIQUE (id)
BEGIN
ALTER TABLE parents DROP CONSTRAINT parents_pkey CASCADE, ADD PRIMARY KEY (id)
SELECT conname FROM pg_constraint WHERE conrelid = 'children'::regclass
ROLLBACK
-- CASCADE belongs to its command.
ALTER TABLE parents ADD note text
ALTER TABLE parents DROP COLUMN note CASCADE, DROP CONSTRAINT parents_pkey
-- A key to the own partitioned table is verified after all partitions have changed.
CREATE TABLE refunds (id int PRIMARY KEY, note text, original int) PARTITION BY RANGE (id)
CREATE TABLE refunds_1 PARTITION OF refunds FOR VALUES FROM (0) TO (10)
CREATE TABLE refunds_2 PARTITION OF refunds FOR VALUES FROM (10) TO (20)
INSERT INTO refunds VALUES (1, '', 11), (11, '', 1)
ALTER TABLE refunds DROP COLUMN note, ADD FOREIGN KEY (original) REFERENCES refunds
ALTER TABLE refunds ALTER original TYPE bigint
DO $$ BEGIN ALTER TABLE refunds ALTER original TYPE bigint USING original + 1; EXCEPTION WHEN foreign_key_violation THEN RAISE division_by_zero; END $$
SELECT * FROM refunds
SELECT count(*) FROM pg_constraint WHERE contype = 'f' AND NOT convalidated AND connamespace = 'script'::regnamespace
-- A mode of SET CONSTRAINTS cannot follow a rename.
BEGIN
SET CONSTRAINTS old_key IMMEDIATE
unsupported: ALTER TABLE children RENAME CONSTRAINT old_key TO new_key
ROLLBACK
