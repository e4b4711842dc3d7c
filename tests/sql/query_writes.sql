-- One statement per line, run in this order on both servers after query_schema.sql.
INSERT INTO query_log SELECT key + 1, note FROM query_log
INSERT INTO query_log (key) SELECT '7' UNION ALL SELECT 8 RETURNING *, (SELECT count(*) FROM query_log)
INSERT INTO query_log SELECT account_id, note FROM query_accounts RETURNING key, length(note)
INSERT INTO query_log VALUES ((SELECT count(*) FROM query_log), 'x'), ((SELECT count(*) FROM query_log), 'y')
INSERT INTO query_log VALUES (1), (2) LIMIT 1
INSERT INTO query_log SELECT 1, 'a', 2
INSERT INTO query_log SELECT true
INSERT INTO query_banks SELECT bank_id + 2, name || 'x' FROM query_banks ON CONFLICT (bank_id) DO UPDATE SET sponsor_id = (SELECT max(bank_id) FROM query_banks) RETURNING *
INSERT INTO query_banks SELECT 1, 'n' || n FROM generate_series(1, 2) n ON CONFLICT (bank_id) DO UPDATE SET name = excluded.name
INSERT INTO query_accounts SELECT account_id + 5, 1, 0 FROM query_accounts
UPDATE query_accounts a SET balance = balance + total FROM (SELECT account_id, coalesce(sum(amount), 0) AS total FROM query_entries GROUP BY 1) e WHERE e.account_id = a.account_id RETURNING a.account_id, balance, e.*
UPDATE query_accounts SET balance = balance + 1 FROM query_entries e WHERE e.account_id = query_accounts.account_id
UPDATE query_accounts a SET note = b.note FROM query_accounts b WHERE b.account_id = a.account_id + 1 RETURNING length(a.note), length(b.note)
UPDATE query_accounts a SET balance = (SELECT sum(balance) FROM query_accounts b WHERE b.account_id <= a.account_id) RETURNING account_id, (SELECT max(balance) FROM query_accounts b WHERE b.bank_id = a.bank_id)
UPDATE query_accounts SET balance = -5000 FROM query_banks b WHERE b.bank_id = query_accounts.bank_id
UPDATE query_banks b SET (sponsor_id, country) = (SELECT min(key), 'X' FROM query_log WHERE key > b.bank_id) WHERE bank_id > 4
UPDATE query_log SET (key, note) = (key + 1, DEFAULT) WHERE key IN (SELECT bank_id FROM query_banks)
UPDATE query_entries SET entry_id = entry_id + 100 WHERE (account_id, entry_id) IN (SELECT account_id, entry_id FROM query_entries ORDER BY entry_id LIMIT 3 FOR UPDATE) RETURNING *
DELETE FROM query_entries e USING query_accounts a WHERE a.account_id = e.account_id AND a.bank_id IS NULL RETURNING e.entry_id, a.balance
DELETE FROM query_log l WHERE NOT EXISTS (SELECT FROM query_accounts WHERE account_id = l.key) AND key > 5
WITH moved AS (DELETE FROM query_accounts WHERE account_id > 107 RETURNING *) INSERT INTO query_log SELECT account_id, note FROM moved
WITH changed AS (UPDATE query_accounts SET balance = 1, bank_id = 4 WHERE bank_id = 1 RETURNING account_id) SELECT a.account_id, balance, bank_id FROM query_accounts a JOIN changed USING (account_id)
WITH changed AS (UPDATE query_accounts SET bank_id = 3, note = NULL WHERE bank_id = 2 RETURNING 1) SELECT account_id, note, (SELECT count(*) FROM changed) FROM query_accounts WHERE bank_id = 2 ORDER BY account_id
WITH added AS (INSERT INTO query_banks VALUES (20, 'new') RETURNING bank_id) SELECT count(*), (SELECT * FROM added) FROM query_banks
WITH debit AS (UPDATE query_accounts SET balance = balance - 5 WHERE account_id = 101 RETURNING 1), credit AS (UPDATE query_accounts SET balance = balance + 5 WHERE account_id = 102 AND EXISTS (SELECT FROM debit) RETURNING 1) INSERT INTO query_log SELECT count(*) FROM credit
WITH debit AS (UPDATE query_accounts SET balance = balance - 5 WHERE account_id = 101 RETURNING 1) UPDATE query_accounts SET balance = balance + 5 WHERE account_id = 101 AND EXISTS (SELECT FROM debit)
WITH unread AS (UPDATE query_accounts SET balance = 7) UPDATE query_accounts SET balance = 8 WHERE account_id = 103
WITH unread AS (DELETE FROM query_log WHERE key < 3) SELECT count(*) FROM query_log
WITH unread AS (DELETE FROM query_log) SELECT * FROM unread
SELECT * FROM (WITH nested AS (DELETE FROM query_log RETURNING *) SELECT * FROM nested) s
