# A link's error listed the schema

Found by an independent model test of tables and access. An anonymous holder got the names of all properties and
audiences.

**Cause.** The query's error was returned unchanged.

**Fix.** A link keeps the status and the code of an error, and has a fixed message.

**Test.** `the_error_of_a_link_names_nothing_of_the_dataset` in `crates/server/tests/http/links.rs`.
