# Renaming, dropping and retyping a property

## The problem

A wrong name or type could be corrected only by exporting a dataset and loading it again. Queries address a property by its index, so a
rename looked like a change of the catalog alone. It is not. The name is part of:

- the order of ties, which compares (name, value) pairs in name order, and in which runs are sorted;
- the generated ids of live rows and of old releases' rows, which hash those pairs, so a retry across a rename would count twice;
- slices, run footers, declared keys, the checksums of a backup's tiles, and tokens, which no node can rewrite.

## The design of a rename

The first name stays the *stored name*, and the schema lists the later ones (`model/src/renames.rs`). A write fills the property through an
ordinary alias, so it has the ids that it had before. Only results, SQL and exports show the current name.

| Question | Rejected | Chosen |
|---|---|---|
| May another property take an old name? | Yes: a token's row filter, a report or a node that has not seen the rename would silently read other values. | Never. Every name keeps resolving in native queries. |
| Does `find_property` take every name? | Yes, which is less code: callers keep the name that they passed, so a key or a parse setting under a new name would match nothing. | Only `resolve_property` does. Elsewhere a new name is an error that gives the stored one. |
| The columns of a backup | The current names: the restored dataset would order its ties differently, and give other ids to repeated rows. | The stored names. The restore repeats the renames. |
| Views | Rewrite them, which needs a binder in the catalog. | Refuse if a view has the words of the name or a natural join, unless told to ignore views. |
| The parts of an export | The names at the time of each request, which a load would take for two properties. | `rename_count`, like `property_count`. |

An export has the current names, so a dataset that is created from it may order ties without ids differently. A restore does not.

## Why there is no drop or retype

Neither was built. Hiding a property is as cheap as renaming it, but its values would stay on disk and in backups, where a user who drops personal
data expects them gone. Removing the values changes the order of ties and the ids of old rows, and runs with and without them would have to
be merged and probed for duplicates meanwhile. A retype has the same effect, since a number and its text sort and hash differently.

Both need ties and ids that do not depend on values, or a rewrite that all replicas apply at one sequence. That is a change of the storage format.
