# One file overrode the date order that another proved

**Found by** an independent model test of the fixes to the input. An event of March 4 was stored at April 3, because another file of its
load had day-first timestamps.

**Cause.** The joined survey prefers the proof of timestamps to that of properties, whichever file has it.

**Fix.** If a load proves both orders, a date is settled only if its own file gives the same answer as the load.

**Cost.** In such a load, a file without that proof needs `--date-order`.

**Test.** `a_file_never_overrides_the_date_order_that_another_proves`.
