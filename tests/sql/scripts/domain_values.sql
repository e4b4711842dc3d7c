-- An expression keeps the domain of its value where PostgreSQL does.
CREATE DOMAIN positive AS numeric(8, 2) DEFAULT 7 CHECK (VALUE > 0)
CREATE DOMAIN required AS int NOT NULL
CREATE TABLE limits (id int, amount positive, code required)
INSERT INTO limits VALUES (1, 5, 1)
CREATE VIEW all_limits AS SELECT * FROM limits
CREATE FUNCTION get_amount() RETURNS positive LANGUAGE sql AS 'SELECT 3'
CREATE TABLE new_limits AS SELECT * FROM limits
INSERT INTO new_limits VALUES (2, -5, 1)
INSERT INTO new_limits VALUES (2, 5, NULL)
INSERT INTO new_limits (id, code) VALUES (2, 2) RETURNING *
CREATE TABLE kept AS WITH item AS (SELECT amount FROM all_limits UNION SELECT amount FROM limits) SELECT l.amount AS a, (SELECT amount FROM item) AS b, 4::positive AS c, get_amount() AS d, coalesce(l.amount, get_amount()) AS e, CASE WHEN id = 1 THEN l.amount ELSE 1::positive END AS f, first_value(l.amount) OVER () AS g, h, i FROM limits l, get_amount() h, (VALUES (1::positive)) v(i)
CREATE TABLE lost AS SELECT amount + 1 AS a, amount::numeric AS b, coalesce(amount, 0) AS c, CASE WHEN id = 1 THEN amount END AS d, nullif(amount, 1) AS e, (SELECT max(amount) FROM limits) AS f, (SELECT amount FROM limits UNION SELECT 5) AS g FROM limits
SELECT * INTO joined FROM limits JOIN new_limits n USING (id, amount, code)
WITH deleted AS (DELETE FROM new_limits RETURNING amount) SELECT * INTO removed FROM deleted
SELECT table_name::text, column_name::text, domain_name::text FROM information_schema.columns WHERE table_schema = current_schema() AND table_name IN ('kept', 'lost', 'joined', 'removed') ORDER BY 1, 2
-- NULL passes a NOT NULL domain only if it already has that domain, or stands for a missing row or call.
CREATE FUNCTION accept(code required) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'
SELECT accept(nullif(id, 1)) FROM limits
SELECT accept((SELECT id FROM limits WHERE false))
SELECT accept((SELECT code FROM limits WHERE false))
SELECT accept(code) FROM (VALUES (1)) v LEFT JOIN all_limits ON false
DO $$ DECLARE code int; BEGIN PERFORM accept(code); END $$
DO $$ DECLARE item record; BEGIN SELECT code INTO item FROM (VALUES (1)) v LEFT JOIN limits ON false; PERFORM accept(item.code); END $$
CREATE FUNCTION convert_code(code int) RETURNS required LANGUAGE sql AS 'SELECT code'
CREATE FUNCTION find_code(key int) RETURNS required LANGUAGE sql AS 'SELECT id FROM limits WHERE id = key'
CREATE FUNCTION join_code() RETURNS required LANGUAGE sql AS 'SELECT code FROM (VALUES (1)) v LEFT JOIN limits ON false'
CREATE FUNCTION clear_code(code int) RETURNS required STRICT LANGUAGE plpgsql AS 'BEGIN RETURN nullif(code, 1); END'
CREATE FUNCTION list_amounts(step int) RETURNS SETOF positive LANGUAGE sql AS 'SELECT 1 UNION ALL SELECT 1 + step'
CREATE FUNCTION lower_amount(step int) RETURNS positive LANGUAGE sql AS 'UPDATE limits SET id = id RETURNING amount - step'
CREATE FUNCTION negate_amount(OUT amount positive) LANGUAGE plpgsql AS 'BEGIN amount := -1; END'
SELECT convert_code(2), find_code(9), join_code(), clear_code(NULL), clear_code(2), accept(find_code(9))
SELECT convert_code(NULL)
SELECT * FROM convert_code(NULL)
SELECT clear_code(1)
SELECT * FROM clear_code(1)
SELECT * FROM list_amounts(1)
SELECT * FROM list_amounts(-1)
SELECT lower_amount(1)
SELECT lower_amount(5)
SELECT negate_amount()
CREATE FUNCTION guard_amount(step int) RETURNS positive LANGUAGE plpgsql AS 'BEGIN RETURN step; EXCEPTION WHEN OTHERS THEN RETURN 9; END'
CREATE FUNCTION miss_code() RETURNS required LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT code FROM limits WHERE false); END'
SELECT guard_amount(1), miss_code()
SELECT guard_amount(0)
CREATE FUNCTION copy_amount() RETURNS positive LANGUAGE plpgsql AS 'DECLARE amount required := 0; BEGIN RETURN amount; END'
SELECT copy_amount()
CREATE FUNCTION omit_code(OUT code required) LANGUAGE plpgsql AS 'BEGIN END'
SELECT omit_code()
-- The row of a function and a variable keep their domains in CREATE TABLE AS. No column is an array of a domain.
CREATE FUNCTION list_all_limits() RETURNS SETOF limits LANGUAGE sql AS 'SELECT * FROM limits'
CREATE VIEW listed_limits AS SELECT * FROM list_all_limits()
CREATE TABLE function_rows AS SELECT * FROM list_all_limits() WITH ORDINALITY
CREATE TABLE view_rows AS SELECT * FROM listed_limits
INSERT INTO function_rows VALUES (2, -5, 1)
INSERT INTO view_rows VALUES (2, 5, NULL)
DO $$ DECLARE a positive := 1; b limits.amount%TYPE := 2; c a%TYPE := 3; d limits%ROWTYPE; e numeric := 4; BEGIN SELECT * INTO d FROM limits LIMIT 1; CREATE TABLE variable_rows AS SELECT a AS a1, b AS b1, c AS c1, d.amount AS d1, d.id AS d2, e AS e1; END $$
CREATE FUNCTION store_amount(given positive) RETURNS int LANGUAGE plpgsql AS 'BEGIN CREATE TABLE parameter_rows AS SELECT given AS a, $1 AS b; RETURN 1; END'
SELECT store_amount(5)
SELECT table_name::text, column_name::text, domain_name::text FROM information_schema.columns WHERE table_schema = 'script' AND table_name IN ('function_rows', 'view_rows', 'variable_rows', 'parameter_rows')
unsupported: CREATE TABLE amount_lists AS SELECT ARRAY[amount, 1::positive] FROM limits
unsupported: CREATE TABLE amount_lists AS SELECT * FROM (SELECT array_agg(amount) FROM limits) lists
unsupported: CREATE TABLE amount_lists AS SELECT ARRAY(SELECT amount FROM limits)
CREATE TABLE amount_lists AS SELECT array_agg(amount)::numeric[] AS a, array_agg(id) AS b, ARRAY[min(amount), 1] AS c FROM limits
SELECT * FROM amount_lists
-- CREATE TABLE AS stores the NULL of a missing row in a NOT NULL domain, but no NULL that is converted to it.
CREATE FUNCTION find_limit(int) RETURNS limits LANGUAGE sql AS 'SELECT * FROM limits WHERE id = $1'
CREATE TABLE missing_rows AS SELECT * FROM find_limit(99)
CREATE TABLE outer_rows AS SELECT l.code, f.code AS listed_code FROM (VALUES (1)) v LEFT JOIN limits l ON false LEFT JOIN list_all_limits() f ON false
SELECT * FROM missing_rows, outer_rows
INSERT INTO missing_rows VALUES (1, 1, NULL)
CREATE TABLE converted_rows AS SELECT nullif(id, id)::required FROM limits
-- A function that returns the row of a table applies the domains of its columns.
CREATE FUNCTION make_limit(amount int, code int) RETURNS limits LANGUAGE sql AS 'SELECT 1, amount, code'
CREATE FUNCTION make_limits(step int) RETURNS SETOF limits LANGUAGE sql AS 'SELECT id, amount - step, nullif(code, step) FROM limits'
CREATE FUNCTION change_limits(step int) RETURNS SETOF limits LANGUAGE sql AS 'UPDATE limits SET id = id RETURNING id, amount - step, code'
CREATE FUNCTION join_limits() RETURNS SETOF limits LANGUAGE sql AS 'SELECT l.* FROM (VALUES (1)) v LEFT JOIN limits l ON false'
CREATE FUNCTION claim_limit() RETURNS limits LANGUAGE sql AS 'SELECT id, amount + 1, code FROM limits ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED'
SELECT * FROM make_limit(2, 2)
SELECT * FROM make_limit(-2, 2)
SELECT * FROM make_limit(2, NULL)
SELECT * FROM make_limits(0)
SELECT * FROM make_limits(9)
CREATE TABLE computed_rows AS SELECT * FROM make_limits(1)
SELECT * FROM change_limits(1)
SELECT * FROM change_limits(9)
SELECT * FROM join_limits()
SELECT * FROM claim_limit()
CREATE FUNCTION declare_limit() RETURNS limits LANGUAGE plpgsql AS 'DECLARE item limits; BEGIN item.id := 1; RETURN item; END'
CREATE FUNCTION loop_limits() RETURNS SETOF limits LANGUAGE plpgsql AS 'DECLARE item record; BEGIN FOR item IN SELECT l.* FROM (VALUES (1), (2)) v (id) LEFT JOIN limits l USING (id) LOOP RETURN NEXT item; END LOOP; RETURN QUERY SELECT * FROM join_limits(); END'
SELECT * FROM declare_limit()
SELECT * FROM loop_limits()
CREATE TABLE codes (code required)
CREATE FUNCTION omit_row() RETURNS codes LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
CREATE FUNCTION omit_rows() RETURNS SETOF codes LANGUAGE plpgsql AS 'BEGIN RETURN NEXT NULL; END'
SELECT * FROM omit_row(), omit_rows() AS other (other_code)
-- A field of a record has the domain of its value.
DO $$ DECLARE item record; BEGIN SELECT amount, amount + 1 AS total INTO item FROM limits; CREATE TABLE field_rows AS SELECT item.amount, item.total; END $$
DO $$ DECLARE item record; other record; BEGIN UPDATE limits SET id = id RETURNING * INTO item; other := item; CREATE TABLE record_rows AS SELECT other.id, other.amount; END $$
DO $$ DECLARE item record; BEGIN FOR item IN EXECUTE 'SELECT code FROM limits' LOOP CREATE TABLE loop_rows AS SELECT item.code; END LOOP; END $$
SELECT table_name::text, column_name::text, domain_name::text FROM information_schema.columns WHERE table_schema = 'script' AND table_name IN ('field_rows', 'record_rows', 'loop_rows')
INSERT INTO field_rows VALUES (-5, 1)
DO $$ DECLARE item record; BEGIN SELECT * INTO item FROM limits; item.amount := 3; item.id := NULL; END $$
DO $$ DECLARE item record; BEGIN SELECT * INTO item FROM limits; item.amount := -3; END $$
DO $$ DECLARE item record; BEGIN SELECT * INTO item FROM limits; SELECT 1, NULL INTO item.id, item.code; END $$
DO $$ DECLARE item record; BEGIN SELECT amount INTO item FROM limits; SELECT amount + 0 AS amount INTO item FROM limits; item.amount := -3; END $$
DO $$ DECLARE item record; BEGIN SELECT ARRAY[amount] AS amounts INTO item FROM limits; item.amounts := ARRAY[4]; END $$
DO $$ DECLARE item record; BEGIN SELECT NULL::int AS code INTO item; PERFORM accept(item.code); END $$
DO $$ DECLARE item record; BEGIN SELECT * INTO item FROM limits WHERE false; PERFORM accept(item.code); END $$
-- A variable with %TYPE of a NOT NULL domain needs an initial value.
CREATE DOMAIN required_count AS int NOT NULL
CREATE TABLE required_counts (amount required_count)
DO $$ DECLARE total required_counts.amount%TYPE; BEGIN total := 1; END $$
DO $$ DECLARE total required_counts.amount%TYPE := 0; BEGIN total := 1; END $$
DO $$ DECLARE total required_counts%ROWTYPE; BEGIN total.amount := 1; END $$
