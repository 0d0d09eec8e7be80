-- Modifiers of types
SELECT 'abcdef'::char(3)
SELECT 'abcdef'::char
SELECT CAST(campaign AS character(12)) FROM ads
SELECT 'abc'::varchar(0)
SELECT ARRAY['abcdef']::varchar(3)[]
SELECT ARRAY['2025-03-01 10:00:00.7']::timestamp(0)[]
SELECT '10:00:00.7'::time(0)
SELECT '1.7 seconds'::interval(0)
SELECT 99.995::numeric(4, 2)
SELECT 100::numeric(4, 2)
SELECT '100'::numeric(4, 2)
SELECT 100::float8::numeric(4, 2)
SELECT '1e300'::float8::numeric(38, 2)
SELECT max(revenue::numeric(4, 2)) FROM ads
-- DataFusion would give other values
SELECT -2 ^ 2
SELECT ARRAY[1, 2]::text
SELECT '\x41'::bytea
SELECT x'1F'
SELECT (ARRAY[1, 2, 3])[-1]
SELECT (ARRAY[1, 2, 3])[2:-1]
SELECT to_char(timestamp '2025-03-02 10:00' - timestamp '2025-03-01', 'HH24:MI')
SELECT timestamptz '2025-07-02 01:00Z' AT TIME ZONE 'CET'
SELECT 1 UNION ALL SELECT advertiser FROM campaigns
SELECT DISTINCT length FROM (VALUES (interval '24 hours'), (interval '1 day')) lengths(length)
SELECT interval '1 day' / 0
SELECT count(crm.*) FROM ads LEFT JOIN crm USING (user_id)
SELECT sum(bid) OVER (w ORDER BY bid) FROM ads WINDOW w AS (ORDER BY timestamp)
SELECT event_id FROM ads ORDER BY bid FETCH FIRST 3 ROWS WITH TIES
-- DataFusion would lose the order of a subquery
SELECT string_agg(event_id, ',') FROM (SELECT event_id FROM ads ORDER BY event_id) sorted
SELECT row_number() OVER () FROM (SELECT event_id FROM ads ORDER BY event_id) sorted
SELECT DISTINCT ON (user_id) * FROM (SELECT user_id, bid FROM ads ORDER BY user_id, bid) sorted
-- DataFusion would give a subquery other rows
WITH sample AS (SELECT user_id FROM ads WHERE random() < 0.5) SELECT count(*) FROM sample a JOIN sample b USING (user_id)
SELECT interval '1.5' hour
SELECT ln(0)
SELECT ln(-1)
SELECT log(0)
SELECT log10(-1)
SELECT log(2, 0)
SELECT log(0, 2)
SELECT sqrt(-1)
SELECT max(ln(bid - bid)) FROM ads
-- A subquery that has no single value, or that reads random rows twice
SELECT (SELECT bid FROM ads WHERE ads.user_id = crm.user_id) FROM crm
SELECT (SELECT max(crm.tier) FROM campaigns LIMIT 1) FROM crm
SELECT (SELECT count(*) FROM campaigns WHERE budget < bid) FROM ads WHERE random() < 0.5
SELECT count(*) FROM campaigns, LATERAL (SELECT * FROM crm LIMIT budget) first_users
-- Numbers and text that Arrow would take for dates and arrays
SELECT 20261102::date
SELECT 20261102::timestamp
SELECT count(*) FROM ads WHERE bid = timestamp::date
SELECT campaign::text[] FROM campaigns
SELECT array_agg(DISTINCT user_id ORDER BY 1) FROM ads
SELECT string_agg(DISTINCT event_type, ',' ORDER BY 1) FROM ads
SELECT (bid, channel) BETWEEN (1, 'a') AND (5, 'z') FROM ads
SELECT array_replace(ARRAY[channel], campaign, 'a') FROM ads
SELECT width_bucket(bid, 0, 100, 5) FROM ads
SELECT mode() WITHIN GROUP (ORDER BY channel) FROM ads
SELECT percentile_cont(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY bid) FROM ads
SELECT date_trunc('hour', timestamp, 'Asia/Kolkata') FROM ads
SELECT date_trunc('hour', timestamp - timestamp) FROM ads
SELECT (bid, channel) IN (SELECT budget FROM campaigns) FROM ads
SELECT campaign, advertiser AS campaign FROM campaigns ORDER BY campaign
SELECT budget FROM (SELECT *, budget + 1 AS budget FROM campaigns) raised
SELECT (bid * 0.1)::real / 0::real FROM ads
