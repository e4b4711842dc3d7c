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
