-- One statement per line, run on both servers after catalog_schema.sql. Some are meant to fail.
SELECT DISTINCT ON (1) relname FROM pg_class WHERE relname LIKE 'catalog%'
SELECT DISTINCT ON (2, 1) relkind, relhasindex FROM pg_class WHERE relname LIKE 'catalog%'
SELECT DISTINCT ON (kind) relkind AS kind FROM pg_class WHERE relname LIKE 'catalog%'
SELECT DISTINCT ON (1) relkind, relname FROM pg_class WHERE relname LIKE 'catalog%' ORDER BY relkind, 2 DESC
SELECT DISTINCT ON (relkind, relname) relname FROM pg_class WHERE relname LIKE 'catalog%' ORDER BY relname
SELECT relname FROM pg_class WHERE relname IN (SELECT DISTINCT ON (1) tablename FROM pg_tables WHERE tablename LIKE 'catalog%') ORDER BY 1
SELECT relname FROM pg_class WHERE relname LIKE 'catalog%' ORDER BY (SELECT 1 WHERE true), 1 DESC
SELECT relname FROM pg_class WHERE relname LIKE 'catalog%' ORDER BY (VALUES (1) LIMIT 1), 1 DESC
SELECT relname FROM pg_class WHERE relname LIKE 'catalog%' GROUP BY 1 ORDER BY count(*) FILTER (WHERE true), 1 DESC
SELECT count(*) FILTER (WHERE relhasindex), relnatts + 1 FROM pg_class WHERE relname LIKE 'catalog%' GROUP BY relnatts + 1
SELECT 0 WHERE true UNION ALL SELECT relnatts + 1 FROM pg_class WHERE relname LIKE 'catalog%' GROUP BY relnatts + 1
SELECT -relnatts AS relnatts, count(*) FROM pg_class WHERE relname LIKE 'catalog%' GROUP BY relnatts ORDER BY relnatts
SELECT relname, relname FROM pg_class WHERE relname LIKE 'catalog%' ORDER BY relname
SELECT DISTINCT count(*) FROM pg_class WHERE relname LIKE 'catalog%' GROUP BY relkind ORDER BY count(*)
SELECT DISTINCT relnatts + 1 FROM pg_class WHERE relname LIKE 'catalog%' ORDER BY relnatts + 1
SELECT string_agg(DISTINCT 'x', typname) FROM pg_type WHERE oid IN (20, 23)
SELECT DISTINCT ON (2) relname FROM pg_class
SELECT DISTINCT ON ('a') relname FROM pg_class
SELECT DISTINCT ON (relkind) relname FROM pg_class ORDER BY relname
SELECT DISTINCT relkind FROM pg_class ORDER BY relname
SELECT relname AS label, relkind AS label FROM pg_class ORDER BY label
SELECT relname FROM pg_class ORDER BY 1.0
SELECT count(*) FROM pg_class GROUP BY NULL
SELECT count(*) FROM pg_class GROUP BY 1
SELECT relkind FROM pg_class GROUP BY 1 ORDER BY relname
SELECT DISTINCT count(*) FROM pg_class GROUP BY relkind ORDER BY count(relname)
SELECT DISTINCT count(*) FROM pg_class GROUP BY relkind ORDER BY count(*) FILTER (WHERE relhasindex)
SELECT DISTINCT count(relam) FROM pg_class GROUP BY relkind ORDER BY count(DISTINCT relam)
SELECT DISTINCT ON (relkind) relkind FROM pg_class GROUP BY relkind ORDER BY count(*)
SELECT DISTINCT relkind FROM pg_class ORDER BY quote_ident(relname)
SELECT DISTINCT relkind FROM pg_class ORDER BY (SELECT relname)
SELECT DISTINCT relkind FROM pg_class ORDER BY row_number() OVER ()
SELECT DISTINCT indnatts FROM pg_index ORDER BY unnest(indkey)
SELECT relkind FROM pg_class GROUP BY 1 ORDER BY count(*) + relnatts
SELECT relkind FROM pg_class GROUP BY 1 ORDER BY quote_ident(relname)
SELECT relkind FROM pg_class GROUP BY 1 ORDER BY (SELECT relname)
SELECT relkind FROM pg_class GROUP BY 1 ORDER BY row_number() OVER (ORDER BY relname)
SELECT count(*), unnest(indkey) FROM pg_index
SELECT array_agg(DISTINCT relkind ORDER BY relname) FROM pg_class
SELECT count(*), count(relname) FROM pg_class ORDER BY count
SELECT count(*), count(*) FROM pg_class WHERE relname LIKE 'catalog%' GROUP BY relkind ORDER BY count
SELECT array_agg(DISTINCT relname ORDER BY relname DESC), array_agg(DISTINCT relname ORDER BY relname) FROM pg_class WHERE relname LIKE 'catalog%'
SELECT array_agg(typlen), array_agg(typlen::int8), min(oid::regtype), max(typlen), max(typlen) FROM pg_type WHERE oid = 23
SELECT DISTINCT indkey[0], array_upper(indkey, 1) FROM pg_index WHERE indrelid = 'catalog_payments'::regclass ORDER BY indkey[0], array_upper(indkey, 1)
SELECT indkey[0], count(*) FROM pg_index WHERE indrelid = 'catalog_payments'::regclass GROUP BY indkey[0] ORDER BY indkey[0]
SELECT DISTINCT unnest(indkey) FROM pg_index WHERE indrelid = 'catalog_payments'::regclass ORDER BY unnest(indkey)
SELECT DISTINCT row_number() OVER (ORDER BY oid) FROM pg_type WHERE oid IN (20, 23) ORDER BY row_number() OVER (ORDER BY oid) DESC
SELECT DISTINCT format_type(oid, NULL) FROM pg_type WHERE oid IN (20, 23) ORDER BY format_type(oid, NULL)
SELECT DISTINCT (SELECT typname) FROM pg_type WHERE oid IN (20, 23) GROUP BY 1 ORDER BY 1
SELECT attname FROM pg_attribute WHERE attrelid = 'catalog_payments'::regclass AND attnum > 0 GROUP BY attrelid, attnum ORDER BY format_type(atttypid, atttypmod), 1
SELECT indexrelid::regclass::text FROM pg_index WHERE indrelid = 'catalog_payments'::regclass GROUP BY pg_index.indexrelid ORDER BY indrelid::regclass::text, 1
SELECT description FROM pg_description WHERE objoid = 0 GROUP BY objoid, classoid, objsubid
SELECT attname FROM pg_attribute GROUP BY attrelid
