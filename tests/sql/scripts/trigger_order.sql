-- AFTER triggers alternate with the checks and actions of foreign keys.
CREATE TABLE accounts (id int PRIMARY KEY)
CREATE TABLE entries (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE ON UPDATE CASCADE)
CREATE TABLE notes (entry_id int REFERENCES entries ON DELETE CASCADE)
CREATE TABLE audit (position int, event text, account_sum int, entry_count int, note_count int)
INSERT INTO accounts VALUES (1), (2), (3)
INSERT INTO entries VALUES (1, 1), (2, 1), (3, 2), (4, 3)
INSERT INTO notes VALUES (1), (2), (3), (4)
CREATE FUNCTION record_state() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit SELECT (SELECT count(*) FROM audit), concat_ws(' ', TG_NAME, TG_TABLE_NAME, TG_OP), sum(account_id), count(*), (SELECT count(*) FROM notes) FROM entries; RETURN NULL; END $$
CREATE TRIGGER each_row AFTER DELETE OR UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION record_state()
BEGIN; DELETE FROM accounts; SELECT * FROM audit ORDER BY 1
ROLLBACK
CREATE TRIGGER "01_early" AFTER DELETE OR UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION record_state()
CREATE TRIGGER once AFTER DELETE OR UPDATE ON accounts EXECUTE FUNCTION record_state()
CREATE TRIGGER each_row AFTER DELETE OR UPDATE ON entries FOR EACH ROW EXECUTE FUNCTION record_state()
CREATE TRIGGER once AFTER DELETE OR UPDATE ON entries EXECUTE FUNCTION record_state()
CREATE TRIGGER each_row AFTER DELETE ON notes FOR EACH ROW EXECUTE FUNCTION record_state()
BEGIN; DELETE FROM accounts; SELECT * FROM audit ORDER BY 1
ROLLBACK
BEGIN; UPDATE accounts SET id = id + 10; SELECT * FROM audit ORDER BY 1
ROLLBACK
DROP TRIGGER each_row ON accounts; DROP TRIGGER "01_early" ON accounts; DROP TRIGGER once ON accounts
DELETE FROM accounts WHERE id < 3
SELECT * FROM audit ORDER BY 1
-- The trigger of one row supplies the parent of the next.
CREATE FUNCTION open_next_account() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO accounts VALUES (NEW.account_id + 1); RETURN NULL; END $$
CREATE TRIGGER open_next AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION open_next_account()
INSERT INTO entries VALUES (5, 3), (6, 4), (7, 5)
INSERT INTO entries VALUES (8, 6), (9, 8)
SELECT * FROM accounts
-- The UPDATE of a referential action replaces the queued statement triggers of its table, also those of other columns.
CREATE TABLE tree_nodes (id int PRIMARY KEY, parent_id int REFERENCES tree_nodes ON DELETE SET NULL ON UPDATE CASCADE, weight int)
INSERT INTO tree_nodes VALUES (1, NULL, 0), (2, 1, 0), (3, NULL, 0), (4, 3, 0)
CREATE TABLE tree_calls (name text)
CREATE FUNCTION log_tree_call() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO tree_calls VALUES (TG_NAME); RETURN NULL; END'
CREATE TRIGGER weights AFTER UPDATE OF weight ON tree_nodes EXECUTE FUNCTION log_tree_call()
MERGE INTO tree_nodes USING (VALUES (1), (3)) v (id) ON tree_nodes.id = v.id WHEN MATCHED AND v.id = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET weight = 1
DELETE FROM tree_calls RETURNING *
CREATE TRIGGER updates AFTER UPDATE ON tree_nodes EXECUTE FUNCTION log_tree_call()
CREATE TRIGGER deletes AFTER DELETE ON tree_nodes EXECUTE FUNCTION log_tree_call()
CREATE TRIGGER before_updates BEFORE UPDATE ON tree_nodes EXECUTE FUNCTION log_tree_call()
UPDATE tree_nodes SET id = 5, weight = 2 WHERE id = 3
DELETE FROM tree_calls RETURNING *
UPDATE tree_nodes SET id = 5, weight = 3 WHERE id = 5
DELETE FROM tree_calls RETURNING *
DELETE FROM tree_nodes WHERE id = 5
DELETE FROM tree_calls RETURNING *
