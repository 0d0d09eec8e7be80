# The order of two producers decides whether `$os` is valid

Open. **Found by** an independent model test of the source columns. Messages with `userId` alternate between `os` and `$os` in a new dataset.
If `os` is first, every `$os` is a dead letter; in the other order all count. Release 0.3.0 accepts both orders.

**Cause.** The first column of a property is recorded and others are refused, except one with exactly the property's name.

**Options.** Neither was built. Accepting any live column after the property's own name would merge `Clicks %` into `clicks` without an error.
Refusing the own name after `$os` would stop a feed that has corrected its spelling.

**Test.** `kafka_order_decides_punctuated_column` is expected to fail.
