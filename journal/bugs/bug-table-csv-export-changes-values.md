# A table's CSV export read back with other values

**Found by** an independent model test of public reports. The strings `1.10` and `1.1` both became the decimal 1.1.

**Cause.** Quotes do not make a field a `string`, since many writers quote numbers.

**Fix.** An export with a `string` column quotes every name but the key's, and every string. Below such a header, a
quoted field is a `string`. Two designs were rejected: an apostrophe before numeric text changes the values that other
programs see, and reading every needless quote as text changes the types of other writers' files.

**Cost.** The header has more quotes. Another writer may produce such a header, and its quoted numbers are then strings.
If every name but the key has a comma or a quote, the header shows nothing and types are inferred.

**Test.** `the_csv_export_of_a_table_reads_back_unchanged`.
