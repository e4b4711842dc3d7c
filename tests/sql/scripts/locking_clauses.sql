-- OF names a table without its schema.
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int)
CREATE TABLE owners (id int PRIMARY KEY)
INSERT INTO jobs VALUES (1, 2)
INSERT INTO owners VALUES (2)
SELECT id FROM jobs FOR UPDATE OF jobs
SELECT jobs.id FROM script.jobs JOIN owners ON owner_id = owners.id FOR UPDATE OF jobs SKIP LOCKED FOR SHARE OF owners
SELECT id FROM jobs renamed FOR UPDATE OF renamed
SELECT id FROM jobs renamed FOR UPDATE OF jobs
