# The reload check was quadratic for tied events

Found by an independent model test of the fixes to the input. A batch of 10,000 events of one user at one timestamp,
with a time in a property, took over 15 s beside as many stored ones. Checking every row had introduced this.

**Cause.** Stored events are indexed by the values that no reading changes, which left out the time, so each row was
compared with all.

**Fix.** The index has the instant of such a time.

**Test.** `checks/regressions/availability/reload_check_is_quadratic_for_tied_events.py`.
