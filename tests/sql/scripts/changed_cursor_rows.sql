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
