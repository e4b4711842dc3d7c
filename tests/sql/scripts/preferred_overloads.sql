-- An untyped argument selects the preferred type, if all overloads have its category.
CREATE DOMAIN moment AS timestamptz
CREATE FUNCTION get_time(timestamp) RETURNS text LANGUAGE sql AS $$SELECT 'timestamp'$$
CREATE FUNCTION get_time(timestamptz) RETURNS text LANGUAGE sql AS $$SELECT 'timestamptz'$$
CREATE FUNCTION get_time(date) RETURNS text LANGUAGE sql AS $$SELECT 'date'$$
SELECT get_time('2025-01-01'), get_time(NULL), get_time('2025-01-01'::timestamp), get_time('2025-01-01'::date)
CREATE VIEW times AS SELECT get_time('2025-01-01')
SELECT * FROM times
DROP VIEW times
CREATE FUNCTION get_time(time) RETURNS text LANGUAGE sql AS $$SELECT 'time'$$
SELECT get_time('2025-01-01')
CREATE FUNCTION get_time(interval) RETURNS text LANGUAGE sql AS $$SELECT 'interval'$$
SELECT get_time('2025-01-01')
CREATE FUNCTION get_time(text) RETURNS text LANGUAGE sql AS $$SELECT 'text'$$
SELECT get_time('2025-01-01')
CREATE FUNCTION get_number(int) RETURNS text LANGUAGE sql AS $$SELECT 'int'$$
CREATE FUNCTION get_number(numeric) RETURNS text LANGUAGE sql AS $$SELECT 'numeric'$$
SELECT get_number('1')
CREATE FUNCTION get_number(float8) RETURNS text LANGUAGE sql AS $$SELECT 'float8'$$
SELECT get_number('1'), get_number(1), get_number(1.5)
CREATE FUNCTION get_number(timestamptz) RETURNS text LANGUAGE sql AS $$SELECT 'timestamptz'$$
SELECT get_number('1')
CREATE FUNCTION get_moment(moment) RETURNS text LANGUAGE sql AS $$SELECT 'moment'$$
CREATE FUNCTION get_moment(timestamp) RETURNS text LANGUAGE sql AS $$SELECT 'timestamp'$$
SELECT get_moment('2025-01-01')
CREATE FUNCTION get_pair(a timestamp, b timestamptz) RETURNS text LANGUAGE sql AS $$SELECT 'a timestamp, b timestamptz'$$
CREATE FUNCTION get_pair(a timestamptz, b timestamp) RETURNS text LANGUAGE sql AS $$SELECT 'a timestamptz, b timestamp'$$
SELECT get_pair('2025-01-01', '2025-01-01')
CREATE FUNCTION get_pair(b timestamptz, a timestamptz) RETURNS text LANGUAGE sql AS $$SELECT 'b timestamptz, a timestamptz'$$
SELECT get_pair('2025-01-01', '2025-01-01'), get_pair(b => '2025-01-01', a => '2025-01-01')
CREATE FUNCTION get_default(timestamp) RETURNS text LANGUAGE sql AS $$SELECT 'timestamp'$$
CREATE FUNCTION get_default(timestamptz, int DEFAULT 1) RETURNS text LANGUAGE sql AS $$SELECT 'timestamptz, int DEFAULT 1'$$
SELECT get_default('2025-01-01')
CREATE FUNCTION get_default(timestamptz) RETURNS text LANGUAGE sql AS $$SELECT 'timestamptz'$$
SELECT get_default('2025-01-01')
