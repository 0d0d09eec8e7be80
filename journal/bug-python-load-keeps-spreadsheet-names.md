# Python kept the names of a spreadsheet

**Found by** an independent model test of the Python client. `Ad Group` became `ad_group` only from the command line.

**Cause.** `load` declares the properties before a node sees the frame.

**Fix.** It applies the same naming rule, and adds no property that the dataset has under another spelling.

**Cost.** The rule exists in both languages.

**Test.** The script, and `test_a_load_names_properties_as_the_command_line_does` in `python/tests/test_schemas.py`, which
compares the two.
