# Standard input of 0.5.0 doubles if that release has forgotten its hour (open)

**Found by** a tester who read the changes to event identity.

**How it shows.** 0.5.0 gets a stream without ids while a replacement of its day is open, in an hour that the file lacks. After the upgrade and a later `append`, the same stream adds its rows again.

**Cause.** Rows of standard input keep the ids of 0.5.0 [only in the hours of its history](bug-later-append-skips-legacy-stream-rows.md), and a replacement of 0.5.0 forgot the rows that it kept.

**Why it is open.** The catalog has no other record of those hours. The old bug was worse: one event with a wrong clock made `append` drop identical rows for years. This one needs a race in 0.5.0, which itself doubled any stream after a later `append`.

**Test.** `identity/test_stream_outside_legacy_hours.py` (xfail).
