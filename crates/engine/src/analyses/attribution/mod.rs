//! Attribution. First and last touch are one search per conversion, and [`single_touch`] does those in bulk if the
//! query has no other model. The others are in [`shares`], [`shapley`] and [`journeys`], and each takes time near-linear
//! in touches plus conversions.

mod credit;
mod credit_table;
mod decay;
mod journeys;
mod markov;
mod models;
mod passes;
mod result;
mod scanner;
mod shapley;
mod shares;
mod single_touch;
mod tier;
mod time_decay;
mod touch_search;
mod touches;
mod windows;

use std::ops::Range;

use userseq_model::Query;
use userseq_model::query::Attribution;

pub(crate) use self::result::build_result;
pub(crate) use self::scanner::AttributionScanner;
pub(crate) use self::single_touch::SingleTouchScanner;
use self::tier::sort_touches;
use crate::scan::{Reads, Selection};

const CONVERSION: usize = 0;

/// Selects the conversions, then the classes of each [`Tier`].
pub(crate) fn describe_reads(query: &Query, attribution: &Attribution) -> Reads {
    let (Range { start, end }, touches) = (query.range.clone(), sort_touches(attribution));
    let reset_lookback = touches.iter().map(|touch| touch.lookback).max().filter(|_| attribution.reset_on_conversion);
    let conversions = Selection::new(&attribution.conversion, start - reset_lookback.unwrap_or(0)..end);
    let classes = touches.iter().enumerate().map(|(index, touch)| {
        let longer_touches = touches[..index].iter().filter(|other| other.priority == touch.priority);
        Selection {
            excluded: longer_touches.map(|other| other.matcher.clone()).collect(),
            ..Selection::new(&touch.matcher, start - touch.lookback..end)
        }
    });
    Reads {
        selections: std::iter::once(conversions).chain(classes).collect(),
        key: attribution.match_field.clone(),
        operand: attribution.value.clone(),
        interval: attribution.interval,
    }
}
