CREATE TABLE instructions (id int PRIMARY KEY, is_settled bool)
INSERT INTO instructions SELECT n, false FROM generate_series(1, 5) n
-- ROLLBACK TO closes the held cursors of its savepoint, and no others.
DECLARE earlier CURSOR WITH HOLD FOR SELECT 1
BEGIN
DECLARE kept CURSOR WITH HOLD FOR SELECT 2
SAVEPOINT attempt
INSERT INTO instructions VALUES (9, false)
DECLARE undone CURSOR WITH HOLD FOR SELECT id FROM instructions
ROLLBACK TO attempt
COMMIT
FETCH ALL undone
FETCH ALL kept
FETCH ALL earlier
CLOSE ALL
-- A locking cursor returns the rows that its transaction has not changed.
BEGIN
DECLARE pending CURSOR FOR SELECT id FROM instructions ORDER BY id FOR UPDATE
FETCH pending
UPDATE instructions SET is_settled = true WHERE id = 1
FETCH pending
UPDATE instructions SET is_settled = true WHERE id IN (2, 4) RETURNING id
FETCH pending
SAVEPOINT attempt
unsupported: FETCH pending
ROLLBACK TO attempt
COMMIT
BEGIN
UPDATE instructions SET is_settled = false WHERE id = 1
DECLARE pending CURSOR FOR SELECT id FROM instructions ORDER BY id FOR UPDATE SKIP LOCKED
FETCH pending
DELETE FROM instructions WHERE id IN (1, 3)
FETCH pending
unsupported: FETCH pending
ROLLBACK
SELECT * FROM instructions ORDER BY id
-- The same holds over a view or a subquery, and for a change that leaves equal values.
CREATE VIEW all_instructions AS SELECT * FROM instructions
BEGIN
DECLARE pending CURSOR FOR SELECT id FROM all_instructions ORDER BY id DESC FOR UPDATE
FETCH pending
DELETE FROM instructions WHERE id IN (5, 3)
FETCH pending
unsupported: FETCH pending
ROLLBACK
BEGIN
UPDATE instructions SET is_settled = false WHERE id = 1
DECLARE pending CURSOR FOR SELECT id FROM (SELECT * FROM all_instructions ORDER BY -id) source ORDER BY id FOR UPDATE
FETCH pending
SAVEPOINT attempt
UPDATE instructions SET is_settled = is_settled WHERE id = 2
ROLLBACK TO attempt
SELECT id FROM instructions WHERE id = 2 FOR UPDATE
UPDATE instructions SET is_settled = is_settled WHERE id = 3
FETCH pending
unsupported: FETCH pending
ROLLBACK
-- A volatile function in a cursor misses no write of its transaction.
CREATE TABLE balances (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id)
CREATE TABLE low_balances PARTITION OF balances FOR VALUES FROM (0) TO (100)
INSERT INTO balances SELECT n, 100 FROM generate_series(1, 5) n
CREATE FUNCTION get_stable_amount(n int) RETURNS int STABLE LANGUAGE sql AS 'SELECT amount FROM balances WHERE id = n'
CREATE FUNCTION get_amount(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN get_stable_amount(n); END'
CREATE FUNCTION list_amounts() RETURNS SETOF int LANGUAGE sql AS 'SELECT amount FROM balances'
BEGIN
DECLARE amounts CURSOR FOR SELECT get_amount(id) FROM instructions ORDER BY id
DECLARE stable_amounts CURSOR FOR SELECT get_stable_amount(id) FROM instructions ORDER BY id
DECLARE listed_amounts CURSOR FOR SELECT * FROM list_amounts()
FETCH amounts
FETCH listed_amounts
UPDATE instructions SET is_settled = true WHERE id = 1
FETCH amounts
SAVEPOINT attempt
UPDATE balances SET amount = 1
ROLLBACK TO attempt
FETCH amounts
UPDATE balances SET amount = 0
FETCH ALL stable_amounts
FETCH ALL listed_amounts
SAVEPOINT attempt
unsupported: FETCH amounts
ROLLBACK TO attempt
COMMIT
BEGIN
UPDATE balances SET amount = 1 WHERE id = 1
DECLARE funded CURSOR FOR SELECT id FROM instructions WHERE get_amount(id) > 0
FETCH funded
UPDATE low_balances SET amount = 1 WHERE id = 5
unsupported: FETCH funded
ROLLBACK
BEGIN
DECLARE amounts CURSOR FOR SELECT get_amount(id) FROM instructions
TRUNCATE balances
unsupported: FETCH amounts
ROLLBACK
SELECT * FROM balances ORDER BY id
-- A row that a write only locks, a new table and a new index change nothing that a cursor reads.
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
CREATE TRIGGER skip_row BEFORE UPDATE OR DELETE ON instructions FOR EACH ROW WHEN (OLD.id > 2) EXECUTE FUNCTION skip_row()
BEGIN
DECLARE pending CURSOR FOR SELECT id FROM instructions ORDER BY id FOR UPDATE
DECLARE amounts CURSOR FOR SELECT get_amount(id) FROM instructions ORDER BY id
FETCH pending
FETCH amounts
INSERT INTO instructions (id) VALUES (2) ON CONFLICT (id) DO UPDATE SET is_settled = true WHERE instructions.id < 0
UPDATE instructions SET is_settled = true WHERE id = 3
DELETE FROM instructions WHERE id = 4
CREATE TABLE report (id int)
CREATE TABLE copied_balances AS SELECT * FROM balances
CREATE INDEX ON report (id)
FETCH ALL pending
FETCH ALL amounts
COMMIT
-- A new table can hide the one that the function has read.
CREATE SCHEMA other
BEGIN
SET LOCAL search_path = other, script
DECLARE amounts CURSOR FOR SELECT get_amount(id) FROM instructions ORDER BY id
FETCH amounts
CREATE TABLE balances (id int, amount int)
unsupported: FETCH amounts
ROLLBACK
-- Later rows would be computed with another role, time zone or definition.
CREATE TABLE batches AS SELECT n AS id, timestamptz '2020-01-01 00:00Z' AS sent FROM generate_series(1, 3) n
CREATE TABLE batch_numbers AS SELECT generate_series(1, 3) AS id
CREATE FUNCTION get_rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'
CREATE FUNCTION get_fee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN get_rate(); END'
CREATE FUNCTION count_overrides() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM overrides); EXCEPTION WHEN undefined_table THEN RETURN -1; END'
BEGIN; CREATE ROLE batch_clerk; DECLARE fees CURSOR FOR SELECT get_fee() FROM batches; DECLARE plain CURSOR FOR SELECT id FROM batch_numbers
FETCH fees
SET LOCAL ROLE batch_clerk; SET LOCAL TimeZone = 'Asia/Tokyo'
FETCH plain
RESET TimeZone
unsupported: FETCH fees
ROLLBACK
BEGIN; DECLARE times CURSOR FOR SELECT sent::text FROM batches
FETCH times
SET LOCAL TimeZone = 'Asia/Tokyo'
unsupported: FETCH times
ROLLBACK
BEGIN; DECLARE fees CURSOR FOR SELECT get_fee() FROM batches
FETCH fees
TRUNCATE batch_numbers
FETCH fees
CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END'
unsupported: FETCH fees
ROLLBACK
BEGIN; DECLARE counts CURSOR FOR SELECT count_overrides() FROM batches
FETCH counts
CREATE TABLE overrides (id int)
unsupported: FETCH counts
ROLLBACK
