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
