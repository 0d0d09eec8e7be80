# Two files of one load merged their columns

**Found by** an independent model test, as a lead.

**How it showed.** In a dataset that declares `clicks`, one load had a file with `user_id` and `clicks`, and one with `User ID` and `Clicks %`.
Both filled the property. As two loads, the second is refused; in a new dataset, they are two properties.

**Cause.** A column was compared only with the plain columns of committed loads.

**Fix.** The load that first fills a property is also compared with itself, in either order of its slices. The catalog does not let
another name replace a plain column of the same load, so concurrent slices find the conflict too.

**Cost.** Such a load with `cost` in some files and `Cost ($)` in others needs `--rename`.

**Limit.** A property that [remembers no column](bug-snake-case-merges-columns-of-two-loads.md), or remembers `Clicks %`, accepts both files.

**Tests.** `a_plain_and_a_punctuated_column_of_one_load_conflict_in_any_order` in `crates/server`, and `two_files_of_load_merge_columns`.
