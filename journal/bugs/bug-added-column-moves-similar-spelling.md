# An added property took over a column, which doubled its reloaded file

**Found by** an independent model test of input. It was a regression of f6d72b9d.

**How it showed.** A sheet with `User ID` and `Price (USD)` filled `price (usd)`. Once the dataset had `price_usd`, loading it again doubled it.

**Cause.** `find_property` tries a similar spelling last, and the reload check only knew the move in the other direction.

**Fix.** Such a row also has the [reading `InProperty`](bug-declared-spelling-doubles-reload.md) for the similarly spelled property, so the
reload is refused. Refusing the new property instead would have missed declared properties and datasets without source columns.

**Cost.** That of the reading: a lookup for each such write.

**Tests.** `a_row_that_is_stored_with_its_column_in_a_similarly_spelled_property_is_not_loaded_again`, and `added_column_moves_similar_spelling`.
