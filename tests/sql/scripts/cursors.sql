-- Cursors and LOCK TABLE.
CREATE TABLE items (id int PRIMARY KEY, note text)
INSERT INTO items SELECT n, 'item ' || n FROM generate_series(1, 700) n
DECLARE outside CURSOR FOR SELECT 1
FETCH missing
CLOSE missing
LOCK TABLE items IN ACCESS SHARE MODE
BEGIN
LOCK TABLE items IN ACCESS SHARE MODE
DECLARE ordered NO SCROLL CURSOR FOR SELECT * FROM items ORDER BY id
DECLARE "Other Name" CURSOR WITHOUT HOLD FOR WITH small AS (SELECT id FROM items WHERE id < 4) SELECT sum(id) FROM small
FETCH ordered
FETCH FORWARD 3 FROM ordered
DELETE FROM items WHERE id IN (2, 6)
FETCH 2 IN ordered
FETCH ALL "Other Name"
FETCH ALL "Other Name"
MOVE 300 ordered
FETCH RELATIVE 4 ordered
FETCH ABSOLUTE 320 ordered
DECLARE after_write CURSOR FOR SELECT id FROM items WHERE id < 8 ORDER BY id
UPDATE items SET id = -id WHERE id = 7
FETCH ALL after_write
FETCH ALL ordered
FETCH ordered
CLOSE ordered
DECLARE ordered CURSOR FOR SELECT 1 / (3 - n) FROM generate_series(1, 2) n
MOVE ALL ordered
COMMIT
FETCH ordered
SELECT count(*), min(id) FROM items
BEGIN
DECLARE first NO SCROLL CURSOR FOR SELECT id FROM items ORDER BY id
SAVEPOINT before_second
DECLARE second CURSOR FOR SELECT id FROM items ORDER BY id
FETCH 3 first
ROLLBACK TO before_second
FETCH first
FETCH second
ROLLBACK TO before_second
DECLARE first CURSOR FOR SELECT 1
ROLLBACK TO before_second
FETCH ABSOLUTE 1 first
ROLLBACK
BEGIN
LOCK TABLE missing IN ACCESS SHARE MODE
ROLLBACK
DECLARE held CURSOR WITH HOLD FOR SELECT id FROM items ORDER BY id
DELETE FROM items WHERE id > 5
FETCH 10 held
BEGIN
DECLARE abandoned CURSOR WITH HOLD FOR SELECT id FROM items ORDER BY id
MOVE 600 held
ROLLBACK
FETCH abandoned
FETCH ALL held
CLOSE held
FETCH held
DECLARE held CURSOR WITH HOLD FOR SELECT 1
CLOSE ALL
FETCH held
unsupported: DECLARE scrolling SCROLL CURSOR WITH HOLD FOR SELECT 1
unsupported: FETCH PRIOR held
unsupported: LOCK TABLE items
-- A cursor without a table computes only the rows that are fetched, also after a write.
CREATE TABLE receipts (id int)
CREATE TABLE drafts (id int)
BEGIN
DECLARE numbers CURSOR FOR SELECT n, repeat('x', 1000), 1 / (200000 - n) FROM generate_series(1, 200000) n
FETCH 2 FROM numbers
INSERT INTO receipts VALUES (1), (2)
DECLARE steps CURSOR FOR WITH RECURSIVE step AS (SELECT 1 AS n UNION ALL SELECT n + 1 FROM step) SELECT n FROM step
FETCH 2 FROM steps
SELECT id FROM receipts FOR UPDATE
SAVEPOINT attempt
MOVE 100000 IN numbers
ROLLBACK TO attempt
FETCH 1 FROM numbers
FETCH 1 FROM steps
COMMIT
-- The table of an open cursor can be neither truncated nor dropped.
BEGIN
DECLARE pending CURSOR FOR SELECT id FROM receipts
SAVEPOINT attempt
TRUNCATE drafts, receipts
ROLLBACK TO attempt
FETCH ALL FROM pending
DROP TABLE receipts
ROLLBACK TO attempt
TRUNCATE drafts
DROP TABLE drafts
CLOSE pending
TRUNCATE receipts
INSERT INTO receipts VALUES (3)
COMMIT
BEGIN; DECLARE pending CURSOR FOR SELECT id FROM receipts
TRUNCATE receipts; COMMIT
ROLLBACK
SELECT id FROM receipts
BEGIN; DECLARE pending CURSOR WITH HOLD FOR SELECT id FROM receipts; COMMIT
TRUNCATE receipts
FETCH ALL FROM pending
CLOSE pending
-- A cursor uses each partition that its conditions do not exclude.
CREATE TABLE events (id int, amount int) PARTITION BY RANGE (id)
CREATE TABLE old_events PARTITION OF events FOR VALUES FROM (0) TO (10)
CREATE TABLE new_events PARTITION OF events DEFAULT
INSERT INTO events VALUES (1, 1), (11, 1)
BEGIN; DECLARE pending CURSOR FOR SELECT id FROM events WHERE amount > 0; SAVEPOINT attempt
TRUNCATE old_events
ROLLBACK TO attempt
DROP TABLE new_events
ROLLBACK TO attempt
TRUNCATE receipts
FETCH ALL FROM pending
ROLLBACK
BEGIN; DECLARE pending CURSOR FOR SELECT id FROM events WHERE id > 10 OR id < 0
TRUNCATE old_events
FETCH ALL FROM pending
COMMIT
BEGIN; DECLARE joined CURSOR FOR SELECT id FROM events JOIN (VALUES (11), (12)) v (key) ON key = id WHERE key = 11
DECLARE grouped CURSOR FOR SELECT id FROM events GROUP BY id HAVING id = 11
DECLARE nested CURSOR FOR WITH item AS (SELECT id FROM events) SELECT * FROM item WHERE id = 11
TRUNCATE old_events
FETCH ALL FROM joined
COMMIT
-- A cursor WITH HOLD formats its values in the time zone of each fetch.
DECLARE times CURSOR WITH HOLD FOR SELECT moment, ARRAY[moment, NULL], timestamp '2020-01-01', 'text' FROM (VALUES (timestamptz '2020-01-01 00:00:00.5Z'), ('2020-07-01 00:00Z'), ('0044-03-15 12:00Z BC'), ('infinity'), (NULL)) v (moment)
FETCH 1 FROM times
SET TimeZone = 'America/New_York'
FETCH ALL FROM times
CLOSE times
BEGIN; DECLARE times CURSOR FOR SELECT (timestamptz '2020-01-01 00:00Z' + step * interval '1 day')::text FROM generate_series(1, 2) step
FETCH 1 FROM times
SET LOCAL TimeZone = 'Asia/Tokyo'
unsupported: FETCH 1 FROM times
ROLLBACK
-- A cursor WITH HOLD converts its values in the time zone of each fetch before the commit, and then of the commit.
CREATE TABLE moments AS SELECT timestamptz '2020-01-01 00:00Z' + step * interval '1 day' AS moment FROM generate_series(1, 3) step
BEGIN
DECLARE converted CURSOR WITH HOLD FOR SELECT moment::date FROM moments
SET LOCAL TimeZone = 'Asia/Tokyo'
unsupported: FETCH 1 FROM converted
ROLLBACK
BEGIN
DECLARE converted CURSOR WITH HOLD FOR SELECT moment::text FROM moments
DECLARE filtered CURSOR WITH HOLD FOR SELECT moment FROM moments WHERE moment < current_date - 1 AND date_trunc('day', moment) <> moment
DECLARE aggregated CURSOR WITH HOLD FOR SELECT json_agg(moment)::text FROM moments
DECLARE windowed CURSOR WITH HOLD FOR SELECT (json_object_agg(moment, 1) OVER ())::text FROM moments
DECLARE latest CURSOR WITH HOLD FOR SELECT max(moment), json_agg(1)::text FROM moments
DECLARE unconverted CURSOR WITH HOLD FOR SELECT moment FROM moments WHERE moment > '2020-01-01' AND moment < now() ORDER BY 1
SET LOCAL TimeZone = 'Asia/Tokyo'
FETCH 1 FROM unconverted
COMMIT
FETCH ALL FROM unconverted
unsupported: FETCH ALL FROM converted
unsupported: FETCH ALL FROM filtered
unsupported: FETCH ALL FROM aggregated
unsupported: FETCH ALL FROM windowed
FETCH ALL FROM latest
CLOSE ALL
BEGIN
SET LOCAL TimeZone = 'Asia/Tokyo'
DECLARE converted CURSOR WITH HOLD FOR SELECT moment::text FROM moments ORDER BY 1
COMMIT
FETCH 1 FROM converted
FETCH ALL FROM converted
CLOSE ALL
RESET TimeZone
