//! Separates the saved objects of different row filters, such as tables, reports and views, by their names.
//!
//! Invariant: a stored name belongs to at most one namespace besides the root, since no suffix has a second `@`.

use xxhash_rust::xxh3::xxh3_128;

use crate::{Error, Query, Result, RowFilter};

const SEPARATOR: char = '@';
/// A longer row filter is represented by its hash.
const MAX_FILTER_BYTES: usize = 64;

/// The stored names that end with one suffix, such as `@advertiser=acme`. The root has the empty suffix, and so all names.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Namespace {
    suffix: String,
}

fn is_plain_text(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte))
}

impl Namespace {
    /// Returns the namespace of the tokens that have `row_filter`.
    pub fn new(row_filter: &RowFilter) -> Self {
        let text = row_filter.to_string();
        let is_plain = row_filter.iter_terms().all(|(name, value)| is_plain_text(name) && is_plain_text(value));
        let suffix = if row_filter.is_empty() {
            String::new()
        } else if is_plain && text.len() <= MAX_FILTER_BYTES {
            format!("{SEPARATOR}{text}")
        } else {
            let json = serde_json::to_vec(row_filter).expect("a row filter serializes");
            format!("{SEPARATOR}filter={:032x}", xxh3_128(&json))
        };
        Self { suffix }
    }

    /// Splits `stored_name` into the name by which the tokens of a row filter know it, and their namespace. That is the
    /// root if the name has no such suffix.
    pub fn split_name(stored_name: &str) -> (&str, Self) {
        let is_term =
            |term: &str| term.split_once('=').is_some_and(|(name, value)| is_plain_text(name) && is_plain_text(value));
        match stored_name.rsplit_once(SEPARATOR) {
            Some((name, filter)) if filter.len() <= MAX_FILTER_BYTES && filter.split(',').all(is_term) => {
                (name, Self { suffix: stored_name[name.len()..].to_owned() })
            }
            _ => (stored_name, Self::default()),
        }
    }

    /// Returns the row filter of this namespace, unless it is the root or its suffix is a hash.
    pub fn find_row_filter(&self) -> Option<RowFilter> {
        RowFilter::parse(self.suffix.strip_prefix(SEPARATOR)?.split(',')).ok().filter(|it| Self::new(it) == *self)
    }

    /// Fails if a token without a row filter cannot run `query`, that of the report `stored_name`. A query has the tables of
    /// its caller, and a report means those of its own namespace.
    pub fn check_report_tables(stored_name: &str, query: &Query) -> Result<()> {
        match query.derived_fields.iter().find_map(|derived| derived.derivation.find_table()) {
            Some(table) if !Self::split_name(stored_name).1.is_root() => Err(Error::invalid_request(format!(
                "report {stored_name:?} uses the table {:?} of its namespace, so it needs a token with that row filter",
                table.name
            ))),
            _ => Ok(()),
        }
    }

    /// Returns whether this is the namespace of the tokens without a row filter.
    pub fn is_root(&self) -> bool {
        self.suffix.is_empty()
    }

    /// Returns the stored name of the object that this namespace calls `name`.
    pub fn qualify_name(&self, name: &str) -> String {
        format!("{name}{}", self.suffix)
    }

    /// Returns what this namespace calls the object `stored_name`, unless that lies outside it.
    pub fn find_local_name<'a>(&self, stored_name: &'a str) -> Option<&'a str> {
        stored_name.strip_suffix(&self.suffix)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_own_namespace_and_the_root_have_a_name() {
        let long_term = format!("a={}", "b".repeat(100));
        let filters: [&[&str]; 7] =
            [&["a=b"], &["a=b", "a=c"], &["a=b", "c=d"], &["a=b,c=d"], &["c=d"], &["a=x@c=d"], &[&long_term]];
        let namespaces = filters.map(|terms| Namespace::new(&RowFilter::parse(terms.iter().copied()).unwrap()));
        for (index, namespace) in namespaces.iter().enumerate() {
            for name in ["buyers", "buyers@a=b", "buyers@a=b,"] {
                let stored_name = namespace.qualify_name(name);
                assert_eq!(Namespace::split_name(&stored_name), (name, namespace.clone()));
                assert_eq!(Namespace::default().find_local_name(&stored_name), Some(stored_name.as_str()));
                for (other_index, other) in namespaces.iter().enumerate() {
                    assert_eq!(other.find_local_name(&stored_name), (index == other_index).then_some(name));
                }
            }
        }
        assert!(Namespace::split_name("sales @ home").1.is_root());
    }
}
