# Padded decimal key of untyped property misses

**Found by** an independent model test of input. Open.

**How it shows:** key `03.5` is put while the property is `unknown`, which becomes `decimal`.

**Cause:** `list_possible_types` handles padding only for integers.

**Test.** `padded_decimal_key_of_untyped_property_misses` is expected to fail.
