# A repeated keyed load of 0.2.0 is said to have other input

**Found by** an independent model test of the operator's tools, and shown by `repeated_keyed_load_differs_after_upgrade`. The same `load`
command gets "whose input differs" after the upgrade. Nothing is doubled. Loads of both builds of 0.3.0 return their first commit.

**Cause.** 0.2.0 recorded no fingerprint, so its loads look like those of `load-begin`. Returning the first commit would bring back
`load_reuses_key_of_multipart_load`, so the refusal must stay. But `begin_load_with_base` reported a missing fingerprint as a different one.

**Fix.** The catalog refuses two different fingerprints itself, so `load.key != key` there means that exactly one side has
none. The message says which.
