# A table with a two-line address was refused

**Found by** an independent model test. Release 0.3.0 stored it.

**Cause.** The [check for stray quotes](bug-table-unpaired-quote-drops-rows.md) counted every delimiter, so `Berlin, DE` looked like a row.

**Fix.** A delimiter before a space is punctuation unless the header is padded, and a lone LF ends no row where rows end with CRLF.

**Cost.** `"a`, a line end and `b,c"` is also two rows with stray quotes, byte for byte. It still needs `--quoting standard`, and over
HTTP another format. So does a key of two lines in a table without other columns.

**Test.** `a_quoted_address_may_have_several_lines`.
