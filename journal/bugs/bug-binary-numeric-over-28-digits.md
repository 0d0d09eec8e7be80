# A binary `numeric` of over 28 digits was an internal error

**Found by** a tester of the clients.

**How it showed.** `sum(cost * rate)` failed in the binary format, and worked as text.

**Cause.** The encoder converted it to a decimal of 96 bits.

**Fix.** The groups of four digits are written from the text, also in arrays.

**Test.** `test_binary_numeric_digits.py`.
