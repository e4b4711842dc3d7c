SELECT 1.5::float8, 0.1::real, 1e15::float8, 1e14::float8, 1e-4::float8, 1e-5::float8, 1234567::real, 123456::real, '-0'::float8, 'inf'::real, ' nan '::float8
SELECT 0.1::float8 + 0.2, 0.1::real + 0.2::real, 0.1::real + 1, 1 / 3::float8, -(2::real), 2.5::float8::int, 3.5::float8::int, 0.1::real::numeric, (1 / 3::float8)::numeric
SELECT 0.1::real = 0.1, 1::real = 1, 'NaN'::float8 > 'Infinity'::float8, coalesce(1::real, 2.5), interval '1 hour' * 1.5::float8
SELECT 1e308::float8 * 10
SELECT 1e-308::float8 * 1e-308::float8
SELECT 1::float8 / 0
SELECT 1e39::real
SELECT 'x'::float8
SELECT 1e10::float8::int
SELECT 5::float8 % 2
SELECT round(2.5::float8), round(2.5), round(7), round(2.567, 2), floor(-1.5::float8), ceil(1.2), trunc(-1.7::real), abs(-2::real), @ -3, abs('-1'), sign(-2), sign(0.5)
SELECT mod(7, 3), mod(-7::bigint, 3), mod(7.5, 2), div(7.5, 2), gcd(12, -18), scale(1.50), trim_scale(1.500), power(2, 10), 2 ^ 0.5::float8, 1.05 ^ 3, power(2.0, -2), 10::numeric ^ 2
SELECT sqrt(2), cbrt(27), exp(1), ln(2), log(100), pi(), degrees(1), radians(90), sin(1), atan2(1, 2), random() < 1
SELECT sqrt(-1)
SELECT ln(0)
SELECT power(0, -1)
SELECT round(1.5::float8, 1)
SELECT 12 & 10, 12 | 1::bigint, 5 # 1, ~5, 1 << 31, 1::bigint << 40, -8 >> 1, 1::smallint << 15
SELECT left('héllo', 2), left('hello', -2), right('héllo', 4), right('hello', -1), reverse('héllo'), initcap('hello wORLD 1a'), strpos('héllo', 'l'), position('z' IN 'a')
SELECT replace('aaa', 'aa', 'b'), replace('a', '', 'b'), split_part('a,b,c', ',', 2), split_part('a,b,c', ',', -1), split_part('a', ',', 3), split_part('a,b', ',', -3)
SELECT trim('  a '), trim(LEADING 'xé' FROM 'éxaé'), rtrim('aéé', 'é'), lpad('a', 4, 'xy'), rpad('abc', 2), rpad('a', 3), translate('héllo', 'él', 'e'), overlay('abcdef' PLACING 'X' FROM 2 FOR 3)
SELECT ascii('é'), chr(8364), to_hex(255), to_hex(-1::bigint), starts_with('ab', 'a'), bit_length('é'), substring('hello' FROM 2 FOR 2), substr('\x010203'::bytea, 2), length('a '::char(3))
SELECT concat('a', 1, NULL, true, 1.50, date '2020-01-02'), concat_ws('-', 'a', NULL, 2), concat_ws(NULL, 'a'), num_nulls(1, NULL), num_nonnulls(1, NULL)
SELECT format('%s %I %L %L %% %2$s|%5s|%-3s|', 'a', 'B c', 'it''s', NULL), format('%1$5s|%1$-3s|%1$s', 'é'), quote_ident('select'), quote_literal('a\b'), quote_literal(5), quote_nullable(NULL)
SELECT format('%s %s', 1)
SELECT format('%d', 1)
SELECT format('%I', NULL)
SELECT split_part('a', ',', 0)
SELECT chr(0)
SELECT lower(1)
SELECT md5('a'), md5('\x00'::bytea), sha256('a'), encode('\x00ff5c'::bytea, 'hex'), encode('\x00ff5c'::bytea, 'escape'), encode(repeat('x', 100)::bytea, 'base64')
SELECT decode('00ff', 'hex'), decode('YQ==', 'base64'), decode('a\000', 'escape'), convert_from('\xc3a9', 'UTF8'), convert_to('é', 'UTF8'), get_byte('\x0102', 1)
SELECT decode('0', 'hex')
SELECT encode('a', 'other')
SELECT 'ab' ~ '^a', 'AB' ~* 'b$', 'ab' !~ 'c', 'a' !~* 'A', E'a\nb' ~ 'a.b', E'a\n' ~ 'a$', 'a b' ~ '\ya\s\w', 'é' ~ '^.$', 'a1' ~ '^[[:alpha:]][\d]{1,2}$', 'a'::char(3) ~ 'a $', ']' ~ '[]]'
SELECT substring('foo123bar' FROM '\d+'), substring('a-b' FROM '-(.)'), regexp_match('ab12', '([a-z]+)(x)?(\d+)'), regexp_match('abcd', 'a|ab|abc'), regexp_match('a', 'b'), regexp_match('<a><b>', '<.*?>')
SELECT regexp_replace('a1b22', '\d+', '<\&>', 'g'), regexp_replace('ab', '(a)(b)', '\2\1\\'), regexp_replace('aA', 'a', 'x', 'gi'), regexp_replace('éb', '', '-', 'g'), regexp_replace('baac', 'a*', '-', 'g')
SELECT regexp_split_to_array('a, b,c', ',\s*'), regexp_split_to_array('abc', ''), regexp_count('aaa', 'a'), regexp_like('A', 'a', 'i'), regexp_substr('a12', '(\d)\d')
SELECT 'abc' SIMILAR TO '%(b|d)_', 'a.c' SIMILAR TO 'a.c', 'abc' NOT SIMILAR TO 'a.c', 'a%' LIKE 'a!%' ESCAPE '!', 'a\' LIKE 'a\' ESCAPE ''
SELECT 'a' ~ '('
SELECT regexp_replace('a', 'a', 'b', 'z')
SELECT time '12:34:56.789', '1:02'::time, '2020-01-01 03:04:05+02'::time, time '23:00' + interval '2 hours', time '01:00' - time '02:30', date '2020-01-01' + time '12:00', timestamp '2020-01-01 12:00'::time, time '12:00:00.6'::time(0), time '12:00' - interval '13 hours'
SELECT '25:00'::time
SELECT 'x'::time
SELECT extract(year FROM date '2020-03-04'), extract(dow FROM date '2020-03-01'), extract(isodow FROM date '2020-03-01'), extract(week FROM date '2021-01-01'), extract(isoyear FROM date '2021-01-01'), extract(epoch FROM date '2020-03-04'), extract(quarter FROM date '2020-04-01'), extract(doy FROM date '2020-12-31')
SELECT extract(epoch FROM timestamptz '2020-03-04 05:06:07.5+01'), extract(second FROM timestamp '2020-03-04 05:06:07.5'), extract(milliseconds FROM time '05:06:07.5'), extract(hour FROM now() - now()), date_part('minute', timestamp '2020-03-04 05:06:07'), extract(century FROM date '2000-12-31'), extract(year FROM date '0001-01-01 BC'), extract(century FROM date '0001-01-01 BC'), extract(decade FROM date '2019-01-01')
SELECT extract(epoch FROM interval '1 year 2 months 3 days 4 seconds'), extract(month FROM interval '14 months'), extract(hour FROM interval '100 hours'), extract(year FROM interval '-25 months')
SELECT extract(hour FROM date '2020-01-01')
SELECT extract(nothing FROM now())
SELECT timestamptz '2020-07-01 12:00+00' AT TIME ZONE 'Asia/Shanghai', timestamp '2020-07-01 12:00' AT TIME ZONE 'Europe/Berlin', timestamp '2020-07-01 12:00' AT TIME ZONE 'UTC', timestamptz '2020-07-01 12:00+00' AT TIME ZONE interval '-5 hours', date '2020-01-01' AT TIME ZONE 'Asia/Tokyo'
SELECT now() AT TIME ZONE 'No/Zone'
SELECT make_date(2020, 2, 29), make_time(1, 2, 3.5), make_timestamp(2020, 1, 2, 3, 4, 5), make_timestamptz(2020, 1, 2, 3, 4, 5, 'Asia/Tokyo'), make_interval(1, 2, 3, 4, 5, 6, 7.5), to_timestamp(1600000000.5), date(timestamp '2020-01-02 03:00'), isfinite(date 'infinity')
SELECT make_date(2021, 2, 29)
SELECT age(timestamp '2021-03-01', timestamp '2020-01-31 12:00'), age(timestamp '2020-01-31 12:00', timestamp '2021-03-01'), age(date '2001-04-10', date '1957-06-13'), justify_hours('50 hours'), justify_days('-35 days'), justify_interval('1 month -1 hour'), date_bin('15 minutes', timestamp '2020-02-11 15:44:17', timestamp '2001-01-01')
SELECT to_char(timestamp '2020-03-04 15:06:07.123456', 'YYYY-MM-DD"T"HH24:MI:SS.US MS FF2 HH12 am PM YY Q WW W DDD D ID IW IYYY J CC SSSS BC')
SELECT to_char(date '2020-03-01', 'Day, DY dy Month MON mon FMMonth FMDDth FMDD DDTH TZ OF TZH:TZM "Y\"" yyyymmdd'), to_char(now(), ''), to_char(timestamp 'infinity', 'YYYY')
SELECT to_char(1234567.891, '9,999,999.99'), to_char(1234.5, 'FM999,999,990.00'), to_char(-12, '9999'), to_char(12, '0999'), to_char(0.5, '9.99'), to_char(0, '999'), to_char(0, '9.9'), to_char(0.1, 'FM9.99'), to_char(5, 'FM9.99'), to_char(0, 'FM9.99'), to_char(12, '9G999')
SELECT to_char(12345, '99.9'), to_char(-5, '999MI'), to_char(5, '999MI'), to_char(5, 'S999'), to_char(-5, '999S'), to_char(-5, '999PR'), to_char(5, '999PR'), to_char(7, 'FM000'), to_char(-0.001, '0.00'), to_char(1.5::float8, '990D99'), to_char(-7, 'FM999MI')
SELECT to_date('04 Mar 2020', 'DD Mon YYYY'), to_date('20200304', 'YYYYMMDD'), to_date('2020/3/4', 'YYYY-MM-DD'), to_date('69', 'YY'), to_timestamp('2020-03-04 03:06:07.25 PM', 'YYYY-MM-DD HH12:MI:SS.MS AM'), to_timestamp('2020-03-04T05:06 -02:30', 'YYYY-MM-DD"T"HH24:MI TZH:TZM')
SELECT to_date('2021-02-29', 'YYYY-MM-DD')
SELECT to_date('x', 'YYYY')
SELECT (ARRAY[1, 2, 3])[2], (ARRAY[1])[0], (ARRAY[1, 2, 3])[2:], (ARRAY['a', 'b'])[:1], (ARRAY[1, 2])[5:6], cardinality('{}'::int[]), array_length('{}'::int[], 1), array_upper(ARRAY[4, 5], 1), array_lower(ARRAY[4], 1)
SELECT ARRAY[1] || 2, 0 || ARRAY[1], ARRAY[1] || ARRAY[2.5], ARRAY[1] || '{3}', NULL::int[] || 1, array_append(ARRAY['a'], 'b'), array_cat(NULL, ARRAY[1]), array_prepend(NULL, ARRAY[1])
SELECT array_position(ARRAY['a', NULL], NULL), array_remove(ARRAY[1, 2, 1], 1), array_replace(ARRAY[1, NULL], NULL, 0), array_to_string(ARRAY[1, NULL, 2], ','), array_to_string(ARRAY[1, NULL], ',', '*'), string_to_array('a,,b', ',', ''), string_to_array('ab', NULL), string_to_array('', ',')
SELECT ARRAY[1, 2] @> ARRAY[2, 2], ARRAY[1] <@ '{1,NULL}', ARRAY[NULL::int] @> ARRAY[NULL::int], ARRAY['a'] && ARRAY['b', 'a'], ARRAY[1] && '{}'
SELECT ' {"bb": 1e2, "a": [1.50, null, "\u00e9\ud83d\ude00\n\/\u0001"], "bb": -0.0, "c": {}} '::jsonb, ' {"a" : 1} '::json, '{"b":1,"a":2}'::json::jsonb, '[1,2]'::jsonb::json
SELECT '{"a": 1,}'::jsonb
SELECT '01'::json
SELECT '"\u0000"'::jsonb
SELECT '"\ud83d"'::jsonb
SELECT ''::jsonb
SELECT '{"a": {"b": [10, "x", null]}}'::jsonb -> 'a' -> 'b' -> -1, '{"a": "x\ty"}'::jsonb ->> 'a', '{"a": null}'::jsonb ->> 'a', '[1]'::jsonb -> 'a', '1'::jsonb -> 0, '{"a":  [1,  2], "a": [3,  4]}'::json -> 'a', ('{"a": [5]}'::jsonb)['a'][0]
SELECT '{"a": [1, {"b": 2}]}'::jsonb #> '{a,1}', '{"a": [1, {"b": 2}]}'::json #>> '{a,1,b}', '"x"'::jsonb #>> '{}', jsonb_extract_path_text('{"a": {"b": 1}}', 'a', 'b'), jsonb_typeof('1'), json_typeof(' []'), jsonb_array_length('[1, [2]]')
SELECT jsonb_array_length('{}')
SELECT '{"a": [1, 2.0], "b": 1}'::jsonb @> '{"a": [2]}', '[1, [2]]'::jsonb @> '[2]', '["a"]'::jsonb @> '"a"', '{"a": [1]}'::jsonb @> '{"a": 1}', '{}'::jsonb <@ '{"a": 1}', '{"a": 1}'::jsonb ? 'a', '["a"]'::jsonb ?| ARRAY['b', 'a'], '{"a": 1}'::jsonb ?& ARRAY['a', 'b'], '"a"'::jsonb ? 'a'
SELECT '{"a": 1, "c": 3}'::jsonb || '{"a": 2, "b": 2}', '[1]'::jsonb || '{"a": 1}', '1'::jsonb || '2', '{"a": 1, "b": 2}'::jsonb - 'a', '["a", "b", 1]'::jsonb - ARRAY['a', '1'], '[1, 2]'::jsonb - -1, '{"a": [1, 2]}'::jsonb #- '{a,0}'
SELECT '1'::jsonb - 'a'
SELECT jsonb_set('{"a": [1]}', '{a,5}', '2'), jsonb_set('{"a": 1}', '{b}', '2', false), jsonb_set('{"a": 1}', '{b,c}', '2'), jsonb_set('{"a": 1}', '{a}', '{"x": 1}'), jsonb_insert('[1, 2]', '{0}', '9', true), jsonb_strip_nulls('{"a": null, "b": [null, {"c": null}]}'), jsonb_pretty('{"a": [1, {}], "b": []}')
SELECT jsonb_set('[1]', '{a}', '2')
SELECT jsonb_build_object('b', 1.50, 'a', NULL, 3, ARRAY['x', NULL], 'at', timestamptz '2020-01-02 03:04:05+00', 'j', '{"k":1}'::json), json_build_object('a', true, 'b', date '2020-01-02'), json_build_array(1, 'a', timestamp '2020-01-02 03:04:05.5'), jsonb_build_array(), to_json('a"b'::text), to_jsonb('NaN'::float8), to_jsonb(1e20::float8), array_to_json(ARRAY[1, 2])
SELECT jsonb_build_object('a')
SELECT jsonb_build_object(NULL, 1)
SELECT '1.5'::jsonb::numeric, '2'::jsonb::int, 'true'::jsonb::boolean, '1.5'::jsonb::float8, '{"a": 1}'::jsonb = '{"a": 1.0}', '[2]'::jsonb > 'true', 'a' || '"b"'::jsonb::text
SELECT '"1"'::jsonb::int
unsupported: SELECT 'aa' ~ '(a)\1'
unsupported: SELECT 'a' ~ 'a(?=b)'
unsupported: SELECT ln(2.0)
SELECT sqrt(x) FROM (VALUES (2.0), (0), (0.00000123), (9999.5), (10000), (1e40), (1.000000000000000000000007)) v (x)
SELECT sqrt(-1.0)
SELECT variance(x), var_pop(x), stddev(x), stddev_pop(x), stddev(x * 1.37), var_pop(x::bigint * 99991) FROM generate_series(-3, 40) x GROUP BY x / 13
SELECT variance(x), stddev_pop(x), stddev(x) FILTER (WHERE false) FROM (VALUES (1.50), (NULL)) v (x)
unsupported: SELECT to_char(1, 'RN')
unsupported: SELECT '{}'::jsonb @? '$.a'
SELECT sum(x), avg(x), sum(x::real), avg(x::real), variance(x), var_pop(x), stddev(x), stddev_pop(x), min(x) FROM (SELECT g / 7::float8 x FROM generate_series(1, 9) g) s
SELECT sum(x), stddev(x), percentile_cont(0.5) WITHIN GROUP (ORDER BY x), json_agg(x) FROM (SELECT 1::float8 x WHERE false) s
SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY g), percentile_disc(0.3) WITHIN GROUP (ORDER BY g) FROM generate_series(1, 9) g
SELECT json_agg(g), jsonb_agg(ARRAY[g] ORDER BY g DESC), json_object_agg(g, g::text), jsonb_object_agg('k', g) FROM generate_series(1, 3) g
SELECT max('1'::jsonb)
SELECT e FROM jsonb_array_elements('[1, {"a": 2}]') e
SELECT jsonb_object_keys('{"b": 1, "a": 2}')
