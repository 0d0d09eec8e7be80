# A load's idempotency key accepted other options and ignored them

**Found by** an independent model test of the clients.

**How it showed.** `client.load` with another `date_order` under a used key returned the first commit and left the misread dates. `load --key` under a used key exited with 0 and declared nothing.

**Cause.** Python fingerprinted only the values, and nothing compared the declarations of a committed load.

**Fix.** Python's fingerprint includes the parse options. The node refuses the repeat of a committed load if the dataset lacks its declarations.

**Cost.** A Python load that has parse options and is repeated across the upgrade gets 409.

**Test.** `test_load_key_with_other_options.py`.
