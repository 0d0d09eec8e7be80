//! Events that are selected by time and by a matcher, for a deletion or an export.

use std::fmt;
use std::ops::Range;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use crate::operand_rounding::OperandRounding;
use crate::query::{Matcher, UNBOUNDED_RANGE};
use crate::{Error, Result, Schema, Timestamp, format_timestamp};

/// The events in a time range that pass a matcher.
#[derive(Clone, Serialize, Deserialize)]
pub struct EventSelection {
    range: Range<Timestamp>,
    matcher_json: String,
    /// The schema under which the matcher was validated.
    schema: Schema,
    #[serde(default)]
    operand_rounding: OperandRounding,
    #[serde(skip)]
    matcher: OnceLock<Matcher>,
}

impl EventSelection {
    /// Validates `matcher_json` against `schema`. Without it, every event in `range` is selected.
    pub fn new(range: Range<Timestamp>, matcher_json: Option<&str>, schema: &Schema) -> Result<Self> {
        let matcher_json = matcher_json.unwrap_or("{}").to_owned();
        let matcher = Matcher::parse(&matcher_json, schema)?.into();
        Ok(Self { range, matcher_json, schema: schema.clone(), operand_rounding: OperandRounding::Exact, matcher })
    }

    /// Fails if the result of the matcher may depend on decimal places that events do not keep.
    pub fn check_unambiguous(&self) -> Result<()> {
        Matcher::parse_with_rounding(&self.matcher_json, &self.schema, OperandRounding::Refuse).map(drop)
    }

    /// Returns the selection as release 0.3.0 read it, unless it records how its operands are rounded.
    pub fn assume_release_0_3(&self) -> Self {
        match self.operand_rounding {
            OperandRounding::KeepSign => {
                Self { operand_rounding: OperandRounding::Nearest, matcher: OnceLock::new(), ..self.clone() }
            }
            _ => self.clone(),
        }
    }

    /// Validates the same selection against `schema`, in which its properties may have other indexes.
    pub fn resolve_properties(&self, schema: &Schema) -> Result<Self> {
        Self::new(self.range.clone(), Some(&self.matcher_json), schema)
    }

    /// Returns the times of the selected events.
    pub fn range(&self) -> &Range<Timestamp> {
        &self.range
    }

    /// Returns the matcher as it was given.
    pub fn matcher_json(&self) -> &str {
        &self.matcher_json
    }

    /// Returns the schema under which the matcher was validated.
    pub fn schema(&self) -> &Schema {
        &self.schema
    }

    /// Returns the matcher.
    pub fn matcher(&self) -> &Matcher {
        let parse = || Matcher::parse_with_rounding(&self.matcher_json, &self.schema, self.operand_rounding);
        self.matcher.get_or_init(|| parse().expect("the constructor validated the matcher"))
    }
}

impl PartialEq for EventSelection {
    fn eq(&self, other: &Self) -> bool {
        (&self.range, &self.matcher_json, &self.schema) == (&other.range, &other.matcher_json, &other.schema)
            && self.operand_rounding == other.operand_rounding
    }
}

impl Eq for EventSelection {}

/// Omits the matcher's values, which may identify a person.
impl fmt::Debug for EventSelection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let adjective = if *self.matcher() == Matcher::default() { "" } else { "matching " };
        write!(formatter, "the {adjective}events {}", describe_range(&self.range))
    }
}

/// Returns the range from `from` to `to`, each unbounded if absent. Fails if it is empty.
pub fn build_range(from: Option<Timestamp>, to: Option<Timestamp>) -> Result<Range<Timestamp>> {
    let range = from.unwrap_or(UNBOUNDED_RANGE.start)..to.unwrap_or(UNBOUNDED_RANGE.end);
    if range.is_empty() {
        return Err(Error::invalid_request(format!("the range {} is empty", describe_range(&range))));
    }
    Ok(range)
}

/// Returns the start and the end of `range` in RFC 3339, each unless it is unbounded.
pub fn format_bounds(range: &Range<Timestamp>) -> [Option<String>; 2] {
    let format = |time, unbounded_time| (time != unbounded_time).then(|| format_timestamp(time));
    [format(range.start, UNBOUNDED_RANGE.start), format(range.end, UNBOUNDED_RANGE.end)]
}

/// Describes `range` as a phrase that follows a noun, such as `from T1 to T2`.
pub fn describe_range(range: &Range<Timestamp>) -> String {
    match format_bounds(range) {
        [Some(from), Some(to)] => format!("from {from} to {to}"),
        [Some(from), None] => format!("from {from} on"),
        [None, Some(to)] => format!("before {to}"),
        [None, None] => "of all times".to_owned(),
    }
}
