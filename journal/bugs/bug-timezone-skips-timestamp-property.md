# `--timezone` did not apply to a Parquet timestamp property

**Found by** an independent model test of the input formats. With `America/New_York`, an event at 10:00 was at 15:00Z, and its equal `click_time` was `10:00:00Z`.

**Cause.** A property without a zone got `Z` without a conversion.

**Fix.** `Cell::respell_label` converts it. A midnight stays a date, and a sentinel outside the years 1 to 9000 stays as it is. The unconverted time, in any
spelling, is its second reading: earlier releases stored that, and CSV still does. A time in text has the converted one as its second reading.

**Cost.** Such a file without ids that an earlier release loaded needs `--replace-from` to be loaded again.

**Tests.** `timezone_skips_timestamp_property`; `a_local_time_in_a_property_is_converted_and_found_in_both_readings` in `crates/formats`.

**Regression.** The first version refused a time in a repeated or skipped hour, as for the timestamp of an event. One such sign-up time
then failed the load of every night (`repeated_hour_in_property_refuses_parquet`). A property now takes the offset from before the change.
Text in such an hour then lacked that reading, and doubled its row (`repeated_hour_doubles_across_formats`). Both use `convert_property_time`.
