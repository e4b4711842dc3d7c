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
