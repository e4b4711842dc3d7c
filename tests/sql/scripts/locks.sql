CREATE TABLE jobs (id int PRIMARY KEY, name text)
INSERT INTO jobs SELECT g, repeat(chr(95 + 3 * g), g) FROM generate_series(0, 40) g
SELECT id, hashtext(name) FROM jobs ORDER BY id
SELECT hashtext(NULL), hashtext('schema_migrations of the ledger')
SELECT id FROM jobs ORDER BY -id LIMIT 2 OFFSET 1 FOR UPDATE SKIP LOCKED
SELECT id FROM jobs ORDER BY id / 3 FETCH FIRST 1 ROW WITH TIES FOR UPDATE SKIP LOCKED
SELECT count(*) FROM jobs FOR UPDATE SKIP LOCKED
SELECT a.id FROM jobs a JOIN jobs b USING (id) ORDER BY a.id LIMIT 2 FOR SHARE OF a NOWAIT FOR UPDATE OF b SKIP LOCKED
DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id
SELECT pg_try_advisory_xact_lock(1), pg_catalog.pg_try_advisory_xact_lock_shared(1, 2), pg_try_advisory_xact_lock('3')
SELECT pg_try_advisory_xact_lock(hashtext('jobs')), pg_try_advisory_xact_lock(-9223372036854775807)
SELECT pg_try_advisory_xact_lock(NULL), pg_try_advisory_xact_lock(1, NULL)
SELECT * FROM pg_try_advisory_xact_lock(1)
SELECT pg_try_advisory_xact_lock(oid::int, 1) FROM pg_class WHERE relname = 'jobs'
SELECT pg_try_advisory_xact_lock(1), current_user = session_user
SELECT pg_try_advisory_xact_lock()
SELECT pg_try_advisory_xact_lock(1.5)
SELECT pg_try_advisory_xact_lock(1, 4294967296)
SELECT pg_try_advisory_xact_lock(name) FROM jobs
SELECT pg_try_advisory_xact_lock('x')
SELECT count(*) FROM (SELECT pg_advisory_xact_lock(id) FROM jobs) AS locked
SELECT id FROM jobs WHERE pg_try_advisory_xact_lock(id) ORDER BY id LIMIT 2
UPDATE jobs SET name = pg_try_advisory_xact_lock(id)::text WHERE id = 1 RETURNING name
INSERT INTO jobs VALUES (100, pg_try_advisory_xact_lock(100)::text) RETURNING name
CREATE FUNCTION claim(job_id bigint) RETURNS text LANGUAGE plpgsql AS $$ BEGIN IF pg_try_advisory_xact_lock(job_id) THEN RETURN 'claimed'; END IF; RETURN 'busy'; END $$
SELECT claim(1)
DO $$ BEGIN PERFORM pg_advisory_xact_lock(1); CREATE TABLE versions (id int); END $$
BEGIN
SELECT pg_advisory_xact_lock(5) IS NULL
ALTER TABLE versions ADD name text
SELECT pg_try_advisory_xact_lock(5), pg_try_advisory_xact_lock_shared(5)
INSERT INTO versions VALUES (1, 'first')
COMMIT
SELECT * FROM versions
unsupported: SELECT pg_advisory_lock(1)
unsupported: SELECT pg_try_advisory_lock(1)
unsupported: CREATE VIEW locked AS SELECT pg_try_advisory_xact_lock(1)
unsupported: CREATE TABLE locked (is_locked bool DEFAULT pg_try_advisory_xact_lock(1))
