-- Triggers: their order, their rows, and every kind of write.
CREATE TYPE state AS ENUM ('open', 'closed')
CREATE TABLE calls (id serial PRIMARY KEY, entry text)
CREATE TABLE items (id int PRIMARY KEY, amount numeric(6, 2) NOT NULL DEFAULT 1 CHECK (amount < 1000), note text UNIQUE, code char(3), state state DEFAULT 'open', doubled numeric GENERATED ALWAYS AS (amount * 2) STORED)
CREATE FUNCTION record_call() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO calls (entry) VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_SCHEMA, TG_TABLE_NAME, TG_NARGS, TG_ARGV[0], TG_ARGV[TG_NARGS - 1], OLD.id, NEW.id)); RETURN coalesce(NEW, OLD); END $$
CREATE FUNCTION record_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO calls (entry) VALUES (concat_ws(' ', to_jsonb(OLD), row_to_json(NEW), OLD IS NULL, NEW IS NOT NULL, NEW.* IS DISTINCT FROM OLD.*)); RETURN NULL; END $$
CREATE FUNCTION take_calls() RETURNS SETOF text LANGUAGE sql AS 'WITH taken AS (DELETE FROM calls RETURNING *) SELECT row_number() OVER (ORDER BY id) || '' '' || entry FROM taken'
CREATE TRIGGER second_before BEFORE INSERT OR UPDATE OR DELETE ON items FOR EACH ROW EXECUTE FUNCTION record_call('it''s', 2)
CREATE TRIGGER first_before BEFORE INSERT OR UPDATE OR DELETE ON items FOR EACH ROW EXECUTE PROCEDURE record_call()
CREATE TRIGGER row_after AFTER INSERT OR UPDATE OR DELETE ON items FOR EACH ROW EXECUTE FUNCTION record_rows()
CREATE TRIGGER statement_before BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON items EXECUTE FUNCTION record_call()
CREATE TRIGGER statement_after AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON items FOR EACH STATEMENT EXECUTE FUNCTION record_call()
INSERT INTO items VALUES (1, 5, 'one', 'a'), (2, DEFAULT, NULL, NULL) RETURNING *
SELECT * FROM take_calls()
UPDATE items SET amount = amount + 1 WHERE id = 1
UPDATE items SET amount = 0 WHERE id = 99
UPDATE items SET note = note WHERE id = 2
SELECT * FROM take_calls()
INSERT INTO items (id, amount) VALUES (2, 7), (3, 8) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount RETURNING id, doubled
INSERT INTO items (id) VALUES (3), (4) ON CONFLICT DO NOTHING
SELECT * FROM take_calls()
INSERT INTO items (id) SELECT generate_series(5, 6)
COPY items FROM STDIN
UPDATE items SET id = id + 10 FROM (VALUES (5)) chosen (chosen_id) WHERE id = chosen_id
DELETE FROM items WHERE id = 6 RETURNING id, amount
WITH first AS (INSERT INTO items (id) VALUES (7) RETURNING id) INSERT INTO items (id) SELECT id + 1 FROM first WHERE false
SELECT * FROM take_calls()
MERGE INTO items USING (VALUES (1), (2), (9)) source (id) ON items.id = source.id WHEN MATCHED AND source.id = 1 THEN DELETE WHEN MATCHED THEN DO NOTHING WHEN NOT MATCHED THEN DO NOTHING
MERGE INTO items USING (VALUES (2)) source (id) ON items.id = source.id WHEN MATCHED AND source.id = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = 3 WHEN NOT MATCHED THEN INSERT (id) VALUES (source.id)
MERGE INTO items USING (VALUES (9)) source (id) ON items.id = source.id WHEN NOT MATCHED THEN INSERT (id) VALUES (source.id)
SELECT * FROM take_calls()
BEGIN
INSERT INTO items (id) VALUES (20)
SAVEPOINT before_error
INSERT INTO items (id) VALUES (21), (20)
ROLLBACK TO before_error
DELETE FROM items WHERE id = 20
COMMIT
SELECT * FROM take_calls()
DO $$ BEGIN INSERT INTO items (id) VALUES (30); BEGIN INSERT INTO items (id) VALUES (31), (30); EXCEPTION WHEN unique_violation THEN END; END $$
TRUNCATE items
SELECT * FROM take_calls()
-- The system catalog.
SELECT tgname, tgtype, tgenabled, tgisinternal, tgnargs, tgargs, tgattr::text, tgfoid::regproc::text, pg_get_triggerdef(oid), pg_get_triggerdef(oid, true) FROM pg_trigger WHERE tgrelid = 'items'::regclass
SELECT tgname, refobjid = tgrelid, refobjid = tgfoid, deptype FROM pg_depend JOIN pg_trigger t ON objid = t.oid AND classid = t.tableoid WHERE tgrelid = 'items'::regclass
SELECT relname, relhastriggers FROM pg_class WHERE oid IN ('items'::regclass, 'calls'::regclass)
SELECT tablename, hastriggers FROM pg_tables WHERE schemaname = 'script'
SELECT prorettype, pg_get_function_result(oid), pg_get_functiondef(oid) FROM pg_proc WHERE proname = 'record_rows'
-- Disabling, replacing and dropping.
ALTER TABLE items DISABLE TRIGGER USER
ALTER TABLE items ENABLE TRIGGER first_before
ALTER TABLE items DISABLE TRIGGER missing
INSERT INTO items (id) VALUES (1)
SELECT tgname, tgenabled FROM pg_trigger WHERE tgrelid = 'items'::regclass
ALTER TABLE items ENABLE TRIGGER ALL
CREATE TRIGGER first_before AFTER DELETE ON items EXECUTE FUNCTION record_call()
CREATE OR REPLACE TRIGGER first_before AFTER DELETE ON items EXECUTE FUNCTION record_call()
DROP TRIGGER second_before ON items
DROP TRIGGER second_before ON items
DROP TRIGGER IF EXISTS second_before ON script.items
DROP TRIGGER IF EXISTS second_before ON missing
DROP TRIGGER second_before ON missing
DELETE FROM items
SELECT * FROM take_calls()
DROP FUNCTION record_rows
DROP FUNCTION record_rows CASCADE
DROP TRIGGER first_before ON items
DROP TRIGGER statement_before ON items
DROP TRIGGER statement_after ON items
SELECT count(*) FROM pg_trigger WHERE tgrelid = 'items'::regclass
-- A BEFORE trigger changes or skips the row, which must then satisfy every constraint.
CREATE FUNCTION edit_item() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN CASE NEW.code WHEN 'ski' THEN RETURN NULL; WHEN 'old' THEN RETURN OLD; WHEN 'key' THEN NEW.id := NEW.id + 100; WHEN 'nul' THEN NEW.amount := NULL; WHEN 'big' THEN NEW.amount = 1000; WHEN 'dup' THEN NEW.note := 'one'; WHEN 'rnd' THEN NEW.amount := 1.005; NEW.state := 'closed'; NEW.code := 'x'; WHEN 'lng' THEN NEW.note := repeat(md5(NEW.id::text), 20); WHEN 'err' THEN RAISE EXCEPTION 'refused' USING ERRCODE = 'LC001'; ELSE NULL; END CASE; RETURN NEW; END $$
CREATE TRIGGER edit_item BEFORE INSERT OR UPDATE ON items FOR EACH ROW EXECUTE FUNCTION edit_item()
INSERT INTO items (id, note, code) VALUES (1, 'one', NULL), (2, 'two', 'ski'), (3, 'three', 'key'), (4, 'four', 'rnd'), (5, 'five', 'old'), (6, 'six', 'lng') RETURNING *
INSERT INTO items (id, code) VALUES (7, 'nul')
INSERT INTO items (id, code) VALUES (7, 'big')
INSERT INTO items (id, code) VALUES (7, 'dup')
INSERT INTO items (id, code) VALUES (7, 'err')
UPDATE items SET code = 'nul' WHERE id = 4
UPDATE items SET code = 'big' WHERE id = 4
UPDATE items SET code = 'dup' WHERE id = 4
UPDATE items SET code = 'ski' RETURNING id
UPDATE items SET code = 'old', amount = 9 WHERE id = 4 RETURNING *
UPDATE items SET amount = 2 WHERE id IN (6, 103) RETURNING *
INSERT INTO items (id, code) VALUES (1, 'rnd') ON CONFLICT (id) DO UPDATE SET amount = excluded.amount + 1, code = 'key' RETURNING *
INSERT INTO items (id) VALUES (4) ON CONFLICT (id) DO UPDATE SET code = 'ski' RETURNING *
MERGE INTO items USING (VALUES (6, 'key'), (8, 'ski'), (9, 'rnd')) source (id, code) ON items.id = source.id WHEN MATCHED THEN UPDATE SET code = source.code WHEN NOT MATCHED THEN INSERT (id, code) VALUES (source.id, source.code)
SELECT id FROM items WHERE note = 'three'
TABLE items
CREATE FUNCTION return_new() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
CREATE TRIGGER keep_items BEFORE DELETE ON items FOR EACH ROW WHEN (OLD.state = 'closed') EXECUTE FUNCTION return_new()
DELETE FROM items RETURNING id
DROP TYPE state
DROP TYPE state CASCADE
DELETE FROM items RETURNING id
-- UPDATE OF and WHEN follow the changes of columns.
CREATE TABLE accounts (unused int, id int PRIMARY KEY, balance int, credit int, total int GENERATED ALWAYS AS (balance + 1) STORED, details text)
INSERT INTO accounts (id, balance, credit) VALUES (1, 0, 0), (2, 0, 0)
CREATE TRIGGER of_credit AFTER UPDATE OF credit, id ON accounts FOR EACH ROW EXECUTE FUNCTION record_call()
CREATE TRIGGER of_total AFTER UPDATE OF total ON accounts EXECUTE FUNCTION record_call()
CREATE TRIGGER when_raised AFTER UPDATE ON accounts FOR EACH ROW WHEN (NEW.credit > OLD.credit) EXECUTE FUNCTION record_call()
CREATE TRIGGER when_changed AFTER UPDATE ON accounts FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION record_call()
UPDATE accounts SET balance = 0 WHERE id = 2
UPDATE accounts SET credit = id - 1
UPDATE accounts SET details = 'a' WHERE id = 1
SELECT * FROM take_calls()
ALTER TABLE accounts DROP COLUMN unused
ALTER TABLE accounts RENAME credit TO "Limit"
ALTER TABLE accounts ADD COLUMN added int DEFAULT 3
ALTER TABLE accounts RENAME TO wallets
UPDATE wallets SET "Limit" = 5 WHERE id = 1
UPDATE wallets SET added = 2 + id
SELECT * FROM take_calls()
SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'of_credit'
ALTER TABLE wallets ALTER "Limit" TYPE bigint
ALTER TABLE wallets DROP COLUMN "Limit"
ALTER TABLE wallets DROP COLUMN "Limit" CASCADE
SELECT tgname FROM pg_trigger WHERE tgrelid = 'wallets'::regclass
-- Referential actions fire the triggers of the referencing table.
CREATE TABLE parents (id int PRIMARY KEY)
CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents ON UPDATE CASCADE ON DELETE CASCADE, token uuid)
CREATE TABLE leaves (id int, child_id int REFERENCES children ON DELETE SET NULL)
INSERT INTO parents VALUES (1), (2), (3), (4)
INSERT INTO children VALUES (10, 1), (20, 2), (30, 3), (40, 4)
INSERT INTO leaves VALUES (100, 10)
DELETE FROM parents WHERE id = 4
CREATE FUNCTION assign_token() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF current_user IS NOT NULL THEN NEW.token := gen_random_uuid(); END IF; RETURN NEW; END $$
CREATE TRIGGER assign_token BEFORE UPDATE ON children FOR EACH ROW EXECUTE FUNCTION assign_token()
CREATE TRIGGER child_row AFTER UPDATE OR DELETE ON children FOR EACH ROW EXECUTE FUNCTION record_call()
CREATE TRIGGER child_before BEFORE DELETE ON children EXECUTE FUNCTION record_call()
CREATE TRIGGER child_after AFTER DELETE ON children EXECUTE FUNCTION record_call()
CREATE TRIGGER leaf_row AFTER UPDATE OF child_id ON leaves FOR EACH ROW EXECUTE FUNCTION record_call()
CREATE TRIGGER leaf_truncation AFTER TRUNCATE ON leaves EXECUTE FUNCTION record_call()
UPDATE parents SET id = 5 WHERE id = 3
SELECT id, parent_id, token IS NULL FROM children
DELETE FROM parents WHERE id > 1
SELECT * FROM take_calls()
MERGE INTO parents USING (VALUES (1)) source (id) ON parents.id = source.id WHEN MATCHED THEN DELETE
TRUNCATE parents CASCADE
SELECT entry FROM calls
TRUNCATE calls
CREATE FUNCTION lose_parent() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.parent_id := 99; RETURN NEW; END'
CREATE TRIGGER lose_parent BEFORE UPDATE ON children FOR EACH ROW EXECUTE FUNCTION lose_parent()
INSERT INTO children VALUES (1)
UPDATE children SET token = NULL
-- A trigger uses its own table.
CREATE TABLE entries (id int PRIMARY KEY, amount int, earlier_count int, total int)
CREATE TABLE entry_history (id int, amount int, earlier_count int, total int, operation text)
CREATE FUNCTION count_earlier() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SELECT count(*) INTO NEW.earlier_count FROM entries WHERE amount > 0; RETURN NEW; END'
CREATE FUNCTION store_total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE entries SET total = (SELECT sum(amount) FROM entries) WHERE id = NEW.id; INSERT INTO entry_history SELECT NEW.*, TG_OP; RETURN NULL; END'
CREATE TRIGGER count_earlier BEFORE INSERT OR UPDATE OF amount ON entries FOR EACH ROW EXECUTE FUNCTION count_earlier()
CREATE TRIGGER store_total AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION store_total()
INSERT INTO entries VALUES (1, 5), (2, 6), (3, -1) RETURNING *
TABLE entries
UPDATE entries SET amount = -amount WHERE id = 1 RETURNING *
TABLE entry_history
CREATE TRIGGER endless AFTER UPDATE ON entries FOR EACH ROW EXECUTE FUNCTION store_total()
UPDATE entries SET total = 0 WHERE id = 1
DROP TRIGGER endless ON entries
CREATE TRIGGER early BEFORE UPDATE OF earlier_count ON entries FOR EACH ROW EXECUTE FUNCTION store_total()
unsupported: UPDATE entries SET earlier_count = 0
CREATE FUNCTION log_insert() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO entry_history (id) VALUES (0); RETURN NEW; END'
CREATE TRIGGER log_insert BEFORE INSERT ON entries EXECUTE FUNCTION log_insert()
unsupported: INSERT INTO entries SELECT id + 10 FROM entry_history
CREATE FUNCTION touch_item() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE items SET amount = amount + 1 WHERE id = OLD.id; RETURN NEW; END'
CREATE TRIGGER touch_item BEFORE UPDATE OF note ON items FOR EACH ROW EXECUTE FUNCTION touch_item()
INSERT INTO items (id) VALUES (1)
INSERT INTO items (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET note = 'a'
-- Privileges.
CREATE ROLE trigger_clerk
GRANT USAGE ON SCHEMA script TO trigger_clerk
GRANT SELECT, UPDATE ON wallets TO trigger_clerk
SET ROLE trigger_clerk
UPDATE wallets SET details = 'b'
CREATE TRIGGER of_clerk AFTER INSERT ON wallets EXECUTE FUNCTION return_new()
DROP TRIGGER when_changed ON wallets
ALTER TABLE wallets DISABLE TRIGGER when_changed
RESET ROLE
CREATE OR REPLACE FUNCTION record_call() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN INSERT INTO calls (entry) VALUES (current_setting('search_path')); RETURN NULL; END $$
REVOKE EXECUTE ON FUNCTION record_call FROM PUBLIC
GRANT TRIGGER ON wallets TO trigger_clerk
SET ROLE trigger_clerk
UPDATE wallets SET details = 'b'
CREATE TRIGGER of_clerk AFTER INSERT ON wallets EXECUTE FUNCTION record_call()
CREATE TRIGGER of_clerk AFTER INSERT ON wallets EXECUTE FUNCTION return_new()
RESET ROLE
SELECT * FROM take_calls()
DROP OWNED BY trigger_clerk
DROP ROLE trigger_clerk
-- Invalid and unsupported forms.
CREATE FUNCTION no_result() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END'
CREATE TRIGGER no_result AFTER INSERT ON parents EXECUTE FUNCTION no_result()
INSERT INTO parents VALUES (1)
CREATE FUNCTION take_lock() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF NEW.id = 1 THEN PERFORM FROM items FOR UPDATE SKIP LOCKED; ELSE PERFORM pg_advisory_xact_lock(1); END IF; RETURN NEW; END'
CREATE TRIGGER take_lock AFTER INSERT ON leaves FOR EACH ROW EXECUTE FUNCTION take_lock()
unsupported: INSERT INTO leaves VALUES (1)
unsupported: INSERT INTO leaves VALUES (2)
SELECT return_new()
CREATE FUNCTION invalid(a int) RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END'
CREATE FUNCTION invalid() RETURNS trigger LANGUAGE sql AS 'SELECT 1'
CREATE OR REPLACE FUNCTION return_new() RETURNS void LANGUAGE plpgsql AS 'BEGIN END'
CREATE TRIGGER invalid AFTER INSERT ON items EXECUTE FUNCTION take_calls()
CREATE TRIGGER invalid AFTER INSERT ON items EXECUTE FUNCTION missing()
CREATE TRIGGER invalid AFTER INSERT ON missing EXECUTE FUNCTION return_new()
CREATE TRIGGER invalid AFTER UPDATE OF missing ON items EXECUTE FUNCTION return_new()
CREATE TRIGGER invalid AFTER UPDATE OF id, id ON items EXECUTE FUNCTION return_new()
CREATE TRIGGER invalid AFTER INSERT ON items FOR EACH ROW WHEN (OLD.id = 1) EXECUTE FUNCTION return_new()
CREATE TRIGGER invalid AFTER DELETE ON items FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION return_new()
CREATE TRIGGER invalid AFTER UPDATE ON items WHEN (NEW.id = 1) EXECUTE FUNCTION return_new()
CREATE TRIGGER invalid AFTER UPDATE ON items FOR EACH ROW WHEN (id = 1) EXECUTE FUNCTION return_new()
CREATE TRIGGER invalid AFTER UPDATE ON items FOR EACH ROW WHEN (NEW.id) EXECUTE FUNCTION return_new()
CREATE TRIGGER invalid AFTER UPDATE ON items FOR EACH ROW WHEN (EXISTS (SELECT 1)) EXECUTE FUNCTION return_new()
CREATE TRIGGER invalid BEFORE UPDATE ON items FOR EACH ROW WHEN (NEW.doubled = 1) EXECUTE FUNCTION return_new()
CREATE TRIGGER invalid AFTER TRUNCATE ON items FOR EACH ROW EXECUTE FUNCTION return_new()
CREATE TRIGGER invalid INSTEAD OF INSERT ON items FOR EACH ROW EXECUTE FUNCTION return_new()
CREATE VIEW item_ids AS SELECT id FROM items
CREATE TABLE days (id int, amount int, earlier_count int, total int) PARTITION BY RANGE (id)
CREATE TABLE first_days PARTITION OF days FOR VALUES FROM (-10) TO (0)
unsupported: CREATE TRIGGER refused INSTEAD OF INSERT ON item_ids FOR EACH ROW EXECUTE FUNCTION return_new()
unsupported: CREATE TRIGGER refused AFTER INSERT ON days FOR EACH ROW EXECUTE FUNCTION return_new()
unsupported: CREATE TRIGGER refused AFTER INSERT ON first_days FOR EACH ROW EXECUTE FUNCTION return_new()
unsupported: ALTER TABLE days ATTACH PARTITION entries FOR VALUES FROM (0) TO (10)
unsupported: CREATE CONSTRAINT TRIGGER refused AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION return_new()
unsupported: CREATE TRIGGER refused AFTER INSERT ON items REFERENCING NEW TABLE AS added EXECUTE FUNCTION return_new()
unsupported: ALTER TABLE items DISABLE TRIGGER ALL
unsupported: ALTER TABLE items ENABLE REPLICA TRIGGER edit_item
unsupported: ALTER TRIGGER edit_item ON items RENAME TO other
unsupported: COMMENT ON TRIGGER edit_item ON items IS 'edits'
unsupported: CREATE FUNCTION return_new(a int) RETURNS int LANGUAGE sql AS 'SELECT 1'
DROP TABLE entries
DROP FUNCTION store_total, count_earlier
