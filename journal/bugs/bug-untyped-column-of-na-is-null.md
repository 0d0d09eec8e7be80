# A column of only `NA` became null

**Found by** an independent model test. The region `NA` was null if its file had no other region, and text otherwise.

**Cause.** A word for null proves no type, and an untyped column can hold only null.

**Fix.** `NA` and `None`, which are also ordinary values, are errors until the property has a type. Making it a `string` would turn
R's empty numeric columns into text for good. They stay null in a file with a quoted header, whose writer would have quoted text. A
table keeps them as text, since its types end with its content. `NULL`, `NaN` and `N/A` stay null, with a warning.

**Cost.** Such a file, as from R's `readr`, needs one `dataset put`.

**Test.** `an_untyped_column_of_words_that_may_be_text_needs_a_type` and `a_column_of_only_na_is_text_unless_the_writer_quotes_text`.
