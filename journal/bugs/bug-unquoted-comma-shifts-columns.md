# An unquoted comma shifted a row's columns if its last column was empty

Found by a model test of inputs that users of other systems have reported.

**Cause.** An extra field was an error only if it had a value, since some writers end every row with a delimiter.

**Fix.** It is also an error if most rows of the same chunk have fewer fields. The first fix compared with the shortest row, so one
`Total` line rejected all others (`test_trailing_delimiters.py`). A stream that delivers the row alone has no such evidence, and still accepts it.

**Cost.** A file whose rows all end with a delimiter that its header lacks is split twice.

**Test.** `checks/regressions/input/test_whole_inputs.py`.
