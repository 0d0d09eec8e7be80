//! Splits a map that may not fit into one request.

/// Returns the entries of `map` in their order, as maps of 1 to `max_entry_count` entries.
pub fn split_map<M: IntoIterator + FromIterator<M::Item>>(map: M, max_entry_count: usize) -> impl Iterator<Item = M> {
    let mut entries = map.into_iter().peekable();
    std::iter::from_fn(move || entries.peek().is_some().then(|| entries.by_ref().take(max_entry_count).collect()))
}
