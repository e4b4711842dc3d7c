-- A deferred MATCH FULL key may be partly NULL until it is checked.
CREATE TYPE state AS ENUM ('open', 'closed')
CREATE TABLE parent (a int, b state, PRIMARY KEY (a, b))
INSERT INTO parent VALUES (1, 'open'), (2, 'open')
CREATE TABLE child (id int PRIMARY KEY, a int, b state, CONSTRAINT child_key FOREIGN KEY (a, b) REFERENCES parent MATCH FULL ON UPDATE CASCADE ON DELETE SET NULL INITIALLY DEFERRED)
INSERT INTO child VALUES (1, 1, NULL)
INSERT INTO child VALUES (1, NULL, 'open')
INSERT INTO child VALUES (1, NULL, NULL)
UPDATE child SET a = 1
BEGIN
INSERT INTO child VALUES (2, 1, NULL), (3, NULL, 'open'), (4, 7, NULL), (5, 8, NULL)
UPDATE child SET b = 'open' WHERE id = 2
UPDATE child SET a = 2 WHERE id = 3
UPDATE child SET a = NULL WHERE id = 4
DELETE FROM child WHERE id = 5
COMMIT
SELECT * FROM child ORDER BY id
-- One of two rows with the same key remains partly NULL, and gets another primary key.
BEGIN
INSERT INTO child VALUES (6, 1, NULL), (7, 1, NULL)
UPDATE child SET b = 'open' WHERE id = 6
UPDATE child SET id = 8 WHERE id = 7
COMMIT
BEGIN
UPDATE child SET a = NULL WHERE id = 2
SET CONSTRAINTS child_key IMMEDIATE
ROLLBACK
BEGIN
SET CONSTRAINTS ALL IMMEDIATE
UPDATE child SET b = NULL WHERE id = 2
ROLLBACK
BEGIN
UPDATE child SET b = NULL WHERE id = 2
SAVEPOINT incomplete
UPDATE child SET b = 'open' WHERE id = 2
ROLLBACK TO incomplete
COMMIT
BEGIN
SAVEPOINT complete
UPDATE child SET b = NULL WHERE id = 2
ROLLBACK TO complete
COMMIT
BEGIN
INSERT INTO child SELECT n, n % 40, NULL FROM generate_series(100, 199) n
DELETE FROM child WHERE id BETWEEN 100 AND 198
COMMIT
UPDATE parent SET a = 3, b = 'closed' WHERE a = 1
DELETE FROM parent WHERE a = 2
SELECT * FROM child ORDER BY id
-- A row moves to another partition.
CREATE TABLE events (id int, a int, b state, FOREIGN KEY (b, a) REFERENCES parent (b, a) MATCH FULL DEFERRABLE) PARTITION BY RANGE (id)
CREATE TABLE low_events PARTITION OF events FOR VALUES FROM (0) TO (10)
CREATE TABLE other_events PARTITION OF events DEFAULT
CREATE INDEX ON events (a, b)
INSERT INTO events VALUES (1, NULL, 'closed')
BEGIN
SET CONSTRAINTS ALL DEFERRED
INSERT INTO events VALUES (1, NULL, 'closed')
UPDATE events SET id = 11
COMMIT
BEGIN
SET CONSTRAINTS ALL DEFERRED
INSERT INTO events VALUES (1, NULL, 'closed')
UPDATE events SET id = 11, a = 3
COMMIT
SELECT * FROM events ORDER BY id
