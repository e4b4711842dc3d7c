-- A foreign key depends on the oldest of several equal unique keys.
CREATE TABLE accounts (id int CONSTRAINT first_key UNIQUE, code int CONSTRAINT code_key UNIQUE, number serial)
CREATE TABLE entries (account_id int REFERENCES accounts (id), number int DEFAULT nextval('accounts_number_seq'))
ALTER TABLE accounts ADD CONSTRAINT second_key UNIQUE (id)
CREATE UNIQUE INDEX third_key ON accounts (id)
BEGIN; DROP INDEX third_key CASCADE; ALTER TABLE accounts DROP CONSTRAINT second_key CASCADE; INSERT INTO entries VALUES (9)
ROLLBACK
DO $$ BEGIN ALTER TABLE accounts DROP CONSTRAINT first_key; ASSERT false; EXCEPTION WHEN dependent_objects_still_exist THEN END $$
BEGIN; ALTER TABLE accounts DROP CONSTRAINT first_key CASCADE; INSERT INTO entries VALUES (9)
ROLLBACK
-- The CASCADE of one command applies only to its own target.
ALTER TABLE accounts DROP CONSTRAINT first_key, DROP CONSTRAINT code_key CASCADE
ALTER TABLE accounts DROP CONSTRAINT first_key CASCADE, DROP COLUMN number
BEGIN; ALTER TABLE accounts DROP CONSTRAINT code_key, DROP COLUMN number CASCADE; INSERT INTO entries VALUES (NULL) RETURNING *
ROLLBACK
ALTER TABLE accounts DROP CONSTRAINT first_key CASCADE, DROP CONSTRAINT code_key
INSERT INTO entries VALUES (9)
CREATE TABLE payments (note text, id int CONSTRAINT old_key UNIQUE, refund_of int CONSTRAINT refund REFERENCES payments (id))
ALTER TABLE payments ADD CONSTRAINT new_key UNIQUE (id)
ALTER TABLE payments RENAME CONSTRAINT refund TO refunded
ALTER TABLE payments RENAME CONSTRAINT old_key TO older_key
INSERT INTO payments VALUES ('', 1, 9)
ALTER TABLE payments DROP COLUMN note, DROP CONSTRAINT older_key CASCADE
INSERT INTO payments VALUES (1, 9)
-- The catalog does not record whether the primary key is older.
CREATE TABLE banks (id int CONSTRAINT bank_key UNIQUE)
CREATE TABLE branches (bank_id int REFERENCES banks (id))
ALTER TABLE banks ADD PRIMARY KEY (id)
unsupported: ALTER TABLE banks DROP CONSTRAINT bank_key CASCADE
unsupported: ALTER TABLE banks DROP CONSTRAINT banks_pkey CASCADE
ALTER TABLE banks DROP CONSTRAINT banks_pkey CASCADE, DROP CONSTRAINT bank_key CASCADE
INSERT INTO branches VALUES (9)
