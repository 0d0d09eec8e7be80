# The producer stored other times than a load

**Found by** a tester of the clients.

**How it showed.** Under `timestamp_rounding=round`, half of all events with nanoseconds counted twice. So did an event whose key was a `datetime` in a key-value list.

**Cause.** The producer truncated nanoseconds before a node could round them, and converted times in dictionaries but not in lists.

**Fix.** It sends all digits of `timestamp`, and descends into lists. A property is still truncated, as by a load.

**Test.** `test_producer_timestamps.py`.
