//! The fields of an attribution query.

use serde::{Deserialize, Serialize};

use super::fields::Fields;
use super::matcher::read_matcher;
use super::parse::{DEFAULT_WINDOW, MAX_MATCHER_LIST_LENGTH, take_matcher};
use super::{Field, Interval, Matcher};
use crate::{Amount, DECIMAL_SCALE, Result};

/// The most groups that [`AttributionModel::Markov`] takes as states.
pub const MAX_MARKOV_GROUPS: usize = 200;
const DEFAULT_POSITION_WEIGHT: i64 = 400_000;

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

impl AttributionModel {
    /// Returns whether the model can give a group part of a conversion.
    pub fn is_fractional(self) -> bool {
        !matches!(self, Self::FirstTouch | Self::LastTouch)
    }
}

pub(super) fn read_attribution(fields: &mut Fields, breakdown: &[Field]) -> Result<Attribution> {
    let attribution = Attribution {
        models: fields.take_one_or_many("models")?.unwrap_or_else(|| vec![AttributionModel::LastTouch]),
        half_life: fields.take_duration("half_life", "7d")?,
        value: fields.take_numeric_field("value")?,
        reset_on_conversion: fields.take("reset_on_conversion")?.unwrap_or(false),
        match_field: fields.take_field("match_property")?,
        position_weights: fields
            .take_object("position_weights", read_position_weights)?
            .unwrap_or([DEFAULT_POSITION_WEIGHT; 2]),
        interval: fields.take("interval")?,
        rank_by: fields.take("rank_by")?,
        conversion: fields.require("conversion", take_matcher)?,
        touches: fields.take_objects("touches", 1..=MAX_MATCHER_LIST_LENGTH, |fields| {
            Ok(Touch {
                matcher: read_matcher(fields)?,
                lookback: fields.take_duration("lookback", DEFAULT_WINDOW)?,
                priority: fields.take("priority")?.unwrap_or(0),
            })
        })?,
    };
    let Attribution { models, touches, .. } = &attribution;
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
        ("interval", attribution.interval.is_some()),
        ("match_property", attribution.match_field.is_some()),
        ("priority", touches.iter().any(|touch| touch.priority != touches[0].priority)),
    ];
    fields.reject_combinations("model markov", models.contains(&AttributionModel::Markov), &unsupported)?;
    Ok(attribution)
}

fn read_position_weights(fields: &mut Fields) -> Result<[i64; 2]> {
    let default = Amount::from_millionths(DEFAULT_POSITION_WEIGHT.into());
    let [first, last]: [Amount; 2] =
        [fields.take("first")?.unwrap_or(default), fields.take("last")?.unwrap_or(default)];
    if first.0 < 0 || last.0 < 0 || first.0.saturating_add(last.0) > Amount::SCALE {
        return Err(fields.reject(
            "first",
            format!("first and last must be at least 0 and add up to at most 1, found {first} and {last}"),
        ));
    }
    Ok([first, last].map(|weight| (weight.0 * i128::from(DECIMAL_SCALE) / Amount::SCALE) as i64))
}
