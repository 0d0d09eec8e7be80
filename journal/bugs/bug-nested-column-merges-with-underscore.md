# `order.total` loaded into `order_total`

**Found by** a model's review of [merged columns](bug-distinct-columns-merged.md). Without `--add-columns`, the two columns still became one.

**Cause.** A nested name also matched its spelling with `_`, which no page documented.

**Fix.** That match is gone, so the column is unknown. `--add-columns` refuses it too, since release 0.3.0 may have loaded the same file
into `order_total`, and its events would count twice.

**Cost.** A feed that relied on the match needs `--rename order.total=order_total`, and over HTTP the flat name.

**Test.** `a_nested_column_is_not_the_property_with_an_underscore`.
