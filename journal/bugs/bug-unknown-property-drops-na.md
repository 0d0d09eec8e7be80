# NA became null in a property without a type

**Found by** an independent model test of public reports. The first `NA` of a stream was null and the next was text. A
later load of only `NA` gave no warning.

**Cause.** A word for null proves no type.

**Fix.** In a stream it is an error until the property has a type. A load in which the column has nothing else still
stores null, since that is how R writes an empty column and nothing tells the two apart; it now warns, as the first load
of a dataset does.

**Cost.** A load into a dataset with an `unknown` property reads its text files twice.

**Test.** `a_stream_refuses_what_only_its_other_rows_could_settle` and `words_that_stay_null_are_reported`.
