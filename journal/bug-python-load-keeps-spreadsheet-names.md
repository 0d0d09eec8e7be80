# Python kept the names of a spreadsheet

**Found by** an independent model test of the Python client. `Ad Group` became `ad_group` only from the command line.

**Cause.** `load` declares the properties before a node sees the frame.

**Open; a fix was undone.** It applied the naming rule of the command line in Python. An independent model test then found that
`Cost (€)` went into the property of an earlier `Cost ($)` (`python_load_merges_columns_by_punctuation`), and that names with
vowel signs were refused, because the two languages split them differently (`python_load_refuses_names_with_vowel_signs`). A
wrong sum is worse than another name. The node should apply the rule, and remember the spelling that a name came from.
Even that would break a program for 0.3.0 that creates a dataset and then queries `Ad Group`.

**Test.** The script is expected to fail. The other two pass.
