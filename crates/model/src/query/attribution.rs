//! The fields of an attribution query.

use serde::{Deserialize, Serialize};

use super::fields::Fields;
use super::json_types::{Duration, JsonType, NumericField, Objects, OneOrMany, define_object};
use super::matcher::MatcherJson;
use super::parse::{DEFAULT_WINDOW, GroupedFields, MAX_MATCHER_LIST_LENGTH};
use super::{Analysis, Field, Interval, Matcher, Query};
use crate::{Amount, DECIMAL_SCALE, Result};

/// The most groups that [`AttributionModel::Markov`] takes as states.
pub const MAX_MARKOV_GROUPS: usize = 200;

/// Shares each conversion among the touches that precede it.
#[derive(Clone, Debug)]
pub struct Attribution {
    /// The conversions.
    pub conversion: Matcher,
    /// The numeric property that holds the value of a conversion.
    pub value: Option<Field>,
    /// The events that can receive credit.
    pub touches: Vec<Touch>,
    /// The distinct models, in the order of the result's rows.
    pub models: Vec<AttributionModel>,
    /// The age at which the weight of a touch halves under [`AttributionModel::TimeDecay`].
    pub half_life: i64,
    /// Whether a conversion uses up the touches before it.
    pub reset_on_conversion: bool,
    /// A field whose non-null value a touch and its conversion must share.
    pub match_field: Option<Field>,
    /// The shares of the first and the last touch under [`AttributionModel::PositionBased`], in millionths.
    pub position_weights: [i64; 2],
    /// Splits the rows by the period of the conversion.
    pub interval: Option<Interval>,
    /// If set, all models list the same groups, ranked by this measure summed over the models.
    pub rank_by: Option<CreditMeasure>,
    /// How many fields at the end of the query's breakdown are read from the conversion, and not from the touch.
    pub conversion_field_count: usize,
}

/// A part of a group's credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum CreditMeasure {
    /// Its share of the conversions.
    Conversions,
    /// Its share of their value.
    Value,
}

/// A kind of touch.
#[derive(Clone, Debug)]
pub struct Touch {
    /// The events.
    pub matcher: Matcher,
    /// The longest time from such an event to a conversion.
    pub lookback: i64,
    /// A conversion takes only the touches of the highest priority that it has any of.
    pub priority: i32,
}

/// A rule for sharing a conversion among its touches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum AttributionModel {
    /// All to the first touch.
    FirstTouch,
    /// All to the last touch.
    LastTouch,
    /// Equal shares.
    Linear,
    /// Shares that halve with every half-life of age.
    TimeDecay,
    /// Fixed shares to the first and the last touch, and equal shares of the remainder to the others.
    PositionBased,
    /// Equal shares to the distinct groups of the touches.
    Shapley,
    /// Shares of the total in proportion to each group's removal effect in a first-order chain.
    Markov,
}

impl Attribution {
    /// Returns the fields of `breakdown`, that of its query, which are read from the touch, and those of the conversion.
    pub fn split_breakdown<'a>(&self, breakdown: &'a [Field]) -> (&'a [Field], &'a [Field]) {
        breakdown.split_at(breakdown.len() - self.conversion_field_count)
    }
}

impl AttributionModel {
    /// Returns whether the model can give a group part of a conversion.
    pub fn is_fractional(self) -> bool {
        !matches!(self, Self::FirstTouch | Self::LastTouch)
    }
}

define_object! {
    /// Shares each conversion among the touches that precede it.
    pub(super) struct AttributionQuery extends grouped: GroupedFields -> Query {
        /// One model or a list of distinct models.
        models: OneOrMany<AttributionModel> = "last_touch",
        /// The age at which a touch's weight halves under `time_decay`.
        half_life: Duration = "7d",
        /// The numeric property that holds the value of a conversion.
        value: Option<NumericField>,
        /// Whether a conversion uses up the touches before it.
        reset_on_conversion: bool = false,
        /// A property whose non-null value a touch and its conversion must share.
        match_property: Option<Field>,
        position_weights: PositionWeights = serde_json::Map::new(),
        interval: Option<Interval>,
        /// Makes all models list the same groups, ranked by this measure summed over the models.
        rank_by: Option<CreditMeasure>,
        /// The properties of the conversion that group the rows. Their values follow those of `breakdown`.
        conversion_breakdown: OneOrMany<Field> = [""; 0],
        conversion: MatcherJson,
        touches: Objects<TouchJson, 1, MAX_MATCHER_LIST_LENGTH>,
    }
}

impl AttributionQuery {
    fn resolve(mut self, fields: &Fields) -> Result<Query> {
        let attribution = Attribution {
            conversion: self.conversion,
            value: self.value,
            touches: self.touches,
            models: self.models,
            half_life: self.half_life,
            reset_on_conversion: self.reset_on_conversion,
            match_field: self.match_property,
            position_weights: self.position_weights,
            interval: self.interval,
            rank_by: self.rank_by,
            conversion_field_count: self.conversion_breakdown.len(),
        };
        self.grouped.breakdown.extend(self.conversion_breakdown);
        check_options(fields, &attribution, &self.grouped.breakdown)?;
        self.grouped.build_query(fields, Analysis::Attribution(attribution))
    }
}

fn check_options(fields: &Fields, attribution: &Attribution, breakdown: &[Field]) -> Result<()> {
    let Attribution { models, touches, .. } = attribution;
    if models.is_empty() || (1..models.len()).any(|index| models[..index].contains(&models[index])) {
        return Err(fields.reject("models", "expected at least one model, each listed once"));
    }
    if attribution.half_life == 0 {
        return Err(fields.reject("half_life", "expected a duration above zero"));
    }
    if attribution.rank_by == Some(CreditMeasure::Value) && attribution.value.is_none() {
        return Err(fields.reject("rank_by", "\"value\" requires the field value"));
    }
    let unsupported = [
        ("an empty breakdown", breakdown.is_empty()),
        ("conversion_breakdown", attribution.conversion_field_count > 0),
        ("interval", attribution.interval.is_some()),
        ("match_property", attribution.match_field.is_some()),
        ("priority", touches.iter().any(|touch| touch.priority != touches[0].priority)),
    ];
    fields.reject_combinations("model markov", models.contains(&AttributionModel::Markov), &unsupported)
}

define_object! {
    /// Events that can receive credit.
    pub(super) struct TouchJson extends matcher: MatcherJson -> Touch {
        /// The longest time from such an event to a conversion.
        lookback: Duration = DEFAULT_WINDOW,
        /// A conversion takes only the touches of the highest priority that it has any of.
        priority: i32 = 0,
    }
}

impl TouchJson {
    fn resolve(self, _: &Fields) -> Result<Touch> {
        Ok(Touch { matcher: self.matcher, lookback: self.lookback, priority: self.priority })
    }
}

define_object! {
    /// The shares of the first and the last touch under `position_based`.
    pub(super) struct PositionWeights -> [i64; 2] {
        first: Amount = 0.4,
        last: Amount = 0.4,
    }
}

impl PositionWeights {
    fn resolve(self, fields: &Fields) -> Result<[i64; 2]> {
        let Self { first, last } = self;
        if first.0 < 0 || last.0 < 0 || first.0.saturating_add(last.0) > Amount::SCALE {
            return Err(fields.reject(
                "first",
                format!("first and last must be at least 0 and add up to at most 1, found {first} and {last}"),
            ));
        }
        Ok([first, last].map(|weight| (weight.0 * i128::from(DECIMAL_SCALE) / Amount::SCALE) as i64))
    }
}
