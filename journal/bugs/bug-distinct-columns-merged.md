# Distinct columns became one property

**Found by** an independent model test of public reports. `Price ($)` and `Price (¥)` were summed as `price`, and
`order.total` was added to `order_total`.

**Cause.** Snake case drops symbols, and a nested name also matches its spelling with `_`.

**Fix.** Two such columns of one input are an error, and so is `--add-columns` with such a nested name. Without that
option, a nested name still loads into its spelling with `_`.

**Cost.** Such files need `--rename`.

**Test.** `distinct_columns_do_not_become_one_property`.
