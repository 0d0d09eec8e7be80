# `007` became a number, and `0930` was refused

**Found by** an independent model test. `007` was stored as 7 in an `integer`. The time `0930`, which release 0.3.0 accepted, got 400.

**Cause.** The [check for codes](bug-leading-zero-lost-in-later-load.md) began at four digits.

**Fix.** Digits with a leading zero are a code, except two of them and a time `HHMM`, which are padded by convention. Only a
declared type could settle every case, and a dataset does not record whether its type was declared or inferred.

**Cost.** A padded number such as the day `007`, which 0.3.0 accepted, needs `--decimal-separator`, and over HTTP no padding. A
postcode such as `0800` still becomes 800 once its property is an `integer`.

**Test.** `a_code_does_not_become_a_number`.

## `0800` stays open

`postcode_like_time_becomes_number` is expected to fail. The postcodes `2000` and `0800` have the same bytes as the departure times
`2000` and `0800`, so any reader that refuses the former refuses the latter.

| Option | Why not |
|---|---|
| Refuse `HHMM` in a numeric property | Built and run. The script passed, but the same two loads of a column `departure`, which 0.3.0 accepts, failed. An HTTP feed has no option to settle that. |
| Refuse it if its column has a number that is no time, such as `2600` | The script's `2000` and `0800` are both times, and a live batch has too few rows. |
| Refuse it unless the type was declared | It meets the script. But `load` declares its inferred types through the same request as a user, no release recorded the difference, and a file of times that begins with `1000` is refused again. |
