CREATE TYPE mood AS ENUM ('sad', 'glad')
CREATE DOMAIN amount AS numeric(10, 2) CHECK (VALUE > 0)
CREATE TABLE t (id serial PRIMARY KEY, n bigint GENERATED ALWAYS AS IDENTITY, m mood, a amount, j jsonb, f float8, at time(3), tags text[], d int GENERATED ALWAYS AS (id * 2) STORED, name text)
CREATE INDEX lower_names ON t (lower(name), f DESC) INCLUDE (m) WHERE f IS NOT NULL
CREATE INDEX ON t (m, j, at, tags)
COMMENT ON TABLE t IS 'A table'
COMMENT ON COLUMN t.m IS 'A column'
SELECT attname, format_type(atttypid, atttypmod), attidentity, attgenerated, atthasdef, col_description(attrelid, attnum) FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0 ORDER BY attnum
SELECT relname, relkind, relnatts, pg_table_is_visible(c.oid), obj_description(c.oid, 'pg_class') FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'script' ORDER BY 1
SELECT schemaname, indexname, indexdef FROM pg_indexes WHERE schemaname = 'script' ORDER BY 2
SELECT indkey::text, indnatts, indnkeyatts, indexprs IS NULL, pg_get_expr(indpred, indrelid) FROM pg_index WHERE indexrelid = 'lower_names'::regclass
SELECT typname, typtype, typcategory, typtypmod FROM pg_type WHERE oid IN ('mood'::regtype, 'amount'::regtype) ORDER BY 1
SELECT enumlabel, enumsortorder FROM pg_enum WHERE enumtypid = 'mood'::regtype ORDER BY 2
SELECT seqstart, seqmax, seqtypid FROM pg_sequence WHERE seqrelid = pg_get_serial_sequence('t', 'id')::regclass
SELECT column_name, data_type, udt_name, domain_name, is_identity, identity_generation, is_generated, numeric_precision FROM information_schema.columns WHERE table_schema = 'script' ORDER BY ordinal_position
SELECT current_schemas(true), to_regclass('public.t')::text, to_regtype('missing')::text
SET search_path = public
SELECT 'script.t'::regclass::text, pg_table_is_visible('script.t'::regclass), 'script.mood'::regtype::text
