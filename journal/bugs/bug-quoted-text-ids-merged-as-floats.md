# Quoted text ids were merged as floats

**Found by** an independent model test of the operator's tools (`quoted_text_ids_merged_as_floats`). In a CSV file that quotes every
field, `"7"` and `"7.0"` were one user beside `"07"`, even with `--float-labels text`.

**Cause.** The reader ignores the quotes of an id in a row whose timestamp is quoted, but the survey ignored every quoted id.

**Fix.** The survey observes the ids of such rows as unquoted. The search for the same mistake found two more paths:

- A table or an audience with a quoted header unquoted only its float keys, so `"07"` was no evidence.
- `load-add` recorded no reading of ids under `--float-labels text`, although that option applies only beside text ids. A part with
  `7.0` stored `7` while another had `07`. The second part is now refused.

**Cost.** Such a file, which 0.3.0 loaded, now needs `--float-labels`; `integer` gives the earlier events. The survey searches each row
for its timestamp.

**Tests.** `a_quoted_float_id_beside_text_ids_needs_an_option_if_its_timestamp_is_quoted`,
`a_quoted_float_key_beside_text_ids_needs_an_option`, `a_part_with_float_ids_conflicts_with_text_ids_unless_they_are_read_as_integers`.
