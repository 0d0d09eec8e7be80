-- totals
SELECT count(*), count(campaign), sum(revenue), sum(bid), avg(bid), min(timestamp), max(channel), bool_or(is_mobile) FROM ads;
-- reach_with_other_aggregates
SELECT campaign, count(DISTINCT user_id), count(DISTINCT user_id) FILTER (WHERE event_type = 'click'),
  count(DISTINCT CASE WHEN bid > 80 THEN user_id END), count(DISTINCT channel), sum(bid) FROM ads GROUP BY 1;
-- reach_with_rollup
SELECT channel, event_type, count(DISTINCT user_id), count(*) FROM ads GROUP BY ROLLUP (channel, event_type);
-- reach_of_union
SELECT count(DISTINCT user_id), count(*) FROM (
  SELECT user_id FROM ads WHERE bid > 50 UNION ALL SELECT user_id FROM crm) users;
-- click_through_rate
SELECT channel, date_trunc('week', timestamp),
  1.0 * count(*) FILTER (WHERE event_type = 'click') / count(*) FILTER (WHERE event_type = 'impression') FROM ads GROUP BY 1, 2;
-- time_bounds
SELECT count(*) FROM ads WHERE timestamp > '2025-03-02 00:02:00Z' AND timestamp <= '2025-03-08 00:00:00Z'
  AND (event_type IN ('click', 'absent') OR timestamp < '2025-03-03');
-- sessions
SELECT count(*) FROM (SELECT timestamp - lag(timestamp) OVER (PARTITION BY user_id ORDER BY timestamp) AS gap FROM ads) gaps
WHERE gap IS NULL OR gap > interval '30 minutes';
-- running_sum
SELECT sum(total) FROM (SELECT sum(bid) OVER (PARTITION BY user_id, channel ORDER BY timestamp) AS total FROM ads) totals;
-- last_event
SELECT channel, count(*) FROM (
  SELECT channel, row_number() OVER (PARTITION BY user_id ORDER BY timestamp DESC, event_id) AS position FROM ads) events
WHERE position = 1 GROUP BY 1;
-- frequency
SELECT campaign, least(n, 5), count(*) FROM (
  SELECT user_id, campaign, count(*) AS n FROM ads WHERE event_type = 'impression' GROUP BY 1, 2) counts GROUP BY 1, 2;
-- campaign_overlap
WITH exposed AS (SELECT DISTINCT user_id, campaign FROM ads)
SELECT a.campaign, b.campaign, count(*) FROM exposed a JOIN exposed b ON a.user_id = b.user_id AND a.campaign < b.campaign GROUP BY 1, 2;
-- purchases_after_click
SELECT count(*), sum(revenue) FROM ads p WHERE event_type = 'purchase' AND EXISTS (
  SELECT 1 FROM ads c WHERE c.user_id = p.user_id AND c.event_type = 'click'
  AND c.timestamp BETWEEN p.timestamp - interval '1 day' AND p.timestamp);
-- not_in
SELECT count(*) FROM ads WHERE user_id NOT IN (SELECT user_id FROM ads WHERE revenue > 400.5);
-- exists_in_disjunction
SELECT count(*) FROM ads WHERE bid = 3 OR EXISTS (SELECT 1 FROM crm WHERE crm.user_id = ads.user_id);
-- correlated_count
SELECT count(*) FROM crm WHERE (SELECT count(*) FROM ads WHERE ads.user_id = crm.user_id AND event_type = 'click') < 2;
-- set_operations
SELECT count(*) FROM (SELECT user_id FROM ads WHERE bid > 70 INTERSECT SELECT user_id FROM crm
  EXCEPT SELECT user_id FROM ads WHERE revenue > 450) users;
-- user_table
SELECT tier, count(DISTINCT ads.user_id), count(DISTINCT crm.user_id), sum(revenue) FROM ads LEFT JOIN crm USING (user_id) GROUP BY 1;
-- null_key_of_outer_join
SELECT crm.user_id, count(*) FROM ads LEFT JOIN crm ON ads.user_id = crm.user_id GROUP BY 1;
-- full_join
SELECT count(*), count(ads.user_id), count(tier) FROM ads FULL JOIN crm ON ads.user_id = crm.user_id;
-- full_join_using
SELECT count(user_id), count(tier) FROM ads FULL JOIN crm USING (user_id);
-- right_join_using
SELECT count(user_id), count(tier) FROM ads RIGHT JOIN crm USING (user_id);
-- left_join_using
SELECT count(user_id) FROM (SELECT * FROM crm LEFT JOIN ads USING (user_id)) joined;
-- top_customers
SELECT user_id, sum(revenue) AS total FROM ads WHERE revenue IS NOT NULL GROUP BY 1 ORDER BY total DESC, 1 LIMIT 7 OFFSET 3;
-- scalar_subquery
SELECT count(*) FROM ads WHERE bid > (SELECT avg(bid) FROM ads);
-- ordered_aggregate
SELECT channel, string_agg(event_id, ',' ORDER BY timestamp, event_id) FROM ads WHERE bid = 7 GROUP BY 1;
-- percentiles
SELECT campaign, channel, median(bid), percentile_cont(0.9) WITHIN GROUP (ORDER BY bid), stddev(bid) FROM ads GROUP BY 1, 2;
-- decimal_arithmetic
SELECT sum(revenue * 1.19), sum(revenue) / count(revenue), sum(revenue * bid), round(avg(revenue), 4), sum(bid * 2 + 1) % 7 FROM ads;
-- no_rows
SELECT count(*), count(DISTINCT user_id), sum(bid) FROM ads WHERE event_type = 'absent';

-- last_click_before_purchase
SELECT c.campaign, count(*) FROM ads p, LATERAL (
  SELECT campaign FROM ads c WHERE c.user_id = p.user_id AND c.event_type = 'click' AND c.timestamp < p.timestamp
  ORDER BY c.timestamp DESC, c.event_id LIMIT 1) c
WHERE p.event_type = 'purchase' GROUP BY 1;

-- clicks_before_purchase
SELECT sum((SELECT count(*) FROM ads c WHERE c.user_id = p.user_id AND c.event_type = 'click' AND c.timestamp < p.timestamp))
FROM ads p WHERE event_type = 'purchase';

-- same_day_clicks
SELECT count(*) FROM ads p WHERE event_type = 'purchase' AND EXISTS (
  SELECT 1 FROM ads c WHERE c.user_id = p.user_id AND c.timestamp::date = p.timestamp::date GROUP BY channel HAVING count(*) > 1);
