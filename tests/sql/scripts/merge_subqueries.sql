-- Planning `indexed_column IN (subquery)` allocates registers, here between those of the values of a write.
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, fee bigint, note text, rate numeric)
CREATE TABLE batch (id int, amount bigint, bank_id int)
CREATE TABLE banks (id int PRIMARY KEY)
CREATE TABLE members (bank_id int)
CREATE VIEW member_banks AS SELECT id FROM banks WHERE id IN (SELECT bank_id FROM members)
INSERT INTO accounts VALUES (1, 100, 1, 'open', 1.5), (2, 200, 2, '', 2.5)
INSERT INTO batch VALUES (1, 10, 1), (2, 20, 1), (3, 30, 1), (4, 40, 2)
INSERT INTO banks VALUES (1), (2)
INSERT INTO members VALUES (1)
MERGE INTO accounts a USING batch b ON a.id = b.id WHEN MATCHED AND EXISTS (SELECT FROM banks WHERE id = b.bank_id AND id IN (SELECT bank_id FROM members)) THEN UPDATE SET balance = a.balance + b.amount, fee = 7
SELECT * FROM accounts
MERGE INTO accounts a USING batch b ON a.id = b.id WHEN MATCHED AND b.bank_id IN (SELECT id FROM member_banks) THEN UPDATE SET note = 'paid', rate = 3.5, fee = a.fee + b.amount
SELECT * FROM accounts
MERGE INTO accounts a USING batch b ON a.id = b.id WHEN MATCHED THEN UPDATE SET balance = (SELECT count(*) FROM member_banks), note = '' WHEN NOT MATCHED AND b.id = 3 THEN INSERT VALUES (b.id, b.amount, 5, '')
SELECT * FROM accounts
MERGE INTO accounts a USING batch b ON a.id = b.id WHEN NOT MATCHED THEN INSERT VALUES (b.id, (SELECT max(id) FROM member_banks), b.amount, 'new', DEFAULT) WHEN MATCHED AND a.id = 1 THEN DELETE
SELECT * FROM accounts
UPDATE accounts SET balance = (SELECT max(id) FROM member_banks), fee = 9, note = '' WHERE id IN (SELECT id FROM batch) RETURNING *, (SELECT min(id) FROM member_banks)
