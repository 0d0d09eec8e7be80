# Measures, first times and hours

**Measures have a scanner of their own.** A variance per user needs each user's sum in each group, which the fast counter
never forms. A count without `measures` or `first_time` runs the code that it ran before. Composing several counts on the
coordinator was rejected: it gives no variance, and each count would rank and cut its groups separately.

The variance is exact. A user's sum has up to 127 bits, so its square is kept as five counters of 43-bit limbs, which add up
across threads and nodes like any other. Big integers appear only in the final division. Floats would make the result depend
on the order of the nodes, and cancel badly for large, close sums.

Exact percentiles are missing: they need a histogram per group or further rounds, and neither fits a row of counters.

**`first_time` is a rewrite** to a user filter with `max_count` 0 before the range, since every analysis but `count` can already
start from the first match in the range.

**An hour is always 60 minutes,** aligned with the zone's offset on one fixed date. Following the offset at each instant would
give hours of 30 minutes on Lord Howe Island and ordinals that are not monotonic. The name carries the offset, so the
repeated hour of autumn is two periods.

Median CPU time in ms of a count of 11 million impressions by `channel`, by the method of [tables.md](tables.md#measured):

| option | wide | small |
|---|---|---|
| `interval` `day`; `hour` | 35; 44 | 0.8; 2.0 |
| `sum`; one of `measures` | 47; 231 | 0.8; 1.8 |
| `first_time`, by day | 27 | 0.7 |
| one condition; `any` of it and another | 5.4; 25 | 0.6; 0.8 |
| `extract`, in place of `channel` | 13 (first: 590) | 0.5 |
| `buckets`, in place of `channel` | 4.3 (first: 260) | 0.5 |

The measure scanner takes one event at a time, and is five times slower than `sum`.
