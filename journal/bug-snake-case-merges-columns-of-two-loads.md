# Snake case merged the columns of two loads

**Open.** The fix below (2bd5e1a) was undone with its tests, because that commit [doubled events and merged values](bug-punctuated-names-change-property.md).

Found by an independent model test of the Python client. `load` put `Cost (€)` into the property that an earlier load had named
`cost` after `Cost ($)`.

**Cause.** Snake case drops punctuation, and a dataset does not record the column that a property was named after.

**Fix, in part.** The commands name a new property like its column if snake case would drop any of its characters. A column whose
snake case the dataset already has still goes there, since a second property would duplicate the events of a reloaded file.

**Cost.** A new dataset has `Cost ($)` and `$os` where 0.3.0 gave it `cost` and `os`.

**Open.** `Clicks %` still joins an existing `clicks`, and `Cost (€)` the `cost` of an earlier release. Refusing that would refuse the
daily file of such a dataset, so the catalog has to record each property's column. A live batch over HTTP with `add_columns` still
names `Cost ($)` `cost`; `infer_body_schema` needs the dataset's schema.

**Test.** `columns_of_two_loads_that_differ_in_punctuation_are_distinct_properties`. The script
`column_with_punctuation_joins_plain_property` is expected to fail.
