-- rounding_casts
SELECT sum(revenue::int), sum((revenue::float8 + 0.001)::bigint), 2.5::int, (-2.7)::int FROM ads;
-- float_is_double
SELECT sum(revenue::float8), 16777217::double precision FROM ads;
-- row_number_is_an_integer
SELECT (n - 1) / 10, count(*) FROM (SELECT row_number() OVER (PARTITION BY user_id ORDER BY event_id) AS n FROM ads) ranks GROUP BY 1;
-- median_of_integers
SELECT median(n) FROM (VALUES (1), (2)) numbers(n);
-- using_with_wildcard
SELECT count(campaign) FROM (SELECT * FROM campaigns z LEFT JOIN (SELECT DISTINCT campaign FROM ads) a USING (campaign)) joined;
-- chained_full_joins
SELECT * FROM (VALUES (1, 'a')) a(k, x) FULL JOIN (VALUES (2, 'b')) b(k, y) USING (k) FULL JOIN (VALUES (2, 'c'), (3, 'd')) c(k, z) USING (k);
-- natural_right_join
SELECT campaign, count(bid) FROM ads NATURAL RIGHT JOIN campaigns GROUP BY 1;
-- qualified_keys_of_using
SELECT count(ads.user_id), count(crm.user_id) FROM ads FULL JOIN crm USING (user_id);
-- anti_join_with_using
SELECT count(DISTINCT user_id) FROM ads LEFT JOIN crm USING (user_id) WHERE crm.user_id IS NULL;
-- in_within_disjunction
SELECT count(*) FROM ads WHERE bid = 1 OR campaign IN (SELECT campaign FROM campaigns);
-- not_in_without_rows
SELECT count(*) FROM ads WHERE campaign NOT IN (SELECT campaign FROM ads WHERE bid > 1000);
-- not_in_with_null_in_subquery
SELECT count(*) FROM campaigns WHERE campaign NOT IN (SELECT campaign FROM ads);
-- negated_in
SELECT count(*) FROM ads WHERE user_id NOT IN (SELECT user_id FROM crm) OR bid = 1;
-- quantified_comparison
SELECT count(*) FROM ads WHERE bid * 10 > ALL (SELECT budget FROM campaigns WHERE budget < 600);
-- null_in_list
SELECT count(*) FILTER (WHERE bid NOT IN (1, NULL)), count(*) FILTER (WHERE bid IN (1, NULL)) FROM ads;
-- distinct_on
SELECT DISTINCT ON (user_id) user_id, event_id FROM ads ORDER BY user_id, timestamp DESC, event_id;
-- qualify
SELECT event_id FROM ads QUALIFY row_number() OVER (PARTITION BY user_id ORDER BY timestamp, event_id) = 2;
-- range_frame
SELECT max(n), sum(n) FROM (SELECT count(*) OVER (PARTITION BY user_id ORDER BY timestamp
  RANGE BETWEEN interval '1 day' PRECEDING AND CURRENT ROW) AS n FROM ads) counts;
-- sliding_sums
SELECT sum(r), sum(b), count(r), count(b) FROM (SELECT sum(revenue) OVER recent AS r, sum(bid) OVER recent AS b FROM ads
  WINDOW recent AS (PARTITION BY user_id ORDER BY timestamp, event_id ROWS 2 PRECEDING)) sums;
-- discrete_percentiles
SELECT channel, percentile_disc(0.35) WITHIN GROUP (ORDER BY bid), percentile_cont(0.2) WITHIN GROUP (ORDER BY bid DESC) FROM ads GROUP BY 1;
-- distinct_aggregates
SELECT channel, sum(DISTINCT bid), avg(DISTINCT bid), count(DISTINCT revenue), sum(DISTINCT revenue) FROM ads GROUP BY 1;
-- grouping_sets_with_user
SELECT user_id, channel, grouping(user_id), count(*) FROM ads GROUP BY GROUPING SETS ((user_id), (channel), ());
-- grouping_sets_without_rows
SELECT channel, count(*) FROM ads WHERE bid > 1000 GROUP BY ROLLUP (channel);
-- null_order
SELECT DISTINCT channel FROM ads ORDER BY channel DESC;
-- order_in_subquery
SELECT event_id FROM (SELECT event_id FROM ads ORDER BY event_id DESC LIMIT 5) last_ids ORDER BY 1;
-- one_user
SELECT user_id, count(*) FROM ads WHERE user_id IN ('10', 'bot', '010', 'absent') OR user_id = 'a-user-with-a-long-id-11' GROUP BY 1;
-- totals_of_one_user
SELECT count(*), count(DISTINCT user_id), min(timestamp) FROM ads WHERE user_id = '10';
-- totals_of_disjoint_users
SELECT count(*), count(DISTINCT user_id), max(event_type) FROM ads WHERE user_id IN ('10', '11', '12', '13') AND user_id || '' <> '11' AND user_id IN ('14', '15', '16', '17');
-- union_of_two_users
SELECT user_id, count(*) FROM (SELECT user_id FROM ads WHERE user_id = '10' UNION ALL SELECT user_id FROM ads WHERE user_id = 'bot') AS users GROUP BY 1;
-- all_users_joined_to_one
SELECT count(*), count(one.user_id) FROM ads LEFT JOIN (SELECT DISTINCT user_id FROM ads WHERE user_id = '10') AS one ON ads.user_id = one.user_id;
-- unnest
SELECT part, count(DISTINCT user_id) FROM (SELECT user_id, unnest(string_to_array(campaign, '-')) AS part FROM ads) parts GROUP BY 1;
-- text_functions
SELECT upper(channel) || '-' || bid, concat(channel, bid), substring(campaign FROM 3 FOR 4), position('-' IN campaign),
  channel ILIKE 'S%', trim(BOTH 's' FROM channel) FROM ads WHERE bid = 5;
-- number_functions
SELECT bid % 7, bid / 7, 2 ^ 3, power(bid, 2), floor(revenue), ceil(revenue), round(revenue, 1), abs(bid), greatest(bid, NULL), -bid
FROM ads WHERE bid < -7;
-- date_functions
SELECT DISTINCT timestamp::date + 1, timestamp::date - date '2025-01-01', extract(dow FROM timestamp), extract(week FROM timestamp),
  date_trunc('month', timestamp) + interval '1 month', timestamp < '9999-01-01'::timestamptz FROM ads;
-- repeated_columns
SELECT count(*), count(*), min(timestamp), min(timestamp)::date FROM ads;
-- statistics
SELECT corr(bid, revenue), var_pop(bid), regr_slope(revenue, bid), bool_and(is_mobile) FROM ads;
-- first_and_last_values
SELECT channel, max(revenue), (array_agg(event_id ORDER BY timestamp DESC, event_id))[1] FROM ads GROUP BY 1;
-- lateral_join
SELECT tier, sum(n) FROM crm, LATERAL (SELECT count(*) AS n FROM ads WHERE ads.user_id = crm.user_id) counts GROUP BY 1;
-- subquery_in_projection
SELECT user_id, (SELECT max(bid) FROM ads WHERE ads.user_id = crm.user_id), (SELECT count(*) FROM ads WHERE ads.user_id = crm.user_id) FROM crm;
-- set_operations_with_nulls
SELECT campaign FROM ads EXCEPT SELECT campaign FROM campaigns;
-- text_beside_numbers
SELECT count(*) FILTER (WHERE bid > '9'), count(*) FILTER (WHERE revenue > '99.5'), count(label) FROM ads
LEFT JOIN (VALUES ('19.5', 'a'), ('7', 'b')) labels(key, label) ON (bid * 0.5)::numeric(38, 12) = key;
-- parts_of_a_duration
SELECT DISTINCT extract(day FROM age), extract(hour FROM age), extract(minute FROM age), extract(epoch FROM age)
FROM (SELECT timestamp::timestamp - timestamp '2025-01-01 00:01:00' AS age FROM ads WHERE bid = 1) ages;
-- date_plus_interval
SELECT DISTINCT extract(hour FROM timestamp::date + interval '5 hours') FROM ads;
