-- A view keeps its columns, also when one statement drops and adds one, or the change comes from a parent.
CREATE TABLE numbers (a int, b int, c int)
INSERT INTO numbers VALUES (1, 2, 3)
CREATE VIEW all_numbers AS SELECT * FROM numbers
unsupported: ALTER TABLE numbers DROP COLUMN b, ADD COLUMN d int DEFAULT 9
unsupported: ALTER TABLE numbers DROP COLUMN c, ADD COLUMN c int DEFAULT 9
SELECT * FROM all_numbers
CREATE TABLE parent (k int PRIMARY KEY, a int, b int) PARTITION BY RANGE (k)
CREATE TABLE part PARTITION OF parent FOR VALUES FROM (0) TO (10)
INSERT INTO parent VALUES (1, 10, 20)
ALTER TABLE ONLY parent DROP COLUMN b, ADD COLUMN b int
CREATE VIEW part_values AS SELECT k, a FROM part GROUP BY k
unsupported: ALTER TABLE parent RENAME a TO old_a
unsupported: ALTER TABLE parent DROP COLUMN a, ADD COLUMN d int
SELECT * FROM part_values
-- It depends on a primary key only if it needs it.
ALTER TABLE parent DROP CONSTRAINT parent_pkey
ALTER TABLE parent DROP CONSTRAINT parent_pkey CASCADE
SELECT * FROM part_values
CREATE TABLE banks (id int PRIMARY KEY, name text)
CREATE VIEW key_counts AS SELECT id, count(name) FROM banks GROUP BY id
CREATE VIEW bank_names AS SELECT * FROM (SELECT name FROM banks JOIN numbers ON a = id GROUP BY id) grouped
CREATE VIEW name_copies AS SELECT name FROM bank_names GROUP BY name
ALTER TABLE banks DROP CONSTRAINT banks_pkey
ALTER TABLE banks DROP CONSTRAINT banks_pkey, ADD PRIMARY KEY (id)
DO $$ BEGIN ALTER TABLE banks DROP CONSTRAINT banks_pkey; END $$
ALTER TABLE banks DROP CONSTRAINT banks_pkey CASCADE
SELECT viewname FROM pg_views WHERE schemaname = 'script'
-- It keeps its sequences, and does not depend on a table that an item of WITH hides.
CREATE SCHEMA other
CREATE SEQUENCE other.ids START 100
CREATE SEQUENCE ids
CREATE VIEW next_id AS SELECT nextval('ids')
CREATE VIEW next_cast_id AS SELECT nextval('ids'::regclass) > 99 AS is_large
CREATE VIEW id_state AS SELECT last_value < 100 AS is_small FROM ids
SET search_path = other, script
SELECT * FROM next_id
SELECT * FROM next_cast_id
SELECT * FROM id_state
SET search_path = script
DROP SEQUENCE ids
DROP SEQUENCE ids CASCADE
SELECT * FROM next_id
CREATE TABLE hidden (id int)
CREATE VIEW hiding AS (WITH hidden AS (SELECT 1 AS id) SELECT id FROM hidden) UNION SELECT 2
COMMENT ON VIEW hiding IS 'kept'
CREATE OR REPLACE VIEW hiding AS (WITH hidden AS (SELECT 1 AS id) SELECT id FROM hidden) UNION SELECT 3
DROP TABLE hidden CASCADE
SELECT * FROM hiding
SELECT obj_description('hiding'::regclass)
-- A function keeps the names of its results, and a domain belongs to its signature.
CREATE FUNCTION split_amount(OUT fee int, OUT rest int) LANGUAGE sql AS 'SELECT 1, 99'
CREATE OR REPLACE FUNCTION split_amount(OUT rest int, OUT fee int) LANGUAGE sql AS 'SELECT 1, 99'
CREATE DOMAIN amount AS int
CREATE FUNCTION get_fee(int) RETURNS int LANGUAGE sql AS 'SELECT 1'
unsupported: CREATE OR REPLACE FUNCTION get_fee(amount) RETURNS int LANGUAGE sql AS 'SELECT 2'
DROP FUNCTION get_fee(amount)
SELECT get_fee(1)
-- A type change keeps the types of the literals in defaults, checks and indexes.
CREATE TABLE defaults (id int, due timestamptz DEFAULT '2030-01-01 23:00-05', flag boolean DEFAULT 'yes', code char(4) DEFAULT 'ab', rate numeric DEFAULT '1.50', size int DEFAULT '007')
INSERT INTO defaults VALUES (1)
ALTER TABLE defaults ALTER due TYPE timestamp, ALTER flag TYPE text, ALTER code TYPE text, ALTER rate TYPE int, ALTER size TYPE text
INSERT INTO defaults VALUES (2)
SELECT * FROM defaults
ALTER TABLE defaults ALTER id TYPE bigint, ALTER id TYPE text
CREATE TABLE events (reference int, due timestamp CHECK (due >= '2030-01-01 10:00' AND extract(year FROM due) < 2040), sent timestamp)
CREATE UNIQUE INDEX early_events ON events (reference) WHERE sent < '2030-01-01 10:00'
ALTER TABLE events ALTER due TYPE date, ALTER sent TYPE date
INSERT INTO events VALUES (1, '2030-01-01')
INSERT INTO events VALUES (1, '2030-01-02', '2030-01-01'), (1, '2030-01-02', '2030-01-01')
CREATE TABLE halves (amount numeric CHECK (amount / 2 > 1), code varchar(5) CHECK (code < '10' OR code > '8'))
ALTER TABLE halves ALTER amount TYPE int, ALTER code TYPE int USING code::int
INSERT INTO halves VALUES (3, 9)
INSERT INTO halves VALUES (3, 5)
CREATE TYPE state AS ENUM ('open', 'closed')
CREATE TABLE tickets (first text DEFAULT 'open', second text CHECK (second IN ('open')), third varchar CHECK (third IN ('open')), fourth state DEFAULT 'open')
ALTER TABLE tickets ALTER first TYPE state USING first::state
ALTER TABLE tickets ALTER second TYPE state USING second::state
ALTER TABLE tickets ALTER third TYPE state USING third::state, ALTER fourth TYPE text
INSERT INTO tickets (third) VALUES ('closed')
INSERT INTO tickets (third) VALUES ('open') RETURNING fourth
CREATE TABLE days (k int, due timestamp) PARTITION BY RANGE (k)
CREATE TABLE days_1 PARTITION OF days (CHECK (due >= '2030-01-01 10:00')) FOR VALUES FROM (0) TO (10)
ALTER TABLE days ALTER due TYPE date
INSERT INTO days VALUES (1, '2030-01-01')
-- Names with equal checksums have different OIDs.
CREATE SCHEMA tenant_6234
CREATE SCHEMA tenant_10483
CREATE TABLE tenant_6234.accounts (id serial)
CREATE TABLE tenant_10483.users (id serial)
SELECT setval('tenant_6234.accounts_id_seq', 5), setval('tenant_10483.users_id_seq', 9000)
SELECT last_value FROM tenant_6234.accounts_id_seq
SELECT count(*), count(DISTINCT oid) FROM pg_class WHERE relnamespace::regnamespace::text LIKE 'tenant%'
CREATE ROLE service_1929
CREATE ROLE user_50379
ALTER TABLE tenant_10483.users OWNER TO user_50379
SELECT pg_get_userbyid(relowner) FROM pg_class WHERE relnamespace = 'tenant_10483'::regnamespace
DROP SCHEMA tenant_6234, tenant_10483 CASCADE
DROP ROLE service_1929, user_50379
-- A function that returns the rows of a table gets its new columns.
CREATE TABLE rates (id int, amount int)
INSERT INTO rates VALUES (1, 2)
CREATE FUNCTION list_rates() RETURNS SETOF rates LANGUAGE sql AS 'SELECT * FROM rates'
ALTER TABLE rates ADD COLUMN note text DEFAULT 'new'
SELECT * FROM list_rates()
-- A function keeps its volatility.
CREATE FUNCTION get_constant() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1'
SELECT provolatile, pg_get_functiondef(oid) FROM pg_proc WHERE proname = 'get_constant'
-- A view that fails when it runs keeps its columns in the catalog.
CREATE TABLE serial_batches (id serial)
CREATE VIEW last_batch AS SELECT currval(pg_get_serial_sequence('serial_batches', 'id')) AS id
SET search_path = public
SELECT column_name::text, data_type::text FROM information_schema.columns WHERE table_name = 'last_batch'
SELECT * FROM script.last_batch
SET search_path = script
INSERT INTO serial_batches DEFAULT VALUES
SELECT * FROM last_batch
DROP TABLE serial_batches
SELECT attname::text, atttypid::int FROM pg_attribute WHERE attrelid = 'last_batch'::regclass
SELECT definition IS NOT NULL FROM pg_views WHERE viewname = 'last_batch'
SELECT * FROM last_batch
CREATE VIEW first_level AS SELECT 1 AS a
CREATE VIEW second_level AS SELECT a FROM first_level
unsupported: CREATE OR REPLACE VIEW first_level AS SELECT a FROM second_level
unsupported: CREATE OR REPLACE VIEW first_level AS SELECT a FROM first_level
CREATE OR REPLACE VIEW second_level AS SELECT a + 1 AS a FROM first_level
SELECT * FROM second_level
