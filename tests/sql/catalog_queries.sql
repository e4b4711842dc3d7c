-- One statement per line, run on both servers after catalog_schema.sql. Some are meant to fail.
SELECT table_schema, table_name, table_type, is_insertable_into FROM information_schema.tables WHERE table_name LIKE 'catalog%' ORDER BY table_name DESC
SELECT table_name, column_name, ordinal_position, column_default, is_nullable, data_type, udt_name FROM information_schema.columns WHERE table_schema = current_schema AND table_name LIKE 'catalog%' ORDER BY 1, 3
SELECT character_maximum_length, character_octet_length, numeric_precision, numeric_precision_radix, numeric_scale, datetime_precision, interval_type FROM information_schema.columns c WHERE c.table_name IN ('catalog_payments', 'x') ORDER BY ordinal_position
SELECT constraint_name, constraint_type, column_name FROM information_schema.table_constraints JOIN information_schema.key_column_usage k USING (constraint_name) WHERE k.table_name ~ '^catalog_(p|O)' ORDER BY 1, ordinal_position
SELECT table_name, count(*), max(data_type), sum(ordinal_position), string_agg(column_name, ',' ORDER BY column_name DESC), count(DISTINCT is_nullable) FILTER (WHERE ordinal_position > 1) FROM information_schema.columns WHERE table_name ~* '^CATALOG' GROUP BY table_name HAVING count(*) > 1 ORDER BY 2, 1 DESC LIMIT 2 OFFSET 1
SELECT count(*), min(relname), array_agg(relname), bool_and(relhasindex) FROM pg_class WHERE relname = 'catalog_missing'
SELECT DISTINCT relkind, relpersistence FROM pg_class WHERE relname LIKE 'catalog%' ORDER BY relkind
SELECT DISTINCT ON (tablename) tablename, indexdef FROM pg_indexes WHERE indexname LIKE 'catalog%' ORDER BY tablename, indexname DESC
SELECT tablename, hasindexes FROM pg_tables WHERE tablename ~ '^catalog_..$' AND tablename !~ 'x'
SELECT EXISTS (SELECT FROM pg_tables WHERE tablename = 'catalog_payments'), to_regclass('catalog_missing') IS NULL
SELECT to_regclass('public."catalog_Order"')::text, 'int8[]'::regtype::oid, to_regtype('hstore')::text, format_type(1043, NULL), format_type(1700, 655366)
SELECT attname, format_type(atttypid, atttypmod) FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey) WHERE indrelid = 'catalog_payments'::regclass AND indisprimary ORDER BY attnum
SELECT indexrelid::regclass::text, indkey[0], indkey[9], indkey::text, array_upper(indkey, 1), k.* FROM pg_index, unnest(indkey) WITH ORDINALITY k(number, position) WHERE indrelid = 'catalog_payments'::regclass ORDER BY 1, position
SELECT conname, contype, conkey, pg_get_constraintdef(oid), (CASE WHEN conindid <> 0 THEN conindid::regclass END)::text FROM pg_constraint WHERE conrelid IN (SELECT oid FROM pg_class WHERE relname = 'catalog_payments') ORDER BY 1
SELECT c.relname, k.relname FROM pg_class c LEFT JOIN (pg_index i JOIN pg_class k ON k.oid = indexrelid AND indisprimary) ON indrelid = c.oid WHERE c.relname LIKE 'catalog%' AND c.relkind = 'r' ORDER BY 1
SELECT relname FROM pg_class c LEFT JOIN pg_index ON indrelid = c.oid AND relnatts > 2 WHERE indrelid IS NULL AND relname LIKE 'catalog%' ORDER BY 1
SELECT relname, (SELECT count(*) FROM (SELECT 1 FROM pg_index WHERE indrelid = c.oid) i), ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum) FROM pg_class c WHERE relname LIKE 'catalog%' ORDER BY 1
SELECT attname, row_number() OVER (PARTITION BY attnotnull ORDER BY attname) FROM pg_attribute WHERE attrelid = 'catalog_payments'::regclass AND attnum > 0 ORDER BY attnum
SELECT typname FROM pg_type WHERE oid IN (20, 23) UNION SELECT typname FROM pg_type WHERE oid = 20 UNION ALL VALUES ('int8'::name) ORDER BY 1
WITH RECURSIVE types(oid, depth) AS (SELECT oid, 0 FROM pg_type WHERE typname = '_uuid' UNION ALL SELECT typelem, depth + 1 FROM pg_type t, types WHERE t.oid = types.oid) SELECT * FROM types ORDER BY depth
COPY (SELECT relname FROM pg_class WHERE relname LIKE 'catalog%' ORDER BY 1) TO STDOUT
SELECT 'catalog_missing'::regclass
SELECT 'hstore'::regtype
SELECT oid FROM pg_class, pg_type
SELECT missing FROM pg_class
SELECT relname, count(*) FROM pg_class
SELECT (SELECT oid FROM pg_type)
SELECT 1 FROM pg_type WHERE typname ~ '('
SELECT oid FROM pg_type UNION SELECT 1, 2
SELECT oid FROM pg_type ORDER BY 2
SELECT oid FROM pg_type LIMIT -1
