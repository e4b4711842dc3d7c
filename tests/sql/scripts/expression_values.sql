-- The text form of a regclass or a regtype is a name.
CREATE TABLE names (name text)
SELECT format('DROP TABLE %s %I %L', oid::regclass, oid::regclass, 23::regtype), concat(oid::regclass), concat_ws(',', relnamespace::regnamespace, relkind), quote_literal(oid::regclass), quote_nullable(oid::regclass) FROM pg_class WHERE oid = 'names'::regclass
SELECT to_jsonb(oid::regclass), jsonb_build_array(oid::regclass, 23::oid), json_build_object('type', 23::regtype)::text FROM pg_class WHERE oid = 'names'::regclass
SELECT jsonb_agg(atttypid::regtype), jsonb_object_agg(attrelid::regclass, attname) FROM pg_attribute WHERE attrelid = 'names'::regclass AND attnum > 0
-- A subscript of jsonb is a path, whatever its type.
SELECT ('[5, 6]'::jsonb)['1'], ('[5, 6]'::jsonb)[-1], ('7'::jsonb)[0], ('{"0": 1}'::jsonb)[0], ('{"a": [{"b": 2}]}'::jsonb)['a'][0]['b'], ('[5]'::jsonb)['a'], ('[5]'::jsonb)[NULL]
SELECT ('[5, 6]'::jsonb)[1.0]
-- A field of a fixed width.
SELECT to_date('20241', 'YYYYMMDD')
SELECT to_date('20241-1', 'YYYYMMDD')
SELECT to_date('2024011', 'YYYYMMDD'), to_date('202401', 'YYYYMMDD'), to_date('2024', 'YYYYMMDD')
-- The offset of a real key is a double precision.
SELECT x, count(*) OVER (ORDER BY x RANGE 0.1 PRECEDING), count(*) OVER (ORDER BY x DESC RANGE 0.25 PRECEDING) FROM (VALUES (0.1::real), (0.2::real)) v(x)
-- The output parameter of a function names its column.
CREATE TABLE attributes (id int, value text, tags jsonb)
INSERT INTO attributes VALUES (1, 'expired', '["active"]'), (2, 'gold', '["expired"]')
SELECT id FROM attributes WHERE EXISTS (SELECT FROM jsonb_array_elements_text(tags) e WHERE value = 'expired')
SELECT * FROM json_array_elements_text('[7]') WITH ORDINALITY e
SELECT * FROM ROWS FROM (jsonb_array_elements('[7]'), jsonb_object_keys('{"a": 1}'))
SELECT e.value, jsonb_array_elements.value, k, c FROM jsonb_array_elements('[1]') e, jsonb_array_elements('[2]'), jsonb_object_keys('{"a": 1}') k, jsonb_array_elements('[3]') r(c)
SELECT e, e ->> 'a', jsonb_agg(e), (SELECT e) FROM jsonb_array_elements('[{"a": 1}]') e GROUP BY e
SELECT jsonb_array_elements_text || tag FROM jsonb_array_elements_text('["a"]'), jsonb_array_elements_text('["b"]') tag
-- An item of WITH RECURSIVE can read a later one.
WITH RECURSIVE a AS (SELECT * FROM b), b AS (SELECT * FROM attributes), attributes AS (SELECT 1 AS id UNION SELECT id + 1 FROM attributes WHERE id < 3) SELECT * FROM a
WITH a AS (SELECT id FROM attributes), attributes AS (SELECT 7 AS id) SELECT * FROM a
-- The column of an inner USING comes from the side that is not converted.
SELECT id FROM attributes JOIN (VALUES (1.00)) v(id) USING (id)
SELECT id FROM attributes LEFT JOIN (VALUES (1.00)) v(id) USING (id)
