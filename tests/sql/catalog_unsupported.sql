-- One statement per line, run on both servers after catalog_schema.sql. Each may fail with 0A000.
SELECT tableoid FROM pg_type WHERE oid = 23
SELECT typname FROM pg_type WHERE oid = 23 AND typmodin = 0
SELECT typname FROM pg_type WHERE typinput = '42'
SELECT typinput::oid FROM pg_type WHERE oid = 23
SELECT 42::regproc::text
SELECT relkind FROM pg_class GROUP BY 1 ORDER BY max(relhasindex)
SELECT relkind FROM pg_class GROUP BY 1 ORDER BY sum(oid)
SELECT relkind FROM pg_class GROUP BY 1 HAVING row_number() OVER () = 1
SELECT oid FROM pg_type UNION ALL SELECT oid FROM pg_type ORDER BY oid::text
SELECT (SELECT count(*) FILTER (WHERE typbyval)) FROM pg_type WHERE oid IN (20, 23)
SELECT DISTINCT (SELECT typname) FROM pg_type WHERE oid = 23 ORDER BY (SELECT typname)
SELECT DISTINCT (SELECT typname) FROM pg_type WHERE oid = 23 ORDER BY (SELECT typlen)
SELECT (SELECT typname) FROM pg_type WHERE oid = 23 GROUP BY (SELECT typname)
SELECT DISTINCT count((SELECT typname)) FROM pg_type WHERE oid = 23 ORDER BY count((SELECT typname))
SELECT DISTINCT unnest(ARRAY(SELECT typname)) FROM pg_type WHERE oid = 23 ORDER BY unnest(ARRAY(SELECT typname))
