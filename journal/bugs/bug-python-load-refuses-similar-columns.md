# Python's `load` refused a frame with `_id` and `id`

**Found by** an independent model test of the clients. It was a regression of f6d72b9d.

**How it showed.** Beside `userId`, a first load failed with `property "id" has type string and cannot become integer`.

**Cause.** The node gave both columns the snake-case name `id`.

**Fix.** `name_header_properties` keeps the spellings of new columns that would share a name, as release 0.3.0 did. Inference is unchanged,
since there two such spellings can be one column of two files.

**Tests.** `a_header_keeps_the_spellings_that_its_writers_need`, and `python_load_refuses_similar_columns`.
