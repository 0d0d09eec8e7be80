# A title became the header of a table

**Found by** an independent model test of public reports. Below the title `Campaign`, each whole line was a key.

**Cause.** The header is the first line with the required columns, and a table requires only its key.

**Fix.** A line with only the key is a title if one of the next 100 lines has the key and other columns.

**Cost.** None measured.

**Test.** `a_title_that_equals_the_key_is_not_the_header`.
