# `load-add` advised an option that it lacks

**Found by** a tester.

**How it showed.** The error for an unknown column said to pass `--add-columns`, which only `load` and `ingest` have.

**Cause.** All writes share that message.

**Fix.** It names those two commands, and `dataset put`, after which a part can be repeated.

**Cost.** None.

**Test.** `test_load_add_names_a_remedy_for_an_unknown_column`.
