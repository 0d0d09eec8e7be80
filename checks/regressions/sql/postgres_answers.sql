-- The length of varchar
SELECT 'abcdef'::varchar(3), CAST('héllo wörld' AS character varying(8)), 'ab'::varchar(5), NULL::varchar(1), 12345::varchar(2)
SELECT varchar(2) 'abc', 'abc'::varchar, 'abcd'::character varying, 'a  b'::varchar(3)
SELECT campaign::varchar(10), count(*) FROM ads GROUP BY 1
SELECT user_id::varchar(1), count(DISTINCT user_id), count(DISTINCT user_id::varchar(2)) FROM ads GROUP BY 1
SELECT count(*) FROM ads WHERE event_type::varchar(1) = 'p' OR bid::varchar(1) IN ('1', '2')
SELECT count(*) FROM ads a JOIN crm c ON a.user_id::varchar(3) = c.user_id::varchar(3)
SELECT timestamp::varchar(10), count(*) FROM ads GROUP BY 1
-- The scale of numeric
SELECT 1.005::numeric(4, 2), (-2.5)::numeric(3), 2.449::decimal(4, 1), '1.255'::numeric(4, 2), '-0.5'::numeric(1), 7::numeric(3, 2)
SELECT 2.675::float8::numeric(4, 2), (-0.285)::float8::numeric(4, 2), 123456789.1::float8::numeric, 0.1::real::numeric
SELECT '1e-300'::float8::numeric(5, 2), 0::float8::numeric(3, 1), '1e20'::float8::numeric(30, 2), NULL::float8::numeric(3)
SELECT revenue::numeric(10), count(*) FROM ads GROUP BY 1
SELECT count(*) FROM ads WHERE revenue::numeric(10) = 250
SELECT count(*) FROM ads WHERE revenue::numeric(10, 1) IN (1.5, 20.1, 33.3, 100.0, 250.5) OR revenue::numeric(10) > 400
SELECT sum((revenue::float8 / 8)::numeric(10, 2)), sum(round((bid / 8.0)::numeric, 2)) FROM ads
SELECT 16777217::float(53), 16777217::float(25), 16777217::float(24)::bigint
-- The precision of timestamp
SELECT '2025-03-01 10:00:59.5'::timestamp(0), '1999-03-01 10:00:00.5'::timestamp(0), timestamp(2) '2025-03-01 23:59:59.996'
SELECT '2025-03-01 10:00:00.12345Z'::timestamptz(4), CAST('2025-03-01 10:00:00.1235' AS timestamp(3) with time zone)
SELECT '2025-03-01 10:00:00.123456'::timestamp(6), '2025-03-01 10:00:00.123456'::timestamp(9), NULL::timestamp(1)
SELECT count(*) FROM ads WHERE (timestamp - interval '0.4 seconds')::timestamptz(0) = timestamp
SELECT min((timestamp + interval '0.75 seconds')::timestamp(1)) FROM ads
-- A cast that applies the time zone, in a comparison
SELECT count(*) FROM ads WHERE (timestamp AT TIME ZONE 'Asia/Tokyo')::timestamptz < '2025-03-05 00:00:00Z'
SELECT count(*) FROM ads WHERE timestamp AT TIME ZONE 'UTC' < timestamptz '2025-03-05 00:00:00Z'
SELECT timestamp '2025-03-09 02:30:00'::timestamptz, timestamp '2025-11-02 01:30:00'::timestamptz
-- Constant expressions
SELECT 1 + 2 * 3 ^ 2
SELECT 2 ^ -1
SELECT 2 ^ 0.5
SELECT 2 ^ 62
SELECT 10 ^ 20
SELECT power(2, -1)
SELECT power(1.1, 2)
SELECT power(1.1, 10)
SELECT power(10, 19)
SELECT 5 # 3
SELECT 5 & 3 | 8
SELECT 1 << 4
SELECT -7 % 3
SELECT 7.5 % 2
SELECT -7 / 2
SELECT mod(7, 3)
SELECT 1.0 / 3 * 3
SELECT 0.1 + 0.2 = 0.3
SELECT 0.1::float8 + 0.2 = 0.3
SELECT 1e3
SELECT 1e-3
SELECT 1e40
SELECT 12345678901234567890
SELECT -9223372036854775808
SELECT log(100)
SELECT log(2, 8)
SELECT log10(1000)
SELECT exp(1)
SELECT cbrt(27)
SELECT round(2.5)
SELECT round(3.5::float8)
SELECT round(-2.5)
SELECT round(1234.567, -2)
SELECT round(1234, -2)
SELECT round(2.675, 2)
SELECT trunc(2.789, 2)
SELECT trunc(-2.7)
SELECT trunc(9007199254740993)
SELECT floor(-2.5)
SELECT ceil(2.1)
SELECT ceiling(2.1)
SELECT sign(-2.5)
SELECT gcd(12, 18)
SELECT factorial(20)
SELECT pi()
SELECT greatest(1, 2.5, null)
SELECT least('a', 'B')
SELECT nullif(1, 1.0)
SELECT coalesce(null, 1, 2.5)
SELECT coalesce(1, '2')
SELECT CASE WHEN true THEN 1 ELSE '2' END
SELECT CASE WHEN false THEN 1/0 ELSE 2 END
SELECT '10' > 9
SELECT 1 = '01'
SELECT 1.5 = '1.50'
SELECT 1 IN ('01', '2')
SELECT 5 BETWEEN '1' AND '10'
SELECT true = 't'
SELECT true::int
SELECT 2::boolean
SELECT 'yes'::boolean
SELECT ' 12 '::int
SELECT ' 1.5 '::numeric
SELECT 'NaN'::float8 > 1
SELECT 'Infinity'::float8
SELECT 0::float8 = -0::float8
SELECT true::text
SELECT true || 'a'
SELECT 1.50::text
SELECT 1.5::float8::text
SELECT 100::float8::text
SELECT 1e20::float8::text
SELECT (1.5 + 1.5)::text
SELECT 'a' || 1.50
SELECT concat('a', 2::float8)
SELECT timestamp '2025-03-01 10:00:00'::text
SELECT timestamptz '2025-03-01 10:00:00.5Z'::text
SELECT timestamptz '2025-03-01 10:00:00Z' || ''
SELECT concat(timestamp '2025-03-01 10:00:00')
SELECT date '2025-03-01'::text
SELECT time '10:00'::text
SELECT interval '1 day 2 hours'::text
SELECT (timestamp '2025-03-02 10:00' - timestamp '2025-03-01')::text
SELECT timestamp '2025-03-02 10:00' - timestamp '2025-03-01'
SELECT timestamp '2025-03-01' - timestamp '2025-03-02 10:00:00.5'
SELECT date '2025-03-02' - date '2025-03-01'
SELECT date '2025-03-02' - 1
SELECT date '2025-01-31' + interval '1 month'
SELECT timestamp '2024-02-29' + interval '1 year'
SELECT timestamp '2025-03-01' + 2 * interval '1 day'
SELECT timestamp '2025-03-01' + interval '1 day' * 1.5
SELECT interval '1 hour' / 2
SELECT interval '1 day' = interval '24 hours'
SELECT interval '1 day' > interval '25 hours'
SELECT interval '1 month' > interval '31 days'
SELECT interval '1 day' < interval '36 hours'
SELECT timestamp '2025-03-03' - timestamp '2025-03-01' > interval '1 day'
SELECT timestamp '2025-03-03' - timestamp '2025-03-01' < interval '3 days'
SELECT timestamp '2025-03-03' - timestamp '2025-03-01' < interval '1 week'
SELECT timestamp '2025-03-03' - timestamp '2025-03-01' = interval '2 days'
SELECT timestamp '2025-05-03' - timestamp '2025-03-01' > interval '1 month'
SELECT timestamp '2025-03-03' - timestamp '2025-03-01' BETWEEN interval '1 day' AND interval '3 days'
SELECT timestamp '2025-03-03' - timestamp '2025-03-01' > '1 day'
SELECT least(timestamp '2025-03-03' - timestamp '2025-03-01', interval '1 day')
SELECT greatest(interval '1 day', interval '30 hours')
SELECT timestamp '2025-01-01' + (timestamp '2025-03-03' - timestamp '2025-03-01')
SELECT (timestamp '2025-03-03' - timestamp '2025-03-01') / 2
SELECT interval '1.5 days'
SELECT interval '1.5 months'
SELECT interval '1' day
SELECT interval '90' minute
SELECT interval '1 d'
SELECT interval '1 m'
SELECT interval '1h'
SELECT interval '5'
SELECT interval '-1 day 2 hours'
SELECT '30 minutes'::interval
SELECT timestamp '2025-03-01' + '1 day'
SELECT extract(epoch FROM interval '1 day 2 hours')
SELECT extract(epoch FROM interval '1 month')
SELECT extract(epoch FROM interval '1 year')
SELECT extract(hour FROM interval '30 hours')
SELECT extract(minute FROM interval '90 minutes')
SELECT extract(day FROM interval '30 hours')
SELECT extract(month FROM interval '14 months')
SELECT extract(second FROM interval '90.5 seconds')
SELECT extract(epoch FROM timestamp '2025-03-01 10:00:00.5')
SELECT extract(epoch FROM timestamptz '2025-03-01 10:00:00.5Z')
SELECT extract(epoch FROM date '2025-03-01')
SELECT extract(epoch FROM time '10:00')
SELECT extract(second FROM timestamp '2025-03-01 10:00:05.5')
SELECT extract(milliseconds FROM timestamp '2025-03-01 10:00:05.5')
SELECT extract(microseconds FROM timestamp '2025-03-01 10:00:05.5')
SELECT extract(isodow FROM date '2025-03-02')
SELECT extract(isodow FROM date '2025-03-03')
SELECT extract(dow FROM date '2025-03-02')
SELECT extract(doy FROM date '2025-03-02')
SELECT extract(week FROM date '2027-01-01')
SELECT extract(isoyear FROM date '2027-01-01')
SELECT extract(quarter FROM date '2025-05-02')
SELECT extract(hour FROM timestamptz '2025-03-01 10:00Z') / 3
SELECT extract(month FROM date '2025-05-01') / 2
SELECT extract(day FROM timestamp '2025-03-11' - timestamp '2025-03-01') / 7
SELECT date_part('minute', timestamp '2025-03-01 10:45') / 60
SELECT date_trunc('week', timestamp '2025-03-02 10:00')
SELECT date_trunc('quarter', timestamp '2025-05-02 10:00')
SELECT date_trunc('day', timestamptz '2025-03-09 20:00Z')
SELECT date_trunc('hour', timestamptz '2025-11-02 06:30Z')
SELECT date_trunc('second', timestamp '1960-03-02 10:00:00.5')
SELECT date_trunc('DAY', timestamp '2025-03-02 10:00')
SELECT date_bin('15 minutes', timestamptz '2025-03-02 10:20Z', timestamptz '2001-01-01')
SELECT date_bin(interval '1 day', timestamptz '2025-07-02 10:20Z', timestamptz '2001-01-01')
SELECT date_bin('7 days', timestamp '2025-03-02 10:20', timestamp '2001-01-01')
SELECT date(timestamptz '2025-03-02 01:00Z')
SELECT timestamptz '2025-03-02 01:00Z'::date
SELECT timestamptz '2025-03-02 01:00Z'::time
SELECT '2025-03-02 01:00+09'::timestamp
SELECT '2025-03-02T01:00:00Z'::timestamp
SELECT timestamp '2025-03-02 01:00:00+09:00'
SELECT '2025-03-02 01:00:00 EST'::timestamptz
SELECT '2025-03-09 02:30:00'::timestamptz
SELECT '2025-11-02 01:30:00'::timestamptz
SELECT '2025-03-02 01:00:00.1234567'::timestamp
SELECT '20250302'::date
SELECT '2025-3-2'::date
SELECT timestamp '2025-03-02 01:00' AT TIME ZONE 'EST'
SELECT date '2025-03-02' + time '10:00'
SELECT date '2025-03-02' = timestamp '2025-03-02 10:00'
SELECT date '2025-03-02' IN (timestamptz '2025-03-02')
SELECT timestamptz '2025-03-02' - date '2025-03-01'
SELECT timestamptz '2025-03-10' - timestamp '2025-03-08'
SELECT greatest(timestamp '2025-03-02', timestamptz '2025-03-01')
SELECT time '23:00' + interval '2 hours'
SELECT time '23:00' - time '10:00'
SELECT to_timestamp(1700000000)
SELECT to_timestamp(1700000000.5)
SELECT to_timestamp('2025-03-02 10:00', 'YYYY-MM-DD HH24:MI')
SELECT to_date('02/03/2025', 'DD/MM/YYYY')
SELECT to_date('2025-03-02', 'YYYY-DD-MM')
SELECT make_date(2025, 3, 2)
SELECT to_char(timestamp '2025-03-02 15:04:05', 'YYYY-MM-DD HH12:MI:SS Mon Dy')
SELECT to_char(date '2025-03-02', 'IYYY-IW')
SELECT to_char(date '2025-03-02', 'YYYY-MM-DD HH24:MI')
SELECT to_char(null::timestamp, 'YYYY')
SELECT length('héllo')
SELECT char_length('é')
SELECT octet_length('é')
SELECT initcap('hello wORLD-foo_bar 1a')
SELECT left('abcdef', -2)
SELECT right('abcdef', -2)
SELECT substr('abcdef', 0, 3)
SELECT substr('abcdef', -1)
SELECT substring('abcdef' FROM 2 FOR 3)
SELECT substring('abcdef' FROM 'c.e')
SELECT substring('a=12&b' FROM 'a=([0-9]+)')
SELECT substring('abc123' FROM '2')
SELECT substring('abcdef' FOR 2)
SELECT position('' IN 'abc')
SELECT strpos('héllo', 'l')
SELECT split_part('a,b,c', ',', -1)
SELECT split_part('a,b,c', '', 1)
SELECT split_part('a,b,c', ',', 5)
SELECT replace('abc', '', 'x')
SELECT translate('12345', '143', 'ax')
SELECT translate('aa', 'aa', 'xy')
SELECT trim('  a  ')
SELECT trim(E'\ta\n')
SELECT trim(LEADING 'xy' FROM 'xyabx')
SELECT btrim('xyaxy', 'xy')
SELECT lpad('abc', 2)
SELECT lpad('7', 3, '0')
SELECT lpad(7::text, 3, '')
SELECT rpad('é', 3, 'ab')
SELECT repeat('ab', -1)
SELECT reverse('héllo')
SELECT overlay('abcdef' PLACING 'XY' FROM 2 FOR 3)
SELECT ascii('é')
SELECT chr(233)
SELECT md5('a')
SELECT to_hex(255)
SELECT encode('abc'::bytea, 'base64')
SELECT encode('a'::bytea, 'base64')
SELECT starts_with('a%c', 'a%')
SELECT concat_ws(',', 'a', null, 'b')
SELECT 'a' || null
SELECT 'abc' LIKE 'a_c'
SELECT 'a_c' LIKE 'a\_c'
SELECT 'abc' LIKE 'a\_c'
SELECT 'a\c' LIKE 'a\\c'
SELECT E'a\nb' LIKE 'a_b'
SELECT 'É' ILIKE 'é'
SELECT 'abc' ~ 'B'
SELECT 'abc' ~* 'B'
SELECT 'abc' !~ '^b'
SELECT 'a1' ~ '[[:digit:]]'
SELECT 'é' ~ '\w'
SELECT regexp_replace('aaa', 'a', 'b')
SELECT regexp_replace('aaa', 'a', 'b', 'g')
SELECT regexp_replace('abc', '(b)', '[\1]')
SELECT regexp_replace('abc', '(b)', '\1x')
SELECT regexp_replace('abc', 'b', '$1')
SELECT regexp_replace('abc', 'b', '$5 off')
SELECT regexp_replace('abc', 'b', '\&\&')
SELECT regexp_replace('abc', 'B', 'x', 'i')
SELECT regexp_replace('abc', '(b)', '\\'), regexp_replace('abc', '(b)', '\0'), regexp_replace('abc', '(b)', '\\1'), regexp_replace('abc', '(b)', '\\\1')
SELECT regexp_replace('abc', '(b)', '\10'), regexp_replace('abc', 'b', '\\&'), regexp_replace('abc', 'b', '\n\'), regexp_replace('abc', 'b', NULL)
SELECT DISTINCT regexp_replace(channel, '(.)', '\\\1', 'g'), regexp_replace('abc', 'b', channel) FROM ads
SELECT DISTINCT CASE WHEN revenue > 0 THEN ln(revenue) END, ln(nullif(abs(bid), 0)) FROM ads WHERE bid = 5
SELECT regexp_match('a=1', '(\w)=(\d)')
SELECT regexp_match('ab', '(x)?(b)')
SELECT regexp_match('ab', 'x')
SELECT (regexp_match('a=1', '=(\d)'))[1]
SELECT regexp_count('aaa', 'a')
SELECT regexp_substr('a12', '\d+')
SELECT regexp_like('abc', 'B', 'i')
SELECT string_to_array('a,b,,c', ',')
SELECT string_to_array('', ',')
SELECT string_to_array('abc', null)
SELECT (string_to_array('a,b', ','))[3]
SELECT (ARRAY[1,2,3])[0]
SELECT (ARRAY[1,2,3])[2:3]
SELECT (ARRAY[1,2,3])[0:2]
SELECT array_length(ARRAY[1,2], 1)
SELECT array_length(ARRAY[]::int[], 1)
SELECT cardinality(ARRAY[]::int[])
SELECT array_position(ARRAY['a','b'], 'b')
SELECT array_remove(ARRAY[1,2,1], 1)
SELECT array_replace(ARRAY[1,2,1], 1, 3)
SELECT array_append(ARRAY[1], 2)
SELECT array_cat(ARRAY[1], null::int[])
SELECT ARRAY[1] || 2
SELECT array_to_string(ARRAY[1,null,2], ',')
SELECT array_to_string(ARRAY[1.50], ',')
SELECT ARRAY[1,2] @> ARRAY[1]
SELECT 1 = ANY (ARRAY[2, null])
SELECT 1 <> ALL (ARRAY[2, null])
SELECT 1 <> ALL (ARRAY[2, 3])
SELECT 1 > ANY (ARRAY[0, 3])
SELECT (1, 2) < (1, 3)
SELECT (1, null) = (1, 2)
SELECT (1, 2) IN ((1, 2), (3, 4))
SELECT (1, null) IS NULL
SELECT null IS DISTINCT FROM null
SELECT NOT 1 = 2
SELECT NOT null IS NULL
SELECT null::boolean IS NOT TRUE
SELECT null::int IS NULL = true
SELECT 1 NOT IN (2, null)
SELECT 'a' < 'B'
SELECT 'a ' = 'a'
SELECT 'a' || 1 + 2
SELECT $$a'b$$
SELECT E'a\\b'
SELECT 0.1::real = 0.1
SELECT (1, null) < (1, 2)
SELECT (1, 2) <= (1, 2)
SELECT (2, null) > (1, 2)
SELECT (1, null) NOT IN ((1, 2), (3, 4))
SELECT (1, 2) <> (1, 3)
SELECT extract(second FROM timestamp '2025-03-01 10:00:05.25' - timestamp '2025-02-01')
SELECT extract(hour FROM timestamp '2025-01-01 10:00' - timestamp '2025-02-01')
SELECT (interval '-1 day' + interval '2 hours')::text
SELECT interval '14 months 1.5 seconds'::text
SELECT interval '1 month 1 day' * 1.5
SELECT (interval '1 month' / 7)::text
SELECT (interval '1 day' / 3)::text
SELECT CASE interval '1 day' WHEN interval '24 hours' THEN 1 END
SELECT 0.00001::float8::text
SELECT 123456789012345678::float8::text
SELECT (-1.5e-7)::float8::text
SELECT 1.5::real::text
SELECT 2::real::text
SELECT timestamptz '2025-07-01 10:00:00.120+02'::text
SELECT to_timestamp('2025-03-02 10:00:01', 'YYYY-MM-DD HH24:MI:SS')
SELECT to_timestamp('2025-03-02', 'YYYY-MM-DD')
SELECT to_date('25-03-02', 'YY-MM-DD')
SELECT to_date('69-03-02', 'YY-MM-DD')
SELECT extract(year FROM date '2025-03-02')::text || '-' || extract(month FROM date '2025-03-02')
SELECT extract(hour FROM timestamp '2025-03-02 10:00') % 4
SELECT make_date(extract(year FROM date '2025-03-02')::int, 1, 1)
SELECT regexp_replace('a$b', '\$', '$$')
SELECT regexp_match('AB', 'b', 'i')
SELECT regexp_match(null, 'b')
SELECT date '2025-03-02' BETWEEN timestamptz '2025-03-01 22:00Z' AND timestamptz '2025-03-02 02:00Z'
SELECT timestamptz '2025-03-02 02:00Z' BETWEEN date '2025-03-02' AND date '2025-03-03'
SELECT '1e300'::float8 BETWEEN 0.5 AND 1.5
SELECT 0.30000000000000004::float8 IN (0.3, 1.5)
SELECT d::date, count(event_id) FROM generate_series(date '2025-03-01', date '2025-03-12', interval '1 day') AS g(d) LEFT JOIN ads ON timestamp::date = d::date GROUP BY 1
SELECT d FROM generate_series(timestamptz '2025-03-08', timestamptz '2025-03-11', interval '1 day') d
SELECT n FROM generate_series(1, 3) n
SELECT * FROM generate_series(10, 1, -4)
SELECT * FROM generate_series(timestamp '2025-01-31', timestamp '2025-04-30', interval '1 month')
SELECT count(*) FROM campaigns c LEFT JOIN ads a ON a.campaign = c.campaign AND a.bid = 5
SELECT 1 UNION SELECT 2.5
SELECT 1 UNION SELECT 2 INTERSECT SELECT 2
VALUES (1, 'a'), (2.5, null)
WITH a AS MATERIALIZED (SELECT 1 x) SELECT * FROM a
SELECT count(*) FROM public.ads
SELECT COUNT(Ads.BID) FROM ADS
SELECT i FROM (VALUES (interval '36 hours'), (interval '1 day'), (interval '2 days')) v(i) ORDER BY i
SELECT count(DISTINCT i) FROM (VALUES (interval '24 hours'), (interval '1 day')) v(i)
SELECT x / 2 FROM (SELECT 1 AS x UNION ALL SELECT 2.5) u
SELECT 1 EXCEPT SELECT 1.5
-- Filters, aggregates, windows, joins and subqueries over events
SELECT count(*) FROM ads WHERE timestamp - timestamptz '2025-03-01' > interval '7 days'
SELECT count(*) FROM (SELECT timestamp - lag(timestamp) OVER (PARTITION BY user_id ORDER BY timestamp) AS gap FROM ads) g WHERE gap > interval '1 day'
SELECT count(*) FROM (SELECT timestamp - lag(timestamp) OVER (PARTITION BY user_id ORDER BY timestamp) AS gap FROM ads) g WHERE gap <= interval '2 days'
SELECT avg(gap), max(gap), sum(gap) FROM (SELECT max(timestamp) - min(timestamp) AS gap FROM ads WHERE bid = 3 GROUP BY user_id) g
SELECT extract(epoch FROM avg(gap)) FROM (SELECT max(timestamp) - min(timestamp) AS gap FROM ads GROUP BY user_id) g
SELECT sum(bid) / count(*), avg(bid), avg(revenue), sum(bid) / 7 FROM ads
SELECT sum(n) / sum(m) FROM (SELECT count(*) FILTER (WHERE event_type = 'click') n, count(*) m FROM ads GROUP BY user_id) x
SELECT round(avg(bid), 2), round(100.0 * count(bid) / count(*), 2), round(sum(revenue) / count(*), 2) FROM ads
SELECT stddev(revenue), variance(bid), stddev_pop(bid), var_samp(revenue), covar_pop(bid, revenue), regr_r2(bid, revenue), regr_count(bid, revenue) FROM ads
SELECT stddev(bid), var_pop(bid), corr(bid, bid), avg(bid) FROM ads WHERE event_id = 'e1'
SELECT every(is_mobile), bit_or(bid), bit_and(bid) FROM ads
SELECT count(DISTINCT (user_id, channel)) FROM ads
SELECT count(DISTINCT (campaign, channel)) FROM ads
SELECT count(DISTINCT user_id || channel), count(DISTINCT timestamp::date) FROM ads
SELECT string_agg(DISTINCT channel, ',' ORDER BY channel), array_agg(DISTINCT channel ORDER BY channel) FROM ads
SELECT array_agg(bid ORDER BY event_id) FILTER (WHERE user_id = '10'), array_agg(bid) FILTER (WHERE false) FROM ads
SELECT timestamp::text FROM ads WHERE user_id = '10'
SELECT count(*) FROM ads WHERE timestamp::text LIKE '2025-03-02 1%'
SELECT count(*) FROM ads WHERE timestamp::date = '2025-03-02'
SELECT count(*) FROM ads WHERE timestamp::date IN ('2025-03-02', '2025-03-09')
SELECT count(*) FROM ads WHERE timestamp::date BETWEEN '2025-03-02' AND '2025-03-09'
SELECT count(*) FROM ads WHERE timestamp BETWEEN '2025-03-02' AND '2025-03-09 12:00'
SELECT count(*) FROM ads WHERE timestamp IN ('2025-03-01 07:00', '2025-03-01 14:00')
SELECT count(*) FROM ads WHERE timestamp::time < '06:00'
SELECT count(*) FROM ads WHERE extract(year FROM timestamp) = 2025
SELECT count(*) FROM ads WHERE extract(year FROM timestamp - interval '59 days') = 2025
SELECT count(*) FROM ads WHERE date_trunc('month', timestamp) = '2025-03-01'
SELECT count(*) FROM ads WHERE date_trunc('day', timestamp) = date '2025-03-10'
SELECT count(*) FROM ads WHERE floor(revenue) = 100 OR floor(bid / 3.0) = 2
SELECT count(*) FROM ads WHERE bid = 7.5 OR bid > 80.5
SELECT count(*) FROM ads WHERE bid::float8 / 10 = 0.3
SELECT count(*) FROM ads WHERE bid IN ('07', '8')
SELECT count(*) FROM ads WHERE bid BETWEEN '5' AND '20'
SELECT count(*) FROM ads WHERE revenue::int = 100
SELECT count(*) FROM ads WHERE revenue = 100.0000000000001
SELECT count(*) FROM ads WHERE NOT (bid > 5 AND channel = 'video')
SELECT count(*) FROM ads WHERE bid * 0 = 0
SELECT count(*) FROM ads WHERE bid = bid
SELECT count(*) FROM ads WHERE (bid = 1 OR bid <> 1) IS NULL
SELECT count(*) FROM ads WHERE (channel IN ('a', 'b') AND channel IN ('c', 'd')) IS NULL
SELECT count(*) FROM ads WHERE NOT (bid IN (1,2,3,4) AND bid IN (5,6,7,8))
SELECT count(*) FROM ads WHERE NOT (bid = 1 AND bid = 2)
SELECT count(*) FROM ads WHERE bid NOT IN (1,2,3,4) OR bid NOT IN (5,6,7,8)
SELECT count(*) FROM ads WHERE channel LIKE '%'
SELECT count(*) FROM ads WHERE NOT channel ~ '.*'
SELECT count(*) FROM ads WHERE channel ~ '^(search|video)$' OR campaign ~ 'n_1'
SELECT count(*) FROM ads WHERE channel ~* '^SEARCH$'
SELECT sum(CASE WHEN bid <> 0 THEN 100 / bid END), sum(coalesce(100 / nullif(bid, 0), 0)) FROM ads
SELECT sum(100 / bid) FILTER (WHERE bid <> 0) FROM ads
SELECT sum(user_id::int) FROM ads WHERE user_id ~ '^[0-9]+$'
SELECT sum(bid + 1), sum(bid + 2), sum(DISTINCT bid + 1) FROM ads
SELECT bid::text FROM ads WHERE user_id = '10' ORDER BY bid
SELECT bid::text AS bid FROM ads WHERE user_id = '10' ORDER BY bid
SELECT bid / 10 AS bid, count(*) FROM ads GROUP BY bid
SELECT bid / 10 AS b, count(*) FROM ads GROUP BY b
SELECT channel, sum(bid) AS bid FROM ads GROUP BY 1 HAVING sum(bid) > 0 ORDER BY sum(bid)
SELECT channel, max(bid) AS bid FROM ads GROUP BY 1 HAVING min(bid) < 0
SELECT timestamp::date, count(*) FROM ads GROUP BY 1 ORDER BY timestamp
SELECT count FROM (SELECT count(*) FROM ads) x
SELECT sum, max FROM (SELECT sum(bid), max(bid) FROM ads) x
SELECT channel, count(*) FROM ads GROUP BY 1 ORDER BY count DESC
SELECT campaign FROM (SELECT campaign::varchar(10) FROM ads WHERE bid = 1) x
SELECT bid, bid FROM ads WHERE user_id = '10'
SELECT a.bid, b.bid FROM ads a JOIN ads b USING (event_id) WHERE a.user_id = '10'
SELECT 1 FROM ads HAVING count(*) > 0
SELECT 'a', count(*) FROM ads WHERE false GROUP BY 1
SELECT channel, event_type, count(DISTINCT user_id) FROM ads GROUP BY channel, ROLLUP (event_type)
SELECT channel, count(*) FROM ads GROUP BY GROUPING SETS ((channel), (channel))
SELECT channel, count(*) FROM ads GROUP BY ROLLUP (channel) HAVING channel IS NULL
SELECT * FROM (SELECT user_id, count(*) FROM ads GROUP BY ROLLUP (user_id)) x WHERE user_id IS NULL
SELECT event_id FROM ads ORDER BY event_id FETCH FIRST 3 ROWS ONLY
SELECT event_id FROM ads ORDER BY event_id OFFSET 19950
SELECT event_id FROM ads ORDER BY event_id LIMIT ALL OFFSET 19950
SELECT event_id FROM ads ORDER BY bid DESC NULLS LAST, 1 LIMIT 1 + 2
SELECT DISTINCT channel FROM ads ORDER BY 1 DESC LIMIT 2
SELECT campaign, max(bid) FROM ads GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3
SELECT user_id, max(revenue) FROM ads GROUP BY 1 ORDER BY 2 DESC NULLS LAST LIMIT 3
SELECT max(revenue) FROM ads GROUP BY user_id ORDER BY 1 DESC LIMIT 3
SELECT count(*) FROM (SELECT DISTINCT user_id FROM ads LIMIT 7) x
SELECT count(*) FROM (SELECT * FROM ads LIMIT 100 OFFSET 19900) x
SELECT count(*) FROM (SELECT * FROM ads ORDER BY event_id LIMIT 100) x WHERE bid > 50
SELECT DISTINCT ON (channel) channel, event_id FROM ads ORDER BY channel, revenue DESC NULLS LAST, event_id
SELECT * FROM (SELECT event_id FROM ads WHERE bid = 1 ORDER BY event_id) x LIMIT 3
WITH x AS (SELECT campaign, count(*) n FROM ads GROUP BY 1 ORDER BY 2 DESC, 1) SELECT * FROM x LIMIT 3
SELECT event_id, ntile(4) OVER w, percent_rank() OVER w, cume_dist() OVER w, dense_rank() OVER w FROM ads WHERE bid < -8 WINDOW w AS (PARTITION BY user_id ORDER BY event_id)
SELECT event_id, ntile(7) OVER (ORDER BY event_id) FROM ads WHERE bid = 3
SELECT event_id, lag(bid, 2, -1) OVER w, lead(channel, -1, 'x') OVER w, nth_value(bid, 2) OVER w, last_value(bid) OVER w FROM ads WHERE bid < -5 WINDOW w AS (PARTITION BY user_id ORDER BY event_id)
SELECT event_id, sum(bid) OVER (w ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING), avg(bid) OVER (w ROWS 1 PRECEDING), max(revenue) OVER (w ROWS 2 PRECEDING) FROM ads WHERE bid < -5 WINDOW w AS (PARTITION BY user_id ORDER BY event_id)
SELECT event_id, sum(bid) OVER (w ORDER BY event_id) FROM ads WHERE bid < -5 WINDOW w AS (PARTITION BY user_id)
SELECT event_id, count(*) OVER (PARTITION BY user_id ORDER BY bid GROUPS 1 PRECEDING), count(*) OVER (PARTITION BY user_id ORDER BY bid DESC RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING) FROM ads WHERE revenue < 100
SELECT event_id, count(*) FILTER (WHERE event_type = 'click') OVER (PARTITION BY user_id ORDER BY timestamp) FROM ads WHERE bid < -5
SELECT event_id, sum(bid) OVER (PARTITION BY user_id ORDER BY timestamp DESC), min(channel) OVER (PARTITION BY user_id ORDER BY timestamp DESC ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) FROM ads WHERE bid < -5
SELECT event_id, first_value(timestamp) OVER (PARTITION BY user_id ORDER BY timestamp DESC), lag(timestamp) OVER (PARTITION BY user_id ORDER BY timestamp DESC, event_id) FROM ads WHERE bid < -5
SELECT event_id, array_agg(bid) OVER (PARTITION BY user_id ORDER BY event_id ROWS 2 PRECEDING) FROM ads WHERE bid < -5
SELECT event_id, sum(9223372036854775807) OVER (PARTITION BY user_id) FROM ads WHERE user_id = '10'
SELECT d, avg(n) OVER (ORDER BY d RANGE interval '6 days' PRECEDING), n::float8 / sum(n) OVER () FROM (SELECT timestamp::date d, count(*) n FROM ads GROUP BY 1) x
SELECT channel, rank() OVER (ORDER BY count(*) DESC), count(*) * 100 / sum(count(*)) OVER () FROM ads GROUP BY 1
SELECT * FROM (SELECT event_id, bid, row_number() OVER (PARTITION BY user_id ORDER BY event_id) n FROM ads) x WHERE n <= 2 AND bid = 3
SELECT event_id, count(*) OVER () FROM ads ORDER BY 1 LIMIT 2
SELECT event_id, lead(bid, 3) OVER (ORDER BY event_id) FROM ads ORDER BY 1 LIMIT 2
SELECT user_id, (SELECT count(*) + 1 FROM ads WHERE ads.user_id = crm.user_id), (SELECT coalesce(sum(bid), -1) FROM ads WHERE ads.user_id = crm.user_id) FROM crm
SELECT user_id, (SELECT count(DISTINCT channel) FROM ads WHERE ads.user_id = crm.user_id) FROM crm
SELECT user_id, (SELECT count(*) FROM ads WHERE ads.user_id = crm.user_id HAVING count(*) < 20) FROM crm
SELECT count(*) FROM crm WHERE EXISTS (SELECT 1 FROM ads WHERE ads.user_id = crm.user_id GROUP BY channel HAVING count(*) > 8)
SELECT count(*) FROM crm WHERE NOT EXISTS (SELECT 1 FROM ads WHERE ads.user_id = crm.user_id LIMIT 1)
SELECT count(*) FROM ads a WHERE bid = (SELECT max(bid) FROM ads b WHERE b.user_id = a.user_id)
SELECT count(*) FROM ads WHERE bid = ANY (SELECT budget / 100 FROM campaigns)
SELECT count(*) FROM ads WHERE campaign <> ALL (SELECT campaign FROM campaigns)
SELECT count(*) FROM ads WHERE campaign NOT IN (SELECT campaign FROM campaigns)
SELECT channel FROM ads GROUP BY 1 HAVING count(*) > (SELECT count(*) / 5 FROM ads)
SELECT count(*) FROM ads a LEFT JOIN crm c ON a.user_id = c.user_id AND a.bid > 5 WHERE c.tier IS NULL
SELECT count(*) FROM ads a LEFT JOIN crm c ON a.user_id = c.user_id WHERE coalesce(c.tier, 'x') <> 'tier-1'
SELECT count(*) FROM ads a FULL JOIN campaigns c ON a.campaign = c.campaign
SELECT count(*) FROM ads a JOIN campaigns c ON a.bid * 10 BETWEEN c.budget AND c.budget + 50
SELECT count(*) FROM ads a JOIN crm c ON a.user_id = c.user_id OR a.event_id = 'e' || c.user_id WHERE a.bid = 3
SELECT count(*) FROM ads a JOIN crm c ON a.bid::text = c.user_id
SELECT count(*) FROM ads a JOIN campaigns c ON a.revenue = c.budget
SELECT count(k) FROM ads a LEFT JOIN (SELECT user_id, 1 AS k FROM crm) c USING (user_id)
SELECT null UNION ALL SELECT max(bid) FROM ads
SELECT channel FROM ads UNION SELECT tier FROM crm ORDER BY 1 LIMIT 5
(SELECT bid FROM ads ORDER BY 1 LIMIT 2) UNION ALL (SELECT bid FROM ads ORDER BY 1 DESC LIMIT 2)
WITH ads AS (SELECT * FROM ads WHERE bid = 1) SELECT count(*) FROM ads
SELECT count(DISTINCT x) FROM (SELECT bid * 0::float8 AS x FROM ads) y
SELECT bid * 0::float8, count(*) FROM ads GROUP BY 1
SELECT sum(revenue * revenue), sum(revenue * revenue * 1.1) FROM ads
SELECT sum(revenue) * sum(revenue) FROM ads
SELECT avg(revenue * 0.000001), min(revenue * 1e-15) FROM ads
SELECT sum(revenue / 3)::numeric(20, 4), sum(revenue % 7) FROM ads
SELECT channel, sum(revenue) AS revenue, sum(bid) AS bid FROM ads GROUP BY 1 ORDER BY sum(bid) / 2 DESC
SELECT timestamp::date, count(*) FROM ads GROUP BY timestamp::date ORDER BY timestamp::date
SELECT date(timestamp), count(*), count(bid) FROM ads GROUP BY date ORDER BY count(bid), 1
SELECT date_trunc('week', timestamp), count(*) FROM ads GROUP BY date_trunc('week', timestamp) HAVING count(*) > 1 ORDER BY date_trunc('week', timestamp)
SELECT timestamp::date, row_number() OVER (ORDER BY timestamp, event_id) FROM ads WHERE user_id = '10'
SELECT DISTINCT timestamp::date FROM ads ORDER BY timestamp::date DESC
SELECT a.campaign, c.campaign::varchar(3) FROM ads a JOIN campaigns c ON a.campaign = c.campaign WHERE bid = 1
SELECT *, timestamp::date FROM ads WHERE user_id = '10'
SELECT max(coalesce(gap, interval '1 day')), min(coalesce(gap, interval '1 day')) FROM (SELECT timestamp - lag(timestamp) OVER (PARTITION BY user_id ORDER BY timestamp) AS gap FROM ads) g
SELECT sum(gap) / count(*) FROM (SELECT max(timestamp) - min(timestamp) AS gap FROM ads GROUP BY user_id) g
SELECT count(*) FROM ads WHERE timestamp + bid * interval '1 day' > '2025-04-01'
SELECT event_id, rank() OVER w2, sum(bid) OVER w1 FROM ads WHERE bid < -5 WINDOW w1 AS (PARTITION BY user_id), w2 AS (w1 ORDER BY bid) ORDER BY count(*) OVER w1, 1
SELECT x / 3 FROM (SELECT bid AS x FROM ads WHERE bid = 1 UNION ALL SELECT revenue FROM ads WHERE bid = 1) u
SELECT sum(x) FROM (SELECT 0 AS x UNION ALL SELECT revenue FROM ads) u
SELECT max(x) FROM (SELECT 0 AS x UNION ALL SELECT revenue FROM ads) u
SELECT 'a', 0 UNION ALL SELECT channel, avg(bid) FROM ads GROUP BY 1
SELECT sum(CASE WHEN bid > 0 THEN 1 ELSE 0 END) / count(*), sum(1) / 7, sum(bid::int) / 7 FROM ads
SELECT sum(bid) FILTER (WHERE false), sum(DISTINCT bid), sum(bid)::text, sum(bid) % 7 FROM ads
SELECT * FROM (SELECT event_id, bid FROM ads ORDER BY event_id DESC) x WHERE bid = 1 LIMIT 3
SELECT count(*) FROM (SELECT * FROM ads ORDER BY timestamp) x JOIN crm USING (user_id)
SELECT event_id, row_number() OVER () FROM (SELECT event_id FROM ads ORDER BY 1 LIMIT 9) x
SELECT string_agg(event_id, ',') FROM (SELECT event_id FROM ads ORDER BY 1 DESC LIMIT 9) x
SELECT count(*) FROM ads WHERE NOT ((bid = 1 OR bid = 2) AND (bid = 3 OR bid = 4))
SELECT count(*) FROM ads WHERE NOT (bid IN (1,2,3,4) AND bid NOT IN (1,2,3,4,5))
SELECT count(*) FROM ads WHERE (bid = 1 AND bid = 2) IS NULL
SELECT count(*) FROM ads WHERE (bid > 5 AND bid < 3) IS NULL
SELECT count(*) FROM ads WHERE timestamp BETWEEN date '2025-03-05' AND date '2025-03-10'
SELECT count(*) FROM ads WHERE bid::float8 / 10 BETWEEN 0.3 AND 0.7
SELECT event_id, count(*) OVER (PARTITION BY user_id ORDER BY timestamp RANGE BETWEEN '24 hours' PRECEDING AND CURRENT ROW) FROM ads WHERE user_id = 'bot'
SELECT channel, count(*) FILTER (WHERE bid > (SELECT avg(bid) FROM ads)), sum(bid - (SELECT min(bid) FROM ads)) FROM ads GROUP BY 1
SELECT bid / (SELECT max(bid) / 4 FROM ads) AS quarter, count(DISTINCT user_id) FROM ads GROUP BY 1
SELECT * FROM (SELECT event_id FROM ads ORDER BY abs(bid - (SELECT avg(bid) FROM ads)), event_id LIMIT 5) nearest
-- The type of CASE is not that of its first branch
SELECT CASE WHEN true THEN 1 ELSE 2.5 END / 2, CASE WHEN false THEN date '2025-03-01' ELSE timestamp '2025-03-01 10:00' END
SELECT event_id, CASE WHEN revenue IS NULL THEN 0 ELSE revenue END FROM ads WHERE bid = 1
SELECT channel, sum(CASE WHEN revenue IS NULL THEN 0 ELSE revenue END), max(CASE WHEN bid > 0 THEN 0 ELSE revenue END) FROM ads GROUP BY 1
SELECT sum(x / 7) FROM (SELECT CASE WHEN bid > 0 THEN bid ELSE 0.5 END AS x FROM ads) mixed
SELECT channel, CASE WHEN count(revenue) = 0 THEN 0 ELSE sum(revenue) / count(revenue) END FROM ads GROUP BY 1
SELECT CASE WHEN bid > 0 THEN date '2025-03-01' ELSE timestamp END AS time, count(*) FROM ads WHERE user_id = '10' GROUP BY 1
SELECT CASE WHEN bid > 50 THEN 1 ELSE 0.5 END, count(*) FROM ads GROUP BY CASE WHEN bid > 50 THEN 1 ELSE 0.5 END
-- Quotients round like decimals
SELECT (5 / 2.0)::int, round(201 / 200.0, 2), floor(0.3 / 0.1), trunc(4.35 / 1, 2), 0.3 / 0.1 = 3, round(-2500 / 2.0, -2)
SELECT floor(revenue / 0.05), round(revenue / 2, 2), count(*) FROM ads GROUP BY 1, 2
SELECT floor(log(1000)), round(7, 0) / 2, -interval '1 day 2 hours', '3'::interval, (3 || ' day')::interval
-- Mixed types, correlated subqueries, names of outputs and frames
SELECT event_id, coalesce(bid, revenue), coalesce(bid, 0.5), nullif(bid, 1.5), greatest(bid, revenue), least(0, -revenue) FROM ads WHERE user_id = '10'
SELECT event_id, lag(revenue, 1, 0) OVER w, lead(timestamp, 1, '2030-01-01') OVER w FROM ads WHERE bid < -5 WINDOW w AS (PARTITION BY user_id ORDER BY event_id)
SELECT event_id, CASE event_type WHEN 'click' THEN 1 WHEN 'purchase' THEN revenue END FROM ads WHERE bid = 2
SELECT event_id, CASE WHEN bid > 0 THEN interval '1 day' ELSE timestamp - timestamptz '2025-03-01' END > interval '30 hours' FROM ads WHERE user_id = '10'
SELECT stddev(n), percentile_cont(0.5) WITHIN GROUP (ORDER BY n), max(n), sum(n) FROM (SELECT sum(bid) AS n FROM ads GROUP BY user_id) x
SELECT avg(DISTINCT revenue), avg(DISTINCT bid * 1.0) FROM ads
SELECT round(avg(revenue), 2), round(avg(bid)), avg(bid)::int, avg(revenue)::numeric(10, 3), avg(revenue) * 2 FROM ads
SELECT power(revenue, 2), power(revenue, 1.5), power(0.5, bid), revenue ^ 2, power(1.05, 12) FROM ads WHERE bid = 5 AND revenue > 0
SELECT revenue * 1.19, revenue % 10, -revenue, revenue - bid, revenue * 0.000000000001 FROM ads WHERE bid = 5
SELECT * FROM (VALUES (1), (2.5), (null)) v(x)
SELECT * FROM (VALUES (date '2025-03-01'), (timestamp '2025-03-01 10:00')) v(x)
SELECT * FROM (VALUES (1.5), (100), (0.001)) v(x)
SELECT count(*) FROM ads JOIN (VALUES (1.5), (2)) v(x) ON bid = x
SELECT count(*) FROM ads JOIN (VALUES ('2025-03-02'::date)) v(d) ON timestamp >= d AND timestamp < d + 1
SELECT count(*) FROM ads WHERE timestamp >= '2025-03-05'::date - 2 AND timestamp < date_trunc('day', timestamptz '2025-03-09 12:00')
SELECT count(*) FROM ads WHERE timestamp::date IN (SELECT date_trunc('week', timestamp) FROM ads)
SELECT count(*) FROM ads WHERE bid IN (SELECT budget / 200.0 FROM campaigns)
SELECT count(*) FROM ads WHERE bid IN (1.5, 2, 3.0)
SELECT count(*) FROM ads WHERE revenue IN (SELECT bid FROM ads)
SELECT k FROM (SELECT 1 AS k) a FULL JOIN (SELECT 1.5 AS k) b USING (k)
SELECT count(*) FROM (SELECT timestamp::date FROM ads INTERSECT SELECT date_trunc('week', timestamp) FROM ads) x
SELECT count(*) FROM ads WHERE bid > ALL (SELECT bid FROM ads WHERE false)
SELECT count(*) FROM ads WHERE NOT (bid > ANY (SELECT bid FROM ads WHERE user_id = '10'))
SELECT count(*) FROM crm WHERE (SELECT count(*) FROM ads WHERE ads.user_id = crm.user_id AND bid = 1) = 0 OR tier = 'tier-1'
SELECT user_id, (SELECT sum(CASE WHEN bid > 0 THEN 1 ELSE 0 END) FROM ads WHERE ads.user_id = crm.user_id), (SELECT count(*) * 2.5 FROM ads WHERE ads.user_id = crm.user_id) FROM crm
SELECT user_id, (SELECT count(bid) FILTER (WHERE bid > 5) FROM ads WHERE ads.user_id = crm.user_id) FROM crm
SELECT user_id, (SELECT max(bid) IS NULL FROM ads WHERE ads.user_id = crm.user_id) FROM crm
SELECT c.user_id, l.n, l.m FROM crm c LEFT JOIN LATERAL (SELECT count(*) AS n, max(bid) AS m FROM ads WHERE ads.user_id = c.user_id) l ON true
SELECT channel AS c, event_type AS channel, count(*) FROM ads GROUP BY 1, 2 ORDER BY channel, c
SELECT channel, count(*) FILTER (WHERE bid > 80) AS revenue FROM ads GROUP BY 1 HAVING sum(revenue) > 0 ORDER BY 1
SELECT event_id, revenue AS bid FROM ads WHERE user_id = '10' ORDER BY coalesce(bid, 0), 1
SELECT event_id, -bid AS bid, rank() OVER (ORDER BY bid) FROM ads WHERE user_id = '10'
SELECT upper(channel) AS channel, count(*) FROM ads WHERE channel <> 'video' GROUP BY channel
SELECT bid / 10 AS b, count(*) FROM ads GROUP BY ROLLUP (b)
SELECT coalesce(channel, 'all'), count(*), sum(revenue) FROM ads GROUP BY ROLLUP (channel)
SELECT channel, count(channel), max(channel) FROM ads GROUP BY ROLLUP (channel)
SELECT count(*), sum(bid) FROM (SELECT DISTINCT user_id, bid FROM ads) x
SELECT count(DISTINCT bid), count(*), sum(revenue), max(channel) FROM ads WHERE false
SELECT channel, count(DISTINCT campaign), count(*), avg(bid) FROM ads GROUP BY 1
SELECT array_agg(event_id ORDER BY bid DESC, event_id), array_agg(bid ORDER BY event_id DESC), string_agg(channel, '>' ORDER BY timestamp DESC, event_id) FROM ads WHERE user_id = '10'
SELECT user_id, (array_agg(channel ORDER BY timestamp, event_id))[1], (array_agg(channel ORDER BY timestamp DESC, event_id DESC))[1], string_agg(channel, '>' ORDER BY timestamp DESC, event_id DESC) FROM ads GROUP BY 1
SELECT user_id, array_agg(timestamp ORDER BY timestamp DESC), string_agg(timestamp::date::text, ',' ORDER BY timestamp DESC) FROM ads WHERE user_id <> 'bot' GROUP BY 1
SELECT event_id, string_agg(event_id, ',') OVER (PARTITION BY user_id ORDER BY timestamp DESC, event_id DESC) FROM ads WHERE bid < -7 AND user_id <> 'bot'
SELECT event_id, array_agg(timestamp) OVER (PARTITION BY user_id ORDER BY timestamp DESC), nth_value(timestamp, 2) OVER (PARTITION BY user_id ORDER BY timestamp DESC ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) FROM ads WHERE bid < -5 AND user_id <> 'bot'
SELECT event_id, max(channel) OVER (PARTITION BY user_id ORDER BY event_id ROWS 1 PRECEDING), min(bid) OVER (PARTITION BY user_id ORDER BY event_id ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING), count(bid) OVER (PARTITION BY user_id ORDER BY event_id ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM ads WHERE revenue < 200
SELECT event_id, avg(revenue) OVER (PARTITION BY user_id ORDER BY event_id ROWS 1 PRECEDING), sum(bid::float8) OVER (PARTITION BY user_id ORDER BY event_id ROWS CURRENT ROW), avg(bid) OVER (PARTITION BY user_id ORDER BY event_id ROWS 1 PRECEDING) FROM ads WHERE user_id LIKE '1%'
SELECT event_id, count(*) OVER (PARTITION BY user_id ORDER BY revenue RANGE BETWEEN 10.5 PRECEDING AND 10 FOLLOWING), sum(bid) OVER (PARTITION BY channel ORDER BY bid NULLS FIRST RANGE 2 PRECEDING) FROM ads WHERE user_id LIKE '1%'
SELECT d, sum(n) OVER (ORDER BY d RANGE BETWEEN interval '36 hours' PRECEDING AND CURRENT ROW) FROM (SELECT timestamp::date d, count(*) n FROM ads GROUP BY 1) x
SELECT * FROM (SELECT channel, user_id, rank() OVER (PARTITION BY channel ORDER BY count(*) DESC) r FROM ads GROUP BY 1, 2) x WHERE r <= 3
SELECT * FROM (SELECT user_id, bid, sum(bid) OVER (PARTITION BY user_id) s, count(*) OVER (PARTITION BY channel) c FROM ads) x WHERE user_id = '10'
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY bid) / 2, percentile_disc(0.07) WITHIN GROUP (ORDER BY bid) FROM ads
SELECT count(*) FROM ads WHERE is_mobile IS NOT TRUE AND is_mobile IS DISTINCT FROM false
SELECT count(*) FROM ads WHERE is_mobile <> true OR (is_mobile = false) IS UNKNOWN
SELECT count(*) FROM ads WHERE NOT (channel NOT LIKE '%') OR NOT (bid / 1 = bid)
SELECT count(*) FILTER (WHERE NOT channel LIKE '%'), count(*) FILTER (WHERE NOT channel ~ ''), count(bid % 1), count(bid * 0), count(power(bid, 0)), count(bid & 0), count(starts_with(channel, '')) FROM ads
SELECT count(*) FILTER (WHERE CASE WHEN bid > 0 THEN true ELSE false END IS NULL), count(CASE WHEN bid > 0 THEN true WHEN bid <= 0 THEN false END) FROM ads
SELECT count(*) FROM ads WHERE user_id > '5' AND user_id < 'b' AND event_type >= 'p'
SELECT count(*) FROM ads WHERE timestamp <> '2025-03-01' AND NOT timestamp > '2025-03-03' OR event_type NOT IN ('click')
-- The mean of decimals with few places
SELECT avg(CASE WHEN bid > 0 THEN 1.0 ELSE 0.0 END), avg(bid::numeric(10, 2)), avg(revenue::numeric(10, 2)), avg(DISTINCT bid * 0.1) FROM ads
SELECT channel, avg(n), avg(avg(n)) OVER () FROM (SELECT channel, sum(bid) AS n FROM ads GROUP BY user_id, 1) sums GROUP BY 1
-- An expression that GROUP BY repeats
SELECT floor(revenue / 50), round(bid / 40.0, 0), count(*) FROM ads GROUP BY floor(revenue / 50), round(bid / 40.0, 0)
SELECT date_trunc('day', timestamp) + interval '6 hours' * floor(extract(hour FROM timestamp) / 6), count(*) FROM ads GROUP BY date_trunc('day', timestamp) + interval '6 hours' * floor(extract(hour FROM timestamp) / 6)
-- The precedence of IS DISTINCT FROM
SELECT count(*) FROM ads WHERE is_mobile IS DISTINCT FROM true AND bid > 5
SELECT count(*) FROM ads WHERE bid > 5 AND channel IS NOT DISTINCT FROM 'video' AND bid < 50 OR bid = 1
SELECT count(*) FROM ads WHERE NOT is_mobile IS DISTINCT FROM true AND bid > 5 OR NOT channel IS DISTINCT FROM NULL AND bid = 1
SELECT count(*) FROM ads WHERE is_mobile IS DISTINCT FROM (bid > 5 AND bid < 50) AND (bid = 1 OR bid = 7)
-- A column of USING in WHERE
SELECT count(*) FROM ads JOIN crm USING (user_id) WHERE user_id = '12'
SELECT user_id, count(tier) FROM ads LEFT JOIN crm USING (user_id) WHERE user_id IN ('10', '12') GROUP BY 1
SELECT user_id, count(bid) FROM ads RIGHT JOIN crm c USING (user_id) WHERE user_id LIKE '11%' GROUP BY 1
SELECT count(*) FROM crm JOIN ads USING (user_id) LEFT JOIN campaigns USING (campaign) WHERE user_id IN (SELECT user_id FROM ads WHERE bid = 1)
SELECT min(timestamp + interval '-3 days 5 hours'), max(timestamp::timestamp - interval '2 days -1 microsecond') FROM ads
SELECT (timestamp - interval '36 hours')::date, count(*) FROM ads GROUP BY (timestamp - interval '36 hours')::date
-- Subqueries
SELECT lag(bid, 1, 0.5) OVER (PARTITION BY user_id ORDER BY event_id) FROM ads
SELECT count(*) FROM crm WHERE EXISTS (SELECT count(*) FROM ads WHERE ads.user_id = crm.user_id)
SELECT count(*) FROM crm WHERE EXISTS (SELECT 1 FROM ads WHERE ads.user_id = crm.user_id OFFSET 20)
SELECT count(*) FROM crm WHERE 0 IN (SELECT count(*) FROM ads WHERE ads.user_id = crm.user_id)
SELECT count(*) FROM ads WHERE 5 NOT IN (SELECT bid FROM ads WHERE bid IS NULL)
SELECT count(*) FROM ads WHERE bid = 1 OR campaign NOT IN (SELECT campaign FROM campaigns)
SELECT count(*) FROM ads WHERE (SELECT tier FROM crm WHERE crm.user_id = ads.user_id) = 'tier-1' AND bid = 3
SELECT user_id, (SELECT event_id FROM ads WHERE ads.user_id = crm.user_id ORDER BY timestamp DESC, event_id LIMIT 1) FROM crm
SELECT campaign, EXISTS (SELECT 1 FROM ads WHERE ads.campaign = campaigns.campaign), budget / 10 IN (SELECT bid FROM ads) FROM campaigns
SELECT count(*) FILTER (WHERE EXISTS (SELECT 1 FROM ads WHERE bid = budget / 10)), count(*) FILTER (WHERE EXISTS (SELECT 1 FROM ads WHERE bid = budget / 20)) FROM campaigns
SELECT campaign, (SELECT sum(bid) / count(*) FROM ads WHERE ads.campaign = campaigns.campaign HAVING count(*) > 0) FROM campaigns
SELECT campaign, name, value FROM campaigns, LATERAL (VALUES ('budget', budget), ('length', length(campaign))) measures(name, value)
SELECT step, count(*) FROM (SELECT array_agg(event_type) AS steps FROM ads GROUP BY user_id) paths, unnest(steps) items(step) GROUP BY 1
SELECT count(*) FROM (SELECT bid FROM ads WHERE bid > 0 LIMIT 5) some_events, LATERAL (SELECT DISTINCT 1 FROM campaigns WHERE budget > bid) matches
SELECT campaign, (SELECT count(*) FROM ads WHERE bid > budget / 20) FROM (SELECT * FROM campaigns ORDER BY budget DESC) largest LIMIT 3
SELECT half / 3 FROM (SELECT 1 AS half UNION ALL SELECT 2.5) halves
SELECT (SELECT user_id FROM crm WHERE tier = 'none') IS NULL, coalesce((SELECT 1 FROM crm WHERE tier = 'none'), 2)
SELECT (SELECT user_id FROM crm WHERE tier = 'none'), count((SELECT 1 FROM crm WHERE tier = 'none')) FROM ads GROUP BY 1
-- Aggregates
SELECT sum((bid + 1) * 2), sum(bid + 1 * 2), min(timestamp::date), min(timestamp) FROM ads
SELECT channel, string_agg(event_id, ',' ORDER BY timestamp, event_id), array_agg(bid ORDER BY bid) FROM ads WHERE bid > 87 GROUP BY 1
SELECT (array_agg(DISTINCT channel ORDER BY channel))[2], (array_agg(bid ORDER BY bid, bid))[1] FROM ads
SELECT event_id, stddev(bid) OVER w, covar_pop(bid, bid) OVER w, bool_or(is_mobile) OVER w FROM ads WHERE user_id = 'bot' WINDOW w AS (ORDER BY event_id ROWS 2 PRECEDING)
SELECT count(*) FROM ads WHERE round(revenue, 1) = 2.5 OR event_type <> ALL ('{click,purchase}')
SELECT 'a', 'b' UNION SELECT * FROM (SELECT DISTINCT ON (campaign) campaign, campaign AS label FROM ads ORDER BY campaign, campaign) t
SELECT count(*), sum(100 / bid) FILTER (WHERE bid <> 0), count(*) FILTER (WHERE bid = 0 OR 100 % bid = 1) FROM ads
SELECT count(*) FROM ads WHERE bid <> 0 AND event_type = 'purchase' AND revenue / bid > 3
SELECT count(*) FROM ads WHERE (bid + 1, upper(channel)) >= (5, 'SOCIAL')
-- Outputs with the name of an input
SELECT timestamp::date AS timestamp, event_id FROM ads WHERE bid = 3 ORDER BY ads.timestamp DESC, event_id LIMIT 5
SELECT timestamp::date, unnest(ARRAY[bid, 1]) AS bid FROM ads WHERE bid = 3 UNION ALL SELECT timestamp::date, unnest(ARRAY[2]) FROM ads WHERE bid = 4
SELECT (SELECT count(*) FROM campaigns c, (SELECT * FROM crm, LATERAL (SELECT c.user_id AS id) ids) x WHERE id = user_id) FROM (SELECT user_id FROM crm WHERE user_id < '2') c
SELECT (SELECT count(*) FROM campaigns c, (SELECT * FROM crm, LATERAL (SELECT c.budget AS amount) amounts) x WHERE amount = 1) FROM (VALUES (1), (2)) c(budget)
-- Positions, set operations and arrays
SELECT count(*) FROM (SELECT DISTINCT ON (1) channel, bid FROM ads) first_rows
SELECT DISTINCT ON (1) channel, bid FROM ads ORDER BY 1, 2
SELECT amount / 8 FROM (SELECT budget AS amount FROM campaigns INTERSECT SELECT 300.0) amounts
SELECT bid < ANY (ARRAY[3, NULL]), bid <> ANY ('{3,4}'), bid >= ALL ('{1,NULL}'::int[]), bid = ALL ('{}'::int[]) FROM ads WHERE bid < 5
SELECT '{a}'::text[] || '{b,c}', ARRAY[1, 2] = '{1,2}', '{}'::text[], '{1.5,NULL}'::numeric[]
-- Text as a date
SELECT '2025-03-05T23:00:00-08:00'::date, '2025-03-05 +00'::date, '2025-03-05 -05:30'::timestamp, '2025-03-05 -05:30'::timestamptz
-- A number in the ORDER BY of an aggregate is a constant.
SELECT (array_agg(event_id ORDER BY 1, event_id))[1], (array_agg(event_id ORDER BY 1, event_id))[2], (array_agg(event_id ORDER BY 2 DESC, event_id DESC))[3] FROM ads
SELECT event_type, md5(string_agg(event_id, ',' ORDER BY 1, event_id)), array_agg(event_id ORDER BY 0, event_id DESC, 99) FROM ads GROUP BY 1
SELECT user_id, (array_agg(event_id ORDER BY 2, event_id))[2], string_agg(event_id, ',' ORDER BY 1.5, event_id DESC) FROM ads GROUP BY 1
SELECT event_type, (array_agg(event_type ORDER BY 1))[1], (array_agg(event_type ORDER BY 1))[2], length(string_agg(event_id, ',' ORDER BY 1)), array_length(array_agg(event_id ORDER BY 2), 1) FROM ads GROUP BY 1
SELECT (array_agg(event_type ORDER BY 1))[1], (array_agg(event_type ORDER BY 1))[2], length(string_agg(event_id, ',' ORDER BY 1)), count(event_id ORDER BY 1) FROM ads WHERE event_type = 'click'
SELECT user_id, (array_agg(user_id ORDER BY 1))[1], (array_agg(user_id ORDER BY 1))[2], array_agg(user_id ORDER BY 1), string_agg(user_id, ',' ORDER BY 1) FROM ads GROUP BY 1
-- Rows and nulls
SELECT bid ISNULL, bid + 1 ISNULL AND is_mobile NOTNULL FROM ads
SELECT (bid, channel) IS NULL, (bid + 1, channel) IS NOT NULL, ROW(bid, channel) = ROW(1, 'search'), ROW(bid, channel) >= (3, 'social'), (bid + 1, channel) IS DISTINCT FROM (NULL, 'video') FROM ads
SELECT count(*) FROM ads WHERE (user_id, timestamp) IN (SELECT user_id, max(timestamp) FROM ads GROUP BY 1)
SELECT count(*) FROM ads WHERE (user_id, channel) NOT IN (SELECT user_id, max(channel) FROM ads WHERE bid > 80 GROUP BY 1)
SELECT (bid, channel) IN (VALUES (1, 'search'), (2, NULL)), (bid, channel) NOT IN (SELECT budget / 100, 'video' FROM campaigns) FROM ads
SELECT channel FROM ads GROUP BY 1 HAVING (channel, max(bid)) IN (SELECT channel, bid FROM ads WHERE is_mobile)
SELECT count(*) FROM campaigns c WHERE (campaign, budget / 100) IN (SELECT campaign, bid FROM ads WHERE ads.bid * 100 = c.budget)
SELECT count(DISTINCT (timestamp::date, channel)) FROM ads
-- Computed arrays
SELECT 'video' = ANY (ARRAY[channel] || campaign), 'social' < ANY (array_append(ARRAY[channel], campaign)), channel <> ALL (string_to_array(campaign || ',video', ',')), channel = ANY (string_to_array('', ',')) FROM ads
SELECT 'video' = ANY (channels), 'video' <> ANY (channels), 'video' = ALL (channels) FROM (SELECT array_agg(channel) AS channels FROM ads WHERE bid > 85 GROUP BY user_id) users
SELECT channel = ANY (string_to_array('video,search', ',')) AND channel = ANY (string_to_array('social,a', ',')) FROM ads
SELECT ARRAY[channel, campaign] @> ARRAY[campaign], string_to_array(campaign, '-') <@ string_to_array(campaign, '-'), ARRAY[channel] @> '{}' FROM ads
SELECT array_remove(ARRAY[1, NULL], NULL)
SELECT array_remove(ARRAY[channel, campaign, 'video'], channel) FROM ads
SELECT (ARRAY[1, 2, 3])[bid % 3], (ARRAY[1, 2, 3])[bid % 3 : 2], (ARRAY[1, 2, 3])[2 : bid % 4], lpad(channel, bid::int % 4), rpad(channel, bid::int % 4, '-') FROM ads
SELECT campaign LIKE ANY (ARRAY['%1', '%2']), campaign NOT ILIKE ALL ('{%1,C%2}'), campaign NOT LIKE ANY (ARRAY['%1', NULL]) FROM ads
SELECT user_id, string_agg(DISTINCT channel, ','), array_agg(DISTINCT bid % 3) FROM ads GROUP BY 1
SELECT campaign, part FROM campaigns, unnest(string_to_array(campaign, '-')) part
SELECT campaign, number FROM campaigns CROSS JOIN LATERAL unnest(ARRAY[1, budget]) AS numbers(number)
SELECT count(*) FROM ads WHERE channel = ANY (VALUES ('search'), ('video'))
-- Common types
SELECT round(1e2, 0), 1e3 * bid, 1.5e1 + bid, 1e2 / 8, 1e40 > bid, ceil(0.5), floor(-0.5) FROM ads
SELECT CASE WHEN is_mobile THEN 100.0 ELSE '2.25' END, bid * 0.5 = '2.46', bid * 0.5 IN ('2.46', '3'), coalesce(bid * 0.5, '2.25'), bid + '1', coalesce(is_mobile, 't') FROM ads
SELECT coalesce(timestamp::date, timestamp) AT TIME ZONE 'UTC', least(timestamp, date '2025-03-09'), ARRAY[timestamp::date, timestamp]::timestamptz[] = ARRAY[date_trunc('day', timestamp), timestamp], date_trunc('week', timestamp::date), coalesce(timestamp::date, '2025-01-01') FROM ads
SELECT time AT TIME ZONE 'UTC' FROM (SELECT timestamp::date AS time FROM ads UNION SELECT timestamp FROM ads) times
SELECT 1 UNION ALL SELECT '02'
SELECT 2.25::numeric(20, 1) EXCEPT SELECT '2.25'
SELECT lag(timestamp::date, 1, timestamptz '2025-01-01 10:00') OVER (PARTITION BY user_id ORDER BY event_id) FROM ads
SELECT day FROM generate_series(date '2025-03-08', '2025-03-11', '12 hours') day
SELECT day FROM generate_series(date '2025-03-08', date '2025-03-11', interval '1 day') day
SELECT date_trunc('week', timestamp, 'Asia/Kolkata'), date_bin('2 days', timestamp, '2025-01-01') FROM ads
-- Differences of timestamps
SELECT timestamptz '2025-03-08 12:00' + (timestamp - '2025-03-01'), (timestamp - '2025-03-01') + timestamp, ((timestamp - '2025-03-01') + interval '1 hour')::text, -(timestamp - '2025-03-09') FROM ads
SELECT event_id, rank() OVER (PARTITION BY user_id ORDER BY timestamp - '2025-03-09' DESC) FROM ads
SELECT channel, percentile_cont(0.5) WITHIN GROUP (ORDER BY timestamp - '2025-03-09'), percentile_disc(0.5) WITHIN GROUP (ORDER BY timestamp), percentile_disc(0.3) WITHIN GROUP (ORDER BY campaign DESC), percentile_disc(0.7) WITHIN GROUP (ORDER BY bid) / 7 FROM ads GROUP BY 1
-- Windows and aggregates of computed operands
SELECT event_id, count(*) OVER (PARTITION BY (bid / 7, bid) < (3, 20)) FROM ads
SELECT event_id, sum(bid / 7::float8) OVER (PARTITION BY user_id ORDER BY event_id ROWS 1 PRECEDING) = 0 FROM ads
SELECT string_agg(DISTINCT (SELECT min(tier) FROM crm), ',' ORDER BY (SELECT min(tier) FROM crm)) FROM ads
-- Repeated names, and the keys of DISTINCT ON
SELECT *, budget FROM campaigns
SELECT budget, c.*, c.campaign FROM campaigns c ORDER BY budget
SELECT campaign, advertiser AS campaign, 1 AS number, 2 AS number FROM campaigns
SELECT budget FROM campaigns WHERE (advertiser, budget) IN (SELECT advertiser, max(budget) FROM campaigns GROUP BY 1)
SELECT budget FROM campaigns WHERE budget > ANY ((SELECT 105) UNION (SELECT 110))
SELECT DISTINCT ON (campaign, advertiser) budget FROM campaigns ORDER BY advertiser, campaign
SELECT * FROM (SELECT DISTINCT ON (channel, upper(campaign)) upper(campaign) AS name, channel FROM ads ORDER BY name) pairs
SELECT '1 day' IS NOT DISTINCT FROM interval '1 day', bid * 0.5 IS DISTINCT FROM '2.46' FROM ads
SELECT (array_agg(DISTINCT channel))[1], (array_agg(DISTINCT campaign))[1] FROM ads
SELECT DISTINCT ON (a.campaign, a.channel) channel, campaign, bid FROM ads a ORDER BY channel, campaign, bid
-- Aggregates that differ only in the parentheses of a condition
SELECT count(*) FILTER (WHERE NOT (bid > 5 AND is_mobile)), count(*) FILTER (WHERE NOT bid > 5 AND is_mobile), count(*) FILTER (WHERE (bid > 5 AND is_mobile) IS NULL), count(*) FILTER (WHERE bid > 5 AND is_mobile IS NULL) FROM ads
-- A sort above an equality of a key with its own quotient
SELECT count(*) OVER (PARTITION BY channel ORDER BY bid) FROM (SELECT channel, bid FROM ads ORDER BY event_id LIMIT 900) first_rows WHERE bid / 7 = bid
-- Negation, and the choice among intervals
SELECT -(bid & 5), -(bid | 5), -bid & bid FROM ads
SELECT greatest(interval '1 month', bid * interval '1 day' + interval '1 hour')::text, least(interval '1 month', NULL)::text, nullif(interval '1 month', bid * interval '1 day')::text FROM ads
-- A computed item of IN
SELECT 5 IN (CASE WHEN is_mobile THEN 40 WHEN true THEN bid END, 1), bid + 1 NOT IN (CASE WHEN is_mobile THEN 40 END, 1), upper(channel) IN (CASE WHEN bid > 5 THEN 'VIDEO' ELSE 'SEARCH' END, 'a') FROM ads
-- Columns as items of IN
SELECT count(*) FROM (SELECT bid, bid + 0 AS a, abs(bid) AS b, bid + 1 AS c FROM ads) t WHERE bid IN (a, c) AND bid IN (b, 7)
SELECT count(*) FROM (SELECT bid, coalesce(bid, 0) AS a FROM ads) t WHERE coalesce(bid, 0) IN (a, 1, 2, 3) AND coalesce(bid, 0) IN (bid, 4, 5, 6)
SELECT count(*) FROM (SELECT CASE WHEN bid > 5 THEN channel ELSE 'a' END AS a, CASE WHEN is_mobile THEN channel ELSE 'b' END AS b FROM ads) t WHERE 'video' IN (a, b)
SELECT bid IN (bid), 5 NOT IN (bid, NULL), channel NOT IN (campaign, 'video', 'a', 'b'), revenue IN (bid, '2.5') FROM ads
-- A real is compared with other numbers as float8, except with several constants of IN
SELECT r = 4.9, r IN (4.9), r IN (4.9, 1), r = ANY (ARRAY[4.9, 1]), r <> ALL ('{4.9, 1}'), r IN ('4.9', bid), r BETWEEN '4.9' AND 4.9, r BETWEEN 1 AND '4.9', r IS DISTINCT FROM 4.9, r IS DISTINCT FROM '4.9' FROM (SELECT (bid * 0.1)::real AS r, bid FROM ads) t
SELECT nullif(r, 4.9), nullif(r, '4.9'), greatest(r, 1), CASE WHEN bid > 5 THEN r ELSE 0.1 END, CASE r WHEN 4.9 THEN 1 WHEN '4.9' THEN 2 END, r IN (SELECT 4.9) FROM (SELECT (bid * 0.1)::real AS r, bid FROM ads) t
-- A quoted constant gets the type of the operand that it is compared with
SELECT day BETWEEN '2025-03-02 08:00' AND now(), '2025-03-02 08:00' NOT BETWEEN now() - interval '100 years' AND day, day IN ('2025-03-02 08:00', day + interval '1 hour') FROM (SELECT "timestamp"::date AS day FROM ads) t
-- Negative zero in a computed array
SELECT x = ANY (a), a @> ARRAY[x], x::real IN (0, 1, 2, 3) FROM (SELECT bid * 0::float8 AS x, ARRAY[0, bid + 1000]::float8[] AS a FROM ads) t
-- Containment ignores dimensions
SELECT ARRAY[[1, 2], [3, 4]] @> ARRAY[[1, 4]], ARRAY[[1, 2], [3, 4]] @> ARRAY[3], ARRAY[1, 2] @> ARRAY[[1], [5]], ARRAY[[bid], [1]] @> ARRAY[5::bigint] FROM ads
SELECT ARRAY[ROW(1, 2), ROW(3, 4)] @> ARRAY[ROW(1, 2)], ARRAY[ROW(1, 2), ROW(3, 4)] @> ARRAY[ROW(1, 4)]
-- Products with a large power of ten
SELECT 1e30 * revenue, revenue * 1e3, revenue * -2.5e13 + 0.5, revenue * 1e3 / 7 > 100, round(revenue * 1e2, 1), revenue * 1e12 % 7 FROM ads
-- A real beside an integer is computed and compared as float8
SELECT r * 10 = bid, 10 * r = bid, r + 1, bid - r, r / 3, r * r, r * row_number() OVER (ORDER BY event_id), 16777217 = 16777216::real FROM (SELECT (bid * 0.1)::real AS r, bid, event_id FROM ads WHERE event_id IS NOT NULL) t
-- The items of an array get their common type before a comparison
SELECT r = ANY (ARRAY[a, 4.9::real]), r <> ALL (ARRAY[a, 4.9::real]), r <= ALL (ARRAY[a, 99::real]), r >= ANY (ARRAY[a, 99::real]), r = ALL (ARRAY[a, r]), a = ANY (ARRAY[a, r]), a IN (4.9::real, 0.3), a IN (4.9::real, a) FROM (SELECT (bid * 0.1)::real AS r, bid * 0.1 AS a FROM ads) t
SELECT t < ANY (ARRAY[day, '2025-03-02 08:00']), '2025-03-02 08:00' = ANY (ARRAY[day, t]), day > ALL (ARRAY[t - interval '5 hours', '2025-03-02']), t - day > ALL (ARRAY[interval '5 hours', t - t]) FROM (SELECT "timestamp" AS t, "timestamp"::date AS day FROM ads) t
SELECT count(*) FILTER (WHERE NOT bid < ANY (ARRAY[revenue, 5])), count(*) FILTER (WHERE NOT bid < revenue OR bid < 5), count(*) FILTER (WHERE bid <> ANY (ARRAY[revenue, NULL])), count(*) FILTER (WHERE channel > ALL (ARRAY[campaign, 'e'])) FROM ads
-- Computed arrays as items of IN
SELECT a IN (b, ARRAY[1::bigint], c, ARRAY[bid + 1]), ARRAY[bid] NOT IN (b, c), ARRAY[bid] IN (b, ARRAY[1::bigint]) AND ARRAY[bid] IN (a, ARRAY[2::bigint]), ARRAY[bid] IN (NULL, b) FROM (SELECT bid, ARRAY[bid] AS a, ARRAY[CASE WHEN is_mobile THEN bid ELSE 3 END] AS b, CASE WHEN bid > 5 THEN ARRAY[bid] END AS c FROM ads) t
-- Negative zero in a simple CASE
SELECT CASE x WHEN -x THEN 1 ELSE 2 END, CASE x WHEN '-0' THEN 1 WHEN 1 THEN 2 END, CASE -x WHEN 0 THEN 1 WHEN 1 THEN 2 END FROM (SELECT (bid % 2)::float8 AS x FROM ads) t
-- A quoted value of IN gets the type of each column in turn
SELECT '2025-03-02 08:00' NOT IN (day, t), '2025-03-02 08:00' IN (t, date '2025-03-02'), '2025-03-02 08:00' IN (day + 1, date '2025-03-02', now()), '2025-03-02' IN (day, '2025-3-2', channel), '4.9' IN (r, revenue), '5' IN (bid, channel, NULL) FROM (SELECT "timestamp" AS t, "timestamp"::date AS day, (bid * 0.1)::real AS r, * FROM ads) t
-- NaN and an infinite dividend are no division by zero
SELECT ('NaN'::real / 2::real)::text, ('NaN'::float8 / 0::float8)::text, 'Infinity'::real / 2::real > 1, (2::real / 'NaN'::real)::text
-- A quoted value of ANY gets the type of the array
SELECT '4.9' = ANY (ARRAY[revenue, 0]), '4.9' = ANY (ARRAY[bid, 4.9]), '4.9' <> ALL (ARRAY[bid, bid::float8]), '1.0' = ANY (ARRAY[revenue, '1']), '05' = ANY (ARRAY[bid, '5']), 'true' = ANY (ARRAY[is_mobile, 't']) FROM ads
