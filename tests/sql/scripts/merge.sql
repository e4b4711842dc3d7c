CREATE TABLE account (id int PRIMARY KEY, balance numeric(10, 2) NOT NULL DEFAULT 7 CHECK (balance < 1000), name text UNIQUE, doubled numeric GENERATED ALWAYS AS (balance * 2) STORED)
CREATE TABLE change (id int, amount int)
INSERT INTO account VALUES (1, 10, 'a'), (2, 20, 'b'), (3, 30, 'c'), (4, 40, NULL)
INSERT INTO change VALUES (1, 5), (2, -20), (3, NULL), (5, 50), (6, -1)
MERGE INTO account a USING change c ON a.id = c.id WHEN NOT MATCHED AND amount < 0 THEN DO NOTHING WHEN MATCHED AND balance + amount = 0 THEN DELETE WHEN MATCHED AND amount IS NOT NULL THEN UPDATE SET balance = balance + amount WHEN NOT MATCHED THEN INSERT (id, balance) VALUES (id, amount)
SELECT * FROM account
MERGE INTO account USING (VALUES (1, 'x'), (7, 'y')) v (key, label) ON id = key WHEN MATCHED THEN UPDATE SET (name, balance) = (label, DEFAULT) WHEN NOT MATCHED THEN INSERT VALUES (key, DEFAULT, label)
MERGE INTO account USING (SELECT 'c' AS label) s ON name = label WHEN MATCHED THEN UPDATE SET id = id + 100
MERGE INTO account USING (SELECT 1) s ON false WHEN NOT MATCHED THEN INSERT (id) VALUES (8)
MERGE INTO account USING (SELECT 1) s ON true WHEN MATCHED THEN DO NOTHING
MERGE INTO account USING (SELECT 1 WHERE false) s ON true WHEN MATCHED THEN DELETE
SELECT * FROM account
MERGE INTO account USING (VALUES (1), (1)) v (key) ON id = key WHEN MATCHED THEN UPDATE SET balance = 1
MERGE INTO account USING (VALUES (1, true), (1, false)) v (key, flag) ON id = key WHEN MATCHED AND flag THEN DELETE WHEN MATCHED THEN UPDATE SET balance = 1
MERGE INTO account USING (VALUES (1, true), (1, false)) v (key, flag) ON id = key WHEN MATCHED AND flag THEN UPDATE SET balance = 1 WHEN MATCHED THEN DO NOTHING
MERGE INTO account USING (VALUES (9), (9)) v (key) ON id = key WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (key)
MERGE INTO account USING (VALUES (1)) v (key) ON id = key WHEN MATCHED THEN UPDATE SET balance = 1000
MERGE INTO account USING (VALUES (1)) v (key) ON id = key WHEN MATCHED THEN UPDATE SET name = 'y'
MERGE INTO account USING (VALUES (9)) v (key) ON id = key WHEN NOT MATCHED THEN INSERT VALUES (key, NULL)
MERGE INTO account USING (VALUES (1, 0), (4, 2)) v (key, divisor) ON id = key WHEN MATCHED AND divisor > 0 THEN UPDATE SET balance = 10 / divisor WHEN MATCHED THEN UPDATE SET balance = 3
MERGE INTO account a USING account b ON a.id = b.id + 1 WHEN MATCHED THEN UPDATE SET balance = b.balance + (SELECT max(balance) FROM account WHERE id <= a.id) WHEN NOT MATCHED AND EXISTS (SELECT FROM account WHERE id > b.id) THEN INSERT VALUES (b.id + 1, (SELECT count(*) FROM account))
WITH total AS (SELECT id, sum(amount) AS amount FROM change GROUP BY id) MERGE INTO account a USING total JOIN generate_series(1, 5) g ON g = total.id ON a.id = g AND a.balance > 3 WHEN MATCHED THEN UPDATE SET balance = coalesce(amount, 0) + 100
WITH moved AS (DELETE FROM change WHERE id > 4 RETURNING *) MERGE INTO account a USING moved ON a.id = moved.id WHEN MATCHED THEN UPDATE SET balance = amount
SELECT * FROM account
MERGE INTO account USING change c ON account.id = c.id WHEN MATCHED THEN DELETE WHEN MATCHED AND true THEN DELETE
MERGE INTO account USING account ON true WHEN MATCHED THEN DELETE
MERGE INTO account USING change c ON id = 1 WHEN MATCHED THEN DELETE
MERGE INTO account USING change c ON true WHEN NOT MATCHED THEN INSERT VALUES (account.id)
MERGE INTO account USING change c ON true WHEN NOT MATCHED AND balance > 0 THEN DO NOTHING
MERGE INTO account USING (SELECT account.id) c ON true WHEN MATCHED THEN DELETE
MERGE INTO account USING change c ON true WHEN MATCHED AND count(*) > 0 THEN DELETE
MERGE INTO account USING change c ON true WHEN MATCHED AND 1 THEN DELETE
MERGE INTO account USING change c ON true WHEN MATCHED THEN UPDATE SET doubled = 1
MERGE INTO account USING change c ON true WHEN NOT MATCHED THEN INSERT (id) VALUES (1, 2)
MERGE INTO missing USING change c ON true WHEN MATCHED THEN DELETE
WITH RECURSIVE r AS (SELECT 1) MERGE INTO account USING r ON true WHEN MATCHED THEN DELETE
unsupported: WITH m AS (MERGE INTO account USING change c ON true WHEN MATCHED THEN DELETE) SELECT 1
unsupported: WITH d AS (DELETE FROM account) MERGE INTO account USING change c ON true WHEN MATCHED THEN DELETE
BEGIN READ ONLY
MERGE INTO account USING change c ON true WHEN MATCHED THEN DELETE
ROLLBACK
CREATE TABLE note (number int GENERATED ALWAYS AS IDENTITY, account_id int REFERENCES account ON DELETE CASCADE, body text)
MERGE INTO note USING (SELECT 1) s ON false WHEN NOT MATCHED THEN INSERT DEFAULT VALUES
MERGE INTO note USING (SELECT 1) s ON false WHEN NOT MATCHED THEN INSERT VALUES (50)
MERGE INTO note USING (SELECT 1) s ON false WHEN NOT MATCHED THEN INSERT OVERRIDING SYSTEM VALUE VALUES (50, 1)
MERGE INTO note USING (SELECT 1) s ON false WHEN NOT MATCHED THEN INSERT OVERRIDING USER VALUE VALUES (60, 4, (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 2000) g))
MERGE INTO note n USING note s ON n.number = s.number + 48 WHEN MATCHED THEN UPDATE SET body = s.body WHEN NOT MATCHED AND s.number = 1 THEN INSERT (account_id, body) VALUES (5, (SELECT max(body) FROM note))
MERGE INTO note USING (SELECT 1) s ON number = 50 WHEN MATCHED THEN UPDATE SET account_id = 999
BEGIN
MERGE INTO account USING (VALUES (4), (20)) v (key) ON id = key WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (key)
SELECT number, account_id, md5(body) FROM note
COMMIT
CREATE FUNCTION deposit(key int, amount int) RETURNS boolean LANGUAGE plpgsql AS $$BEGIN MERGE INTO account USING (SELECT 1) s ON id = key WHEN MATCHED THEN UPDATE SET balance = balance + amount WHEN NOT MATCHED AND amount > 0 THEN INSERT VALUES (key, amount); RETURN FOUND; END$$
SELECT deposit(30, 0), deposit(30, 4), deposit(30, 5)
PREPARE upsert (int, text) AS MERGE INTO account USING (SELECT $1 AS key) s ON id = key WHEN MATCHED THEN UPDATE SET name = $2 WHEN NOT MATCHED THEN INSERT (id, name) VALUES (key, $2)
EXECUTE upsert (31, 'first'); EXECUTE upsert (31, 'second')
DEALLOCATE upsert
SELECT * FROM account
CREATE TABLE event (id int PRIMARY KEY, label text) PARTITION BY RANGE (id)
CREATE TABLE event_low PARTITION OF event FOR VALUES FROM (0) TO (3000)
CREATE TABLE event_high PARTITION OF event FOR VALUES FROM (3000) TO (20000)
MERGE INTO event USING generate_series(1, 4000) g ON id = g WHEN NOT MATCHED THEN INSERT VALUES (g, 'new')
MERGE INTO event USING generate_series(2000, 5000) g ON id = g WHEN MATCHED AND g % 3 = 0 THEN DELETE WHEN MATCHED AND g % 3 = 1 THEN UPDATE SET id = id + 10000 WHEN MATCHED THEN UPDATE SET label = 'changed' WHEN NOT MATCHED THEN INSERT VALUES (g, 'later')
MERGE INTO event USING (VALUES (1, true), (1, false)) v (key, flag) ON id = key WHEN MATCHED AND flag THEN DELETE WHEN MATCHED THEN UPDATE SET label = ''
MERGE INTO event USING (VALUES (20000)) v (key) ON id = key WHEN NOT MATCHED THEN INSERT VALUES (key)
MERGE INTO event_low USING (VALUES (3000)) v (key) ON id = key WHEN NOT MATCHED THEN INSERT VALUES (key)
MERGE INTO event USING (VALUES ('later'), ('absent')) v (word) ON label = word WHEN MATCHED THEN UPDATE SET label = upper(word) WHEN NOT MATCHED THEN INSERT VALUES (0, word)
SELECT label, count(*), sum(id) FROM event GROUP BY label
SELECT count(*) FROM event_low
