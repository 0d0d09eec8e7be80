# Warning of a property that the events never have

**Problem.** An attribution by `product` returned one null group, because the group is read from the touch and only purchases have
a product. Conditions, sums and held values had the same trap, and nothing in the answer said so.

| option | result |
|---|---|
| Warn if the result has only null groups | Not built. It misses conditions, and fires for a narrow range or filter. |
| Count values during the scan | Not built. Every kernel would pay, and pruned users would be missed. |
| Record each type's properties in the catalog | Not built. It is wrong after a deletion, and old data has no record. |
| Search the footers of the snapshot's runs | Chosen. A section lists only the properties that it has, so the search usually ends at the first block. |

Columns are read only if every candidate section also has hidden rows or straddles the hash range. Each node reports the pairs of
types and property that it found, and the coordinator warns of the others.

**A wrong guess.** The warning is left out for a type that the dataset lacks, which at first came from the dictionaries of the runs.
The randomised comparison of layouts then found two answers for one snapshot: a dictionary also has the types of deleted and later
events. Unknown types now come from the same search, and are exact too.

**Limit.** A derived field is traced to its stored source. A regex or a table that matches no value gets no warning, since finding
that out would compute the column for all events.
