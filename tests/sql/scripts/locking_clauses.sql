-- OF names a table without its schema.
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int)
CREATE TABLE owners (id int PRIMARY KEY)
INSERT INTO jobs VALUES (1, 2)
INSERT INTO owners VALUES (2)
SELECT id FROM jobs FOR UPDATE OF jobs
SELECT jobs.id FROM script.jobs JOIN owners ON owner_id = owners.id FOR UPDATE OF jobs SKIP LOCKED FOR SHARE OF owners
SELECT id FROM jobs renamed FOR UPDATE OF renamed
SELECT id FROM jobs renamed FOR UPDATE OF jobs
-- SKIP LOCKED in a transaction block hides no error and no side effect.
CREATE TABLE tasks (id int PRIMARY KEY, amount text, is_done boolean DEFAULT false)
INSERT INTO tasks VALUES (1, '1'), (2, '2'), (3, 'x'), (4, '4')
CREATE FUNCTION is_early(n int) RETURNS boolean STABLE LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'task %', n; RETURN n < 3; END $$
BEGIN
SAVEPOINT attempt
SELECT id FROM tasks WHERE amount::int > 0 FOR UPDATE SKIP LOCKED
ROLLBACK TO attempt
SELECT id FROM tasks ORDER BY amount::int LIMIT 1 FOR UPDATE SKIP LOCKED
ROLLBACK TO attempt
SELECT id FROM tasks WHERE id > (SELECT amount::int FROM tasks WHERE id = 3) FOR UPDATE SKIP LOCKED
ROLLBACK TO attempt
UPDATE tasks SET is_done = true WHERE id IN (SELECT id FROM tasks WHERE amount::int > 0 FOR UPDATE SKIP LOCKED)
ROLLBACK TO attempt
DECLARE claimed CURSOR FOR SELECT amount::int FROM tasks FOR UPDATE SKIP LOCKED
FETCH 2 FROM claimed
FETCH claimed
ROLLBACK TO attempt
UPDATE tasks SET is_done = true WHERE id = 4
COMMIT
BEGIN
SELECT id FROM tasks WHERE is_early(id) FOR UPDATE SKIP LOCKED
UPDATE tasks SET is_done = true WHERE id = 1
COMMIT
SELECT * FROM tasks ORDER BY id
