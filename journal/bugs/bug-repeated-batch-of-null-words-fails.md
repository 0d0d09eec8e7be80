# A repeated batch of null words was refused

**Found by** a lead of an independent model test of the core. A keyed batch whose only value of an `unknown` property was
`NULL` got 400 or 409 when it was repeated after the property had become a `string`.

**Cause.** A key is bound to the parsed events, in which the word was first a null and then a string.

**Fix.** A refused batch with a key is parsed again as if such properties had no type, and the leader is asked whether the key
committed those events (`server/src/http/events/repeats.rs`).

**Cost.** A refused batch with a key is parsed once more, and up to 15 more times if it has such columns. That covers every
combination of four of them; with more, it covers the case that all were untyped and a few others.

**Test.** `a_batch_of_null_words_can_be_repeated_after_its_property_has_become_a_string`.
