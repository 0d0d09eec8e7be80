# One large view made every restore of its dataset fail

**Found by** a tester, with a view of five datasets of 1,000 properties.

**How it showed.** `backup` succeeded. `restore` staged all events, and then got 413 for a body of 1.3 MB.

**Cause.** A view may have 2 MiB, and was sent as one JSON body of at most 1 MiB. Only `conflict` and `forbidden` skipped a view, so
a definition beyond a limit of the parser, or the 32 MiB of all views, kept the events from being committed too.

**Fix.** That route reads up to 16 MiB, after it has authorized a writer. Every permanent refusal of a view is a warning.

**Test.** `operations/test_restore_large_view.py`.
