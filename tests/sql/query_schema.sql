-- One statement per line. The tables of queries.sql and query_writes.sql.
DROP TABLE IF EXISTS query_banks, query_accounts, query_entries, query_log
CREATE TABLE query_banks (bank_id int PRIMARY KEY, name varchar(20) NOT NULL UNIQUE, sponsor_id int, country char(3))
CREATE TABLE query_accounts (account_id bigint PRIMARY KEY, bank_id int, balance numeric(12,2) NOT NULL CHECK (balance > -1000), note text)
CREATE INDEX ON query_accounts (bank_id)
CREATE TABLE query_entries (entry_id int, account_id bigint, amount int, posted_at timestamptz, PRIMARY KEY (account_id, entry_id))
CREATE TABLE query_log (key int, note text DEFAULT 'none')
INSERT INTO query_banks VALUES (1, 'first', NULL, 'CN'), (2, 'second', 1, 'CN'), (3, 'third', 2, 'SG'), (4, 'fourth', 1, NULL)
INSERT INTO query_accounts SELECT 100 + n, nullif(n % 4, 0), n * 10.5, CASE WHEN n % 3 > 0 THEN repeat('note ' || n, n * n * 20) END FROM generate_series(1, 10) n
INSERT INTO query_entries SELECT n, 101 + n % 7, nullif(n * 37 % 11 - 4, 0), timestamptz '2026-03-02 00:00+00' + n / 2 * interval '1 hour' FROM generate_series(1, 40) n
INSERT INTO query_log VALUES (1, 'a'), (1, 'a'), (2, NULL), (NULL, 'c'), (101, 'd')
