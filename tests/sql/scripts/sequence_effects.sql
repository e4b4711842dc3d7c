-- No rollback undoes a setval that moves its sequence forward.
CREATE SEQUENCE numbers
BEGIN; SELECT setval('numbers', 100)
ROLLBACK
SELECT currval('numbers'), nextval('numbers')
BEGIN; SELECT setval('numbers', 5000); SELECT setval('numbers', 200, false)
ROLLBACK
SELECT nextval('numbers')
BEGIN; SELECT setval('numbers', 300); SELECT nextval('numbers')
SELECT 1 / 0
COMMIT
SELECT nextval('numbers') BETWEEN 302 AND 399
BEGIN; SELECT setval('numbers', 400); SAVEPOINT first; SELECT setval('numbers', 500); ROLLBACK TO first; SELECT nextval('numbers')
COMMIT
SELECT nextval('numbers') BETWEEN 502 AND 599
BEGIN; CREATE SEQUENCE descending INCREMENT -1; SAVEPOINT first; SELECT setval('descending', -100); ROLLBACK TO first; SELECT nextval('descending')
COMMIT
BEGIN; SELECT setval('numbers', 600); SAVEPOINT first; ROLLBACK TO first; COMMIT
SELECT nextval('numbers')
-- lastval needs a privilege on its sequence.
BEGIN
CREATE ROLE sequence_clerk; GRANT ALL ON SCHEMA script TO sequence_clerk
CREATE FUNCTION take_number() RETURNS bool SECURITY DEFINER LANGUAGE sql AS $$ SELECT nextval('numbers') > 0 $$
CREATE FUNCTION read_last_value() RETURNS bool SECURITY DEFINER LANGUAGE sql AS $$ SELECT lastval() > 0 $$
CREATE TABLE payments (id int GENERATED ALWAYS AS IDENTITY); GRANT INSERT ON payments TO sequence_clerk
SET LOCAL ROLE sequence_clerk
CREATE TABLE copies (id bigint DEFAULT lastval(), own_id serial)
SAVEPOINT attempt
SELECT take_number(), read_last_value()
SELECT lastval()
ROLLBACK TO attempt
SELECT take_number(), lastval()
ROLLBACK TO attempt
INSERT INTO copies (own_id) VALUES (0) RETURNING id
ROLLBACK TO attempt
INSERT INTO payments DEFAULT VALUES; SELECT lastval()
ROLLBACK TO attempt
SELECT nextval('copies_own_id_seq'), lastval()
INSERT INTO copies (own_id) VALUES (0) RETURNING id
RESET ROLE; GRANT SELECT ON numbers TO sequence_clerk; SET LOCAL ROLE sequence_clerk
SELECT take_number(), lastval() > 0
ROLLBACK
-- Nor does the error that ends a transaction.
SELECT setval('numbers', 1000); SELECT 1 / 0
SELECT nextval('numbers')
-- A rolled-back setval can move into the values that are reserved for forced failovers.
CREATE TABLE tickets (id serial, small_id smallserial, large_id bigserial); INSERT INTO tickets DEFAULT VALUES
BEGIN; SELECT setval('tickets_id_seq', 2000000000), setval('tickets_small_id_seq', 30000, false), setval('tickets_large_id_seq', 9000000000000000000)
ROLLBACK
INSERT INTO tickets DEFAULT VALUES RETURNING *
BEGIN; SELECT setval('tickets_small_id_seq', 32767)
ROLLBACK
SELECT nextval('tickets_small_id_seq')
-- The rewrite of a table can call lastval, with the same privilege.
SELECT nextval('numbers')
ALTER TABLE tickets ADD COLUMN batch_id bigint DEFAULT lastval()
SELECT batch_id FROM tickets
BEGIN
CREATE ROLE sequence_clerk; GRANT ALL ON SCHEMA script TO sequence_clerk; ALTER TABLE tickets OWNER TO sequence_clerk; SAVEPOINT attempt
SET LOCAL ROLE sequence_clerk; ALTER TABLE tickets ADD COLUMN copied_id bigint DEFAULT lastval()
ROLLBACK TO attempt
GRANT SELECT ON numbers TO sequence_clerk; SET LOCAL ROLE sequence_clerk; ALTER TABLE tickets ADD COLUMN copied_id bigint DEFAULT lastval()
SELECT copied_id FROM tickets
-- The privilege on a sequence with two later restarts is unknown.
RESET ROLE; ALTER SEQUENCE numbers RESTART 2000; ALTER SEQUENCE numbers RESTART 3000; SET LOCAL ROLE sequence_clerk
unsupported: SELECT lastval()
ROLLBACK
-- A statement that fails keeps its earlier calls of setval.
CREATE SEQUENCE receipts
SELECT setval('receipts', 100), 1 / n FROM generate_series(0, 0) n
SELECT currval('receipts')
SELECT nextval('receipts')
SELECT setval('receipts', 200 + n, false), 1 / (n - 3) FROM generate_series(1, 5) n
SELECT nextval('receipts')
SELECT 1 / n, setval('receipts', 900) FROM generate_series(0, 0) n
SELECT setval('receipts', 900), 1 / 0
SELECT nextval('receipts')
BEGIN
SELECT setval('receipts', 1000), 1 / n FROM generate_series(0, 0) n
ROLLBACK
SELECT nextval('receipts')
BEGIN
SAVEPOINT attempt
SELECT setval('receipts', 2000), 1 / n FROM generate_series(0, 0) n
ROLLBACK TO attempt
INSERT INTO tickets (id) VALUES (nextval('receipts')) RETURNING id
COMMIT
SELECT nextval('receipts')
BEGIN; SAVEPOINT attempt; SELECT setval('receipts', 3000), 1 / n FROM generate_series(0, 0) n
ROLLBACK TO attempt; SELECT nextval('receipts'); COMMIT
SELECT nextval('receipts')
