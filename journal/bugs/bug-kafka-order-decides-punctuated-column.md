# The order of two producers decided whether `$os` is valid

**Found by** an independent model test of the source columns.

**How it showed.** Messages with `userId` alternate between `os` and `$os` in a new dataset. If `os` was first, every `$os` was a dead letter;
in the other order all counted. After a file with `$os`, every `OS` was a dead letter, but not after an export. Release 0.3.0 accepts all of these.

**Cause.** The first column of a property is recorded and others are refused, except one with exactly the property's name.

**Fix.** The refusal is for punctuation that can be a unit. A `$` before a lowercase letter marks a key of an analytics SDK, so the columns of
live batches are compared without it. Loads, and the columns of one row or body, are compared as before.

**Cost.** Two producers that mean different things by `os` and `$os` share a property, as in 0.3.0, unless `$os` is declared.

**What remains.** `Clicks %` is refused after `clicks`, while `clicks` is accepted after `Clicks %`. Accepting both orders would merge those columns
without an error, and refusing both would stop a feed that has corrected its spelling.

**Tests.** `batches_with_and_without_an_sdk_prefix_are_accepted_in_either_order` in `crates/server`, `kafka_order_decides_punctuated_column`
and `kafka_loses_column_without_sdk_prefix`.
