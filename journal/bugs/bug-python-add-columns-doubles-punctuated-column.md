# Python's `add_columns` doubled the events of a punctuated column

**Found by** an independent model test of the clients.

**How it showed.** After `userseq load` of `User ID` and `Cost ($)`, Python's `load(add_columns=True)` of the same rows doubled the
events, and later loads no longer filled `cost`.

**Cause.** The client declared the frame's spelling, and the node could not know that the header made it `cost`.

**Fix.** The client sends the frame's `header` with the load's first request, and the node names the properties with the code that
inference uses. A draft that repeated the rule in Python was dropped, since two copies of it had differed before.

**Cost.** The client needs nodes of 0.4.0 to create a dataset or add columns with `load`.

**Tests.** `test_the_node_names_the_columns_of_a_load`, and `python_add_columns_doubles_punctuated_column`.
