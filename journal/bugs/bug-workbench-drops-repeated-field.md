# The JSON tab dropped a repeated field

**Found by** an independent model test of the workbench. With two `where` keys in one object, Run counted without the first. The server
refuses that text.

**Cause.** The page sends what `JSON.parse` returns, which keeps the last of two equal keys.

**Fix.** `parseQuery`, which reads the JSON tab and the URL, refuses a repeated key. A reviver never sees the first one, so
`checkUniqueKeys` scans the strings and braces of the text.

**Test.** `test_a_repeated_field_in_the_json_tab_is_an_error`.
