# An attribution by hour read a bot's touches 720 times

**Found by** a tester.

**How it showed.** Time decay, linear, position based and Shapley by campaign and hour each took 19 to 25 CPU seconds beside a bot of ten million events.

**Cause.** The models run once for each period, and each run read its whole lookback.

**Fix.** The touches that serve all conversions of a period are [summed by group, and those sums slide](../bot-attribution.md#periods) from one period to the next.

**Test.** `resources/test_hourly_attribution_of_bot.py`; `attribution_whose_lookback_spans_many_periods_matches_the_reference` checks the answers.
