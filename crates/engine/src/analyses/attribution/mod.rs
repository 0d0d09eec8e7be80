//! Attribution. First and last touch are one search per conversion, and [`single_touch`] does those in bulk if the
//! query has no other model. The others are in [`shares`], [`shapley`] and [`journeys`], and each takes time near-linear
//! in touches plus conversions, also by period ([`common_touches`]). [`fused_decay`] takes most users of a query that has only time decay.

mod common_touches;
mod conversion_groups;
mod credit;
mod credit_table;
mod decay;
mod fused_decay;
mod journeys;
mod markov;
mod models;
mod outer_touches;
mod own_touches;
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

use userseq_model::query::{Attribution, AttributionModel};
use userseq_model::{Query, QueryResult, Result, Timestamp};

use self::scanner::AttributionScanner;
use self::single_touch::SingleTouchScanner;
use self::tier::sort_touches;
use crate::ScanError;
use crate::analysis::{GroupedAnalysis, Scan};
use crate::scan::{Reads, Selection};
use crate::scan_output::ScanOutput;
use crate::top_groups::{GroupPartial, Ranking};

const CONVERSION: usize = 0;

impl GroupedAnalysis for Attribution {
    /// Selects the conversions, then the classes of each [`Tier`].
    fn describe_reads(&self, query: &Query) -> Reads {
        let (Range { start, end }, touches) = (query.range.clone(), sort_touches(self));
        let reset_lookback = touches.iter().map(|touch| touch.lookback).max().filter(|_| self.reset_on_conversion);
        let conversions = Selection {
            // Journeys that end without a conversion count too.
            is_required: !self.models.contains(&AttributionModel::Markov),
            ..Selection::new(&self.conversion, start - reset_lookback.unwrap_or(0)..end)
        };
        let classes = touches.iter().enumerate().map(|(index, touch)| {
            let longer_touches = touches[..index].iter().filter(|other| other.priority == touch.priority);
            Selection {
                excluded: longer_touches.map(|other| other.matcher.clone()).collect(),
                ..Selection::new(&touch.matcher, start - touch.lookback..end)
            }
        });
        Reads {
            selections: std::iter::once(conversions).chain(classes).collect(),
            key: self.match_field.clone(),
            operand: self.value.clone(),
            interval: self.interval,
            ..Reads::default()
        }
    }

    fn scan(&self, scan: &Scan) -> Result<ScanOutput, ScanError> {
        let is_sampling = scan.request.query().sample.is_some();
        match SingleTouchScanner::new(scan.plan, self, is_sampling) {
            Some(scanner) => scan.scan_groups(scanner),
            None => scan.scan_groups(AttributionScanner::new(scan.plan, self, is_sampling)),
        }
    }

    fn build_result(&self, query: &Query, partial: GroupPartial, _: Timestamp) -> Result<QueryResult> {
        result::build_result(query, self, partial)
    }

    fn list_rankings(&self) -> Vec<Ranking> {
        result::list_rankings(self)
    }
}
