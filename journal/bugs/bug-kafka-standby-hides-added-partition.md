# With a standby, an added partition stayed unread

Found by an independent model test of connectors.

**How it showed.** Neither of two consumers had read a new partition after 325 s.

**Cause.** Each conflict restarted the ten-second timer of the metadata request, and that of a contested partition.

**Fix.** Both timers outlive the workers.

**Test.** `checks/regressions/clients/kafka_standby_hides_added_partition.py`, on real processes.
