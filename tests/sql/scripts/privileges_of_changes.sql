-- A grant belongs to its column, not to the name.
CREATE ROLE clerk
GRANT USAGE ON SCHEMA script TO clerk
CREATE TABLE customers (id int, card text, note text) PARTITION BY RANGE (id)
CREATE TABLE customers_1 PARTITION OF customers FOR VALUES FROM (0) TO (10)
GRANT SELECT (card, note), UPDATE (card) ON customers, customers_1 TO clerk
ALTER TABLE customers DROP COLUMN card, ADD COLUMN card text DEFAULT 'secret'
ALTER TABLE customers RENAME note TO remark
SET ROLE clerk
SELECT card FROM customers
SELECT card FROM customers_1
UPDATE customers SET card = 'x'
SELECT remark FROM customers
SELECT remark FROM customers_1
RESET ROLE
-- A new name in a schema needs CREATE, also for the owner of a table.
CREATE TABLE notes (id int NOT NULL, body text, CONSTRAINT single UNIQUE (body))
CREATE SEQUENCE numbers
ALTER TABLE notes OWNER TO clerk
ALTER SEQUENCE numbers OWNER TO clerk
SET ROLE clerk
CREATE INDEX ON notes (id)
ALTER TABLE notes ADD serial_number serial
ALTER TABLE notes ADD UNIQUE (id)
ALTER TABLE notes ADD PRIMARY KEY (id)
ALTER TABLE notes ALTER id ADD GENERATED ALWAYS AS IDENTITY
ALTER TABLE notes RENAME TO accounts
ALTER INDEX single RENAME TO accounts
ALTER SEQUENCE numbers RENAME TO accounts
ALTER TABLE notes RENAME body TO content
ALTER TABLE notes ALTER content TYPE varchar(10), ADD CHECK (id > 0), ADD author text
RESET ROLE
-- The value of a sequence needs a privilege.
CREATE SEQUENCE payment_ids START 4242
SELECT setval('payment_ids', 5000)
SET ROLE clerk
SELECT last_value FROM pg_sequences WHERE sequencename = 'payment_ids'
RESET ROLE
GRANT USAGE ON payment_ids TO clerk
SET ROLE clerk
SELECT last_value FROM pg_sequences WHERE sequencename = 'payment_ids'
SELECT last_value FROM payment_ids
RESET ROLE
-- The system catalog shows each owner and grant.
CREATE VIEW remarks AS SELECT id, remark FROM customers
GRANT SELECT (id) ON remarks TO clerk
SELECT attname, attacl IS NOT NULL FROM pg_attribute WHERE attrelid = 'remarks'::regclass AND attnum > 0
CREATE TYPE status AS ENUM ('new')
CREATE DOMAIN amount AS bigint
ALTER TYPE status OWNER TO clerk
ALTER DOMAIN amount OWNER TO clerk
SELECT typname FROM pg_type WHERE pg_get_userbyid(typowner) = 'clerk' AND typname ~ 'status|amount'
SELECT pg_get_userbyid(relowner) FROM pg_class WHERE relname = 'single'
DROP OWNED BY clerk
DROP ROLE clerk
