-- A statement and its STABLE functions do not see what its other functions write. A volatile function does.
CREATE TABLE accounts (id int PRIMARY KEY, balance int, bank int, document text)
CREATE INDEX ON accounts (bank)
CREATE TABLE entries (day int, account_id int REFERENCES accounts ON DELETE CASCADE) PARTITION BY RANGE (day)
CREATE TABLE entries_1 PARTITION OF entries FOR VALUES FROM (0) TO (10)
CREATE TABLE entries_2 PARTITION OF entries FOR VALUES FROM (10) TO (99)
CREATE TABLE pending (id int PRIMARY KEY, account_id int)
INSERT INTO accounts SELECT n, 100, n % 2, repeat(md5(n::text), 900) FROM generate_series(1, 6) n
INSERT INTO pending VALUES (1, 1), (2, 1), (3, 2), (4, 1)
CREATE FUNCTION debit(account int) RETURNS int LANGUAGE sql AS 'INSERT INTO entries VALUES (account, account); UPDATE accounts SET balance = balance - 1, document = reverse(document) WHERE id = account RETURNING balance'
CREATE FUNCTION move(account int) RETURNS int LANGUAGE sql AS 'UPDATE entries SET day = day + 10 WHERE account_id = account; UPDATE accounts SET bank = bank + 1 WHERE id = account RETURNING bank'
CREATE FUNCTION renumber(account int) RETURNS int LANGUAGE sql AS 'UPDATE accounts SET id = -id WHERE id = account RETURNING id'
CREATE FUNCTION close_account(account int) RETURNS int LANGUAGE sql AS 'DELETE FROM accounts WHERE id = account RETURNING id'
CREATE FUNCTION get_balance(account int) RETURNS int STABLE LANGUAGE sql AS 'SELECT balance FROM accounts WHERE id = account'
CREATE FUNCTION get_total() RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN get_balance(1) + (SELECT count(*) FROM entries); END $$
CREATE FUNCTION get_current_balance(account int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN get_balance(account); END $$
CREATE FUNCTION debit_twice() RETURNS text LANGUAGE plpgsql AS $$ DECLARE first text := debit(1) || ',' || get_balance(1); BEGIN RETURN first || ',' || get_balance(1) || ',' || debit(1); END $$
SELECT debit(1), get_balance(1), get_total(), get_current_balance(1)
SELECT get_total(), debit_twice(), get_total()
SELECT debit(1), (SELECT balance FROM accounts WHERE id = 1), (SELECT count(*) FROM entries), (SELECT md5(document) FROM accounts WHERE id = 1)
SELECT p.id, a.balance, md5(a.document), debit(a.id) > 0 FROM pending p JOIN accounts a ON a.id = p.account_id
SELECT id, debit(account_id), (SELECT count(*) FROM entries e WHERE e.account_id = p.account_id) FROM pending p
SELECT id, balance FROM accounts WHERE balance > (SELECT debit(4) - 50)
SELECT id, balance FROM accounts WHERE id = (SELECT 4 WHERE debit(4) > 0)
SELECT id, balance FROM accounts WHERE id > (SELECT 3 WHERE debit(4) > 0)
SELECT debit(2) UNION ALL SELECT balance FROM accounts
SELECT debit(2), ARRAY(SELECT balance FROM accounts WHERE id < 4 ORDER BY id)::text
SELECT move(1), (SELECT sum(id) FROM accounts WHERE bank = 1), (SELECT sum(id) FROM accounts WHERE bank = 2), (SELECT sum(day) FROM entries), (SELECT count(*) FROM entries_2)
WITH moved AS (SELECT move(id) AS bank FROM generate_series(3, 4) id) SELECT id, bank FROM accounts a WHERE bank >= 0 AND EXISTS (SELECT count(*) FROM moved HAVING count(*) < a.balance)
SELECT renumber(5), debit(-5 + 9), get_balance(5), get_balance(-5), (SELECT sum(id) FROM accounts)
unsupported: SELECT close_account(6), (SELECT max(id) FROM accounts)
SELECT close_account(2), get_balance(2), get_total(), (SELECT sum(id) FROM accounts WHERE bank = 0), (SELECT sum(balance) FROM accounts WHERE id IN (2, 3))
UPDATE pending SET account_id = debit(3) + (SELECT balance FROM accounts WHERE id = 3 + pending.id * 0) RETURNING *
SELECT id, balance, bank, md5(document) FROM accounts
CREATE FUNCTION open_account() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.bank = 9 THEN INSERT INTO accounts VALUES (NEW.id, 0, 0); END IF; RETURN NEW; END $$
CREATE TRIGGER open_account BEFORE INSERT ON accounts FOR EACH ROW EXECUTE FUNCTION open_account()
INSERT INTO accounts VALUES (7, 5, 9) ON CONFLICT (id) DO UPDATE SET balance = 5
INSERT INTO accounts VALUES (1, 5, 1) ON CONFLICT (id) DO UPDATE SET balance = 5 RETURNING id, balance
-- A row moves only in the indexes whose entries change.
CREATE TABLE payments (id int PRIMARY KEY, day int, status text)
CREATE INDEX ON payments (day)
CREATE INDEX ON payments (status)
INSERT INTO payments SELECT n, n, 'new' FROM generate_series(1, 5) n
CREATE FUNCTION settle(payment_id int) RETURNS int LANGUAGE sql AS $$ UPDATE payments SET status = 'done', day = day WHERE id = payment_id RETURNING id $$
SELECT settle(5), (SELECT day || status FROM payments ORDER BY day DESC LIMIT 1), (SELECT sum(id) FROM payments WHERE status = 'new'), (SELECT count(*) FROM payments WHERE status = 'done')
-- The writes of a failed block do not count, and earlier and later ones do.
CREATE FUNCTION try_delete(payment_id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN DELETE FROM payments WHERE id = payment_id; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN RETURN 0; END $$
SELECT try_delete(5), (SELECT max(id) FROM payments), (SELECT max(day) FROM payments)
SELECT settle(1), try_delete(1), try_delete(2), settle(2), (SELECT min(id) FROM payments), (SELECT sum(id) FROM payments WHERE status = 'new'), (SELECT sum(id) FROM payments WHERE status = 'done')
CREATE FUNCTION try_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE payments SET day = 0 WHERE id = NEW.id; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN RETURN NEW; END $$
CREATE TRIGGER try_update BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION try_update()
INSERT INTO payments VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET day = payments.day + 10 RETURNING day
