# Half a surrogate pair was reported as invalid JSON

**Found by** an independent model test of public reports. The error had a wrong byte and no column.

**Cause.** The error of decoding one string was passed on as a syntax error of the row.

**Fix.** The error names the column and the cause, and a dropped column has none. U+FFFD would merge distinct ids without an error.

**Cost.** None.

**Test.** `an_unpaired_surrogate_is_reported_with_its_column`.
