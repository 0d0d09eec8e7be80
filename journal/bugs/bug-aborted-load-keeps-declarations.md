# The key or `append` of a killed load stayed if the load had created the dataset

**Found by** an independent model test of the core.

**How it showed.** `load NEW FILE --key order_id` was killed, and the next load had no option. The dataset still had the key, so three items of one order were stored as one event.

**Cause.** In a provisional dataset the declarations took effect at once, on the assumption that an abort drops it. Any other write ends that.

**Fix.** A load's declarations always take effect with its commit.

**Cost.** The replicas read the key's columns of such a load once more.

**Test.** `test_aborted_load_declarations.py`.
