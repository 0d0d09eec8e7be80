# A source name with DEL made a backup unrestorable

Found by an independent model test of earlier leads. `restore` failed on every attempt.

**Cause.** The offsets travel as JSON in a header. JSON leaves DEL unescaped, and a header cannot hold it.

**Fix.** The client escapes it. The Kafka consumer shares that code.

**Test.** `an_offset_source_may_have_any_character_in_its_name` in `crates/userseq/tests/commands/restore.rs`.
