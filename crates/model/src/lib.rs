//! Events, schemas, queries and results: the vocabulary that every other crate shares.
