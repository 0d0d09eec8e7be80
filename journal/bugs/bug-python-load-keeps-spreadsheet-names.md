# Python kept the names of a spreadsheet

**Found by** an independent model test of the Python client. `Ad Group` became `ad_group` only from the command line.

**Cause.** `load` declared the properties before a node saw the frame.

**A first fix was undone.** It applied the naming rule of the command line in Python. An independent model test then found that
`Cost (€)` went into the property of an earlier `Cost ($)` (`python_load_merges_columns_by_punctuation`), and that names with
vowel signs were refused, because the two languages split them differently (`python_load_refuses_names_with_vowel_signs`).

**Fix.** The [node applies the rule](bug-python-add-columns-doubles-punctuated-column.md), and
[remembers the column](bug-snake-case-merges-columns-of-two-loads.md) that a name came from.

**Compatibility.** A dataset that the client of 0.3.0 created keeps its names, and its frames fill the same properties. A program that
creates a dataset and then queries `Ad Group` breaks, although it relied on what the documentation of 0.3.0 contradicts. A later
frame with `Cost (€)` in place of `Cost ($)` is refused, as a file is, where it got its own property. Declaring the names avoids both.

**Tests.** `test_the_node_names_the_columns_of_a_load`, and the three scripts.
