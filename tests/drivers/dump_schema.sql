CREATE SCHEMA dump_bank;
CREATE SCHEMA dump_books;
SET search_path = dump_books, dump_bank;
COMMENT ON SCHEMA dump_bank IS 'The bank''s objects';
CREATE TYPE dump_bank.state AS ENUM ('open', 'it''s closed');
COMMENT ON TYPE dump_bank.state IS 'a state';
CREATE DOMAIN dump_bank.amount AS numeric(18,2) DEFAULT 0 NOT NULL CHECK (VALUE >= 0);
CREATE SEQUENCE dump_bank.tickets START 100 INCREMENT 5 MAXVALUE 1000000;
CREATE SEQUENCE unused_numbers;
CREATE TABLE dump_bank.accounts (
  account_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  "Owner Name" varchar(40) NOT NULL UNIQUE,
  balance dump_bank.amount,
  state dump_bank.state NOT NULL DEFAULT 'open'::state,
  ticket bigint DEFAULT nextval('tickets'),
  doubled numeric GENERATED ALWAYS AS (balance * 2) STORED,
  CONSTRAINT named CHECK (length("Owner Name") > 0));
COMMENT ON TABLE dump_bank.accounts IS 'accounts';
COMMENT ON COLUMN dump_bank.accounts.balance IS 'in EUR';
CREATE TABLE entries (
  entry_id serial PRIMARY KEY,
  account_id bigint REFERENCES dump_bank.accounts ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED,
  parent_id int REFERENCES entries,
  details jsonb, tags text[], body bytea, rate float8, booked timestamptz DEFAULT now(), term interval, token uuid);
CREATE INDEX entries_by_account ON entries (account_id, booked DESC) WHERE rate > 0;
CREATE UNIQUE INDEX accounts_by_name ON dump_bank.accounts (lower("Owner Name"));
CREATE TABLE notes (note text);
CREATE FUNCTION dump_bank.get_balance(id bigint, factor int DEFAULT 1) RETURNS numeric LANGUAGE sql STABLE STRICT
  AS $$ SELECT balance * factor FROM dump_bank.accounts WHERE account_id = id $$;
CREATE FUNCTION dump_bank.list_accounts(minimum numeric) RETURNS TABLE (id bigint, owner text) LANGUAGE plpgsql SET search_path = dump_bank, dump_books
  AS $$ BEGIN RETURN QUERY SELECT account_id, "Owner Name"::text FROM accounts WHERE balance >= minimum ORDER BY 1; END $$;
CREATE FUNCTION split_sum(total int, OUT half int, INOUT rest int) LANGUAGE plpgsql
  AS $$ BEGIN half := total / 2; rest := rest + total - half; END $$;
CREATE VIEW totals (owner, entry_count) AS
  SELECT "Owner Name", count(entries.entry_id) FROM accounts LEFT JOIN entries USING (account_id) GROUP BY 1;
CREATE VIEW dump_bank.active_owners AS SELECT owner, split_sum.half FROM totals, split_sum(4, 1) WHERE entry_count > 0;
INSERT INTO dump_bank.accounts ("Owner Name", balance, state) VALUES ('Ann', 10.5, 'open'), ('tab	and \', 0, 'it''s closed');
INSERT INTO entries (account_id, parent_id, details, tags, body, rate, booked, term, token) VALUES
  (1, NULL, '{"a": [1, null]}', '{x,"y z"}', '\x00ff', 0.1, '2024-01-02 03:04:05+00', '1 day', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'),
  (1, 1, NULL, NULL, NULL, 'NaN', 'infinity', NULL, NULL);
INSERT INTO notes VALUES ('a'), ('a'), (NULL), ('');
CREATE VIEW note_list AS WITH notes AS (SELECT * FROM notes) SELECT *, 'open'::state FROM notes;
ALTER TABLE notes ADD COLUMN author text DEFAULT 'nobody';
SET TimeZone = 'Asia/Tokyo';
CREATE DOMAIN deadline AS timestamptz DEFAULT '2024-01-01 01:00' CHECK (VALUE >= '2024-01-01');
CREATE TABLE bookings (
  id int, due deadline, label text DEFAULT '2024-01-01', booked timestamptz,
  CHECK (booked >= '2024-01-01' AND label = '2024-01-01' AND booked = ANY ('{2024-01-01 02:00,2024-01-02}')));
CREATE UNIQUE INDEX recent_bookings ON bookings (id) WHERE booked >= '2024-01-01';
INSERT INTO bookings (id, booked) VALUES (1, '2024-01-01 02:00');
CREATE TABLE limits (id int);
INSERT INTO limits VALUES (1);
CREATE VIEW limited_bookings AS SELECT id FROM bookings NATURAL JOIN limits;
CREATE VIEW booking_labels AS SELECT (SELECT label FROM limits) FROM bookings;
ALTER TABLE limits ADD COLUMN label text DEFAULT 'later';
CREATE FUNCTION dump_bank.add_note() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN INSERT INTO dump_books.notes VALUES (TG_NAME, TG_ARGV[0]); RETURN NEW; END $$;
CREATE TRIGGER "Opened" AFTER INSERT OR UPDATE OF state ON accounts FOR EACH ROW
  WHEN (NEW.state = 'open'::state) EXECUTE FUNCTION add_note('it''s');
CREATE TRIGGER booked BEFORE INSERT ON bookings FOR EACH ROW
  WHEN (NEW.booked = '2024-01-01 02:00') EXECUTE FUNCTION add_note();
CREATE TRIGGER disabled AFTER INSERT ON entries EXECUTE FUNCTION add_note();
ALTER TABLE entries DISABLE TRIGGER disabled;
CREATE DOMAIN fee AS int DEFAULT 5;
CREATE TABLE charges (id int PRIMARY KEY, amount fee DEFAULT NULL, is_void bool, created timestamp);
ALTER TABLE charges ALTER created SET DEFAULT now() AT TIME ZONE 'utc', ALTER is_void SET DEFAULT 1 > 2 OR false;
INSERT INTO charges VALUES (1, 10, false), (2, 999, true);
CREATE VIEW valid_amounts AS
  (WITH charges AS (SELECT * FROM charges WHERE NOT is_void) SELECT amount::int FROM charges) UNION ALL SELECT 0;
CREATE VIEW charge_counts AS SELECT id, is_void, count(*) FROM charges GROUP BY id;
CREATE VIEW void_counts AS SELECT count FROM charge_counts WHERE is_void;
CREATE TABLE rates (id int);
INSERT INTO rates VALUES (1);
CREATE VIEW rate_copies AS TABLE rates UNION ALL SELECT * FROM ONLY rates;
ALTER TABLE rates ADD COLUMN note text;
CREATE SEQUENCE receipt_numbers MINVALUE 100 MAXVALUE 101 CYCLE;
CREATE VIEW next_receipt AS SELECT nextval('receipt_numbers') >= 100 AS is_valid;
