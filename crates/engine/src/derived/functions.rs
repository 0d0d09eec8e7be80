//! The functions of the properties that a query computes.

use regex::Regex;
use userseq_model::Amount;
use userseq_model::query::Scalar;
use userseq_storage::ValueFunction;

/// See [`Derivation::Extract`](userseq_model::query::Derivation::Extract).
pub(super) struct Extract(Regex);

impl Extract {
    pub fn new(regex: &Regex) -> Self {
        Self(regex.clone())
    }
}

impl ValueFunction for Extract {
    fn apply<'a>(&'a self, input: Scalar<'a>) -> Scalar<'a> {
        let Scalar::Text(text) = input else { return Scalar::Null };
        let found = match self.0.captures_len() {
            1 => self.0.find(text),
            _ => self.0.captures(text).and_then(|groups| groups.get(1)),
        };
        found.map_or(Scalar::Null, |found| Scalar::Text(found.as_str()))
    }
}

/// See [`Derivation::Buckets`](userseq_model::query::Derivation::Buckets).
pub(super) struct Buckets {
    bounds: Vec<Amount>,
    /// One more than the bounds.
    labels: Vec<String>,
}

impl Buckets {
    /// `bounds` must not be empty.
    pub fn new(bounds: &[Amount]) -> Self {
        let mut labels = vec![format!("< {}", bounds[0])];
        labels.extend(bounds.windows(2).map(|pair| format!("[{}, {})", pair[0], pair[1])));
        labels.push(format!(">= {}", bounds[bounds.len() - 1]));
        Self { bounds: bounds.to_vec(), labels }
    }
}

impl ValueFunction for Buckets {
    fn apply<'a>(&'a self, input: Scalar<'a>) -> Scalar<'a> {
        let Scalar::Number(amount) = input else { return Scalar::Null };
        Scalar::Text(&self.labels[self.bounds.partition_point(|bound| *bound <= amount)])
    }

    fn get_breakpoints(&self) -> Option<&[Amount]> {
        Some(&self.bounds)
    }
}
