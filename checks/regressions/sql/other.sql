-- all_rows
SELECT user_id, timestamp, event_type, event_id, campaign, channel, bid, revenue, is_mobile FROM ads;
-- lookup_table
SELECT advertiser, count(*), count(DISTINCT user_id) FROM ads LEFT JOIN campaigns USING (campaign) GROUP BY 1;
-- preserved_lookup_table
SELECT campaigns.campaign, count(event_id) FROM campaigns LEFT JOIN ads ON ads.campaign = campaigns.campaign GROUP BY 1;
-- unused_campaigns
SELECT campaign FROM campaigns c WHERE NOT EXISTS (SELECT 1 FROM ads WHERE ads.campaign = c.campaign);
-- not_in_with_nulls
SELECT count(*) FROM ads WHERE campaign NOT IN (SELECT campaign FROM campaigns);
-- window_across_users
SELECT event_id, rank() OVER (PARTITION BY channel ORDER BY revenue) FROM ads WHERE revenue > 490;
-- share_of_total
SELECT channel, 100.0 * count(*) / sum(count(*)) OVER () FROM ads GROUP BY 1;
-- join_across_users
SELECT count(*) FROM ads a JOIN ads b ON a.timestamp = b.timestamp WHERE a.bid = 1 AND b.event_type = 'click';
-- union_with_constant
SELECT count(DISTINCT user_id), count(*) FROM (SELECT user_id FROM ads UNION ALL SELECT 'bot') users;
-- transformed_user_id
SELECT count(*), count(DISTINCT prefix) FROM (SELECT left(user_id, 1) AS prefix FROM ads GROUP BY 1) prefixes;
-- limit_in_subquery
SELECT count(*) FROM (SELECT user_id FROM ads LIMIT 100) events;
-- days_without_events
SELECT day, count(event_id) FROM (VALUES (date '2025-02-28'), (date '2025-03-01')) days(day)
LEFT JOIN ads ON timestamp::date = day GROUP BY 1 ORDER BY 1;
