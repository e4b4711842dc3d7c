-- The clock and the time of the statement advance inside a transaction, and its commit keeps what it has shown.
-- The extended protocol gives each message its own time in PostgreSQL, so the first and the last line are one Query.
SELECT 1; SELECT statement_timestamp() = now(), clock_timestamp() >= now()
CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz DEFAULT clock_timestamp() CHECK (created_at <= clock_timestamp()))
CREATE FUNCTION add_event(id int) RETURNS bool LANGUAGE sql AS 'INSERT INTO events VALUES (id) RETURNING created_at > now()'
BEGIN
INSERT INTO events VALUES (1, now())
SELECT clock_timestamp() > now(), statement_timestamp() > now(), clock_timestamp() >= statement_timestamp()
INSERT INTO events VALUES (2)
SELECT add_event(3)
INSERT INTO events VALUES (4, statement_timestamp())
ALTER TABLE events ADD COLUMN added_at timestamptz DEFAULT statement_timestamp()
SELECT id, created_at < added_at, rank() OVER (ORDER BY created_at) FROM events
COMMIT
BEGIN
INSERT INTO events VALUES (5, now())
INSERT INTO events VALUES (6); COMMIT
SELECT id, rank() OVER (ORDER BY created_at) FROM events
SELECT 1; SELECT statement_timestamp() = now()
-- A statement on a partitioned table has its time in a check of only the partition.
CREATE TABLE jobs (day int, state int, created_at timestamptz) PARTITION BY RANGE (day)
CREATE TABLE first_jobs PARTITION OF jobs FOR VALUES FROM (0) TO (10)
ALTER TABLE first_jobs ADD CHECK (created_at <= clock_timestamp())
BEGIN
SELECT 1
INSERT INTO jobs VALUES (1, 1, clock_timestamp())
UPDATE jobs SET state = 2
INSERT INTO jobs SELECT 2, 3, created_at FROM jobs
COMMIT
SELECT day, state FROM jobs
