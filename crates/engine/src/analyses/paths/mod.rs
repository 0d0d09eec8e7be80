//! Paths: [`walk`] follows each user's path, [`counts`] counts them on a node, and [`rounds`] finds the exact top
//! paths of the cluster without sending them all. [`replies`] is a node's side of those rounds. [`flows`] uses them
//! to count the users of each step.

mod adjacent_types;
mod buckets;
mod counts;
mod flows;
mod heads;
mod partial;
mod plain;
mod repeats;
mod replies;
mod rounds;
#[cfg(test)]
mod tests;
mod type_paths;
mod walk;

use std::sync::Arc;

use userseq_model::query::{Direction, Paths, Sample};
use userseq_model::{Query, Result, Timestamp};

use self::counts::ScannedPaths;
use self::flows::FlowSearch;
pub(crate) use self::partial::PathPartial;
pub(crate) use self::replies::HashedPaths;
pub(crate) use self::rounds::PathRound;
use self::rounds::PathSearch;
use self::walk::PathScanner;
use crate::analysis::{Analysis, Conclusion, Scan};
use crate::lookups::sample::{SampledOutput, sample_users};
use crate::partial::Aggregate;
use crate::request::Round;
use crate::scan::{Plan, Reads, Selection, scan_users};
use crate::scan_output::ScanOutput;
use crate::{ScanError, ScanRequest};

const ANCHOR: usize = 0;
const EVENTS: usize = 1;
const END: usize = 2;

/// The coordinator's state between two rounds.
#[derive(Clone, Debug)]
pub(crate) enum Search {
    TopPaths(PathSearch),
    Flows(Box<FlowSearch>),
}

impl SampledOutput for ScannedPaths {
    fn into_partial(self, _: &Arc<Plan>, _: &Sample) -> Aggregate {
        Aggregate::Paths(HashedPaths::new(self).list_all_paths())
    }
}

impl Analysis for Paths {
    fn describe_reads(&self, query: &Query) -> Reads {
        let event_times = match self.direction {
            Direction::Forward => query.range.start..query.range.end + self.window,
            Direction::Backward => query.range.start - self.window..query.range.end,
        };
        let mut selections = vec![Selection::new_required(&self.anchor, query.range.clone())];
        selections.extend(
            std::iter::once(&self.events).chain(&self.end).map(|matcher| Selection::new(matcher, event_times.clone())),
        );
        Reads { selections, operand: Some(self.label.clone()), ..Reads::default() }
    }

    fn scan(&self, scan: &Scan) -> Result<ScanOutput, ScanError> {
        let scanner = PathScanner::new(scan.plan, self);
        if let Some(sample) = &scan.request.query().sample {
            return sample_users(scan, sample, scanner);
        }
        // The new tables then reuse their memory, instead of faulting in new pages.
        (scan.evict_finished_outputs)();
        Ok(ScanOutput::Paths(HashedPaths::new(scan_users(scan.pool, scan.plan, scan.control, scanner)?)))
    }

    fn conclude_round(&self, request: &ScanRequest, aggregate: Aggregate, _: Timestamp) -> Result<Conclusion> {
        let create_search = |limit| PathSearch::new(limit, request.max_partial_bytes);
        let search = request.path_search.as_deref().cloned();
        let round = if let Round::Paths(round) = &request.round { Some(round) } else { None };
        let request_round = |round, search| {
            let mut request = request.with_round(Round::Paths(round));
            request.path_search = Some(Arc::new(search));
            Ok(Conclusion::NextRound(request))
        };
        let conclusion = match search.unwrap_or_else(|| Search::TopPaths(create_search(request.query().limit))) {
            Search::Flows(search) => {
                search.conclude_round(round.expect("flows follow the first round"), aggregate.into_paths())
            }
            Search::TopPaths(search) => {
                match (search.conclude_round(round, aggregate.into_paths()), self.flow_label_count) {
                    (rounds::Conclusion::NextRound(round, search), _) => {
                        return request_round(round, Search::TopPaths(search));
                    }
                    (rounds::Conclusion::Done(result), None) => return Ok(Conclusion::Done(result)),
                    (rounds::Conclusion::Done(result), Some(limit)) => {
                        FlowSearch::start(result, self.depth, create_search(limit))
                    }
                }
            }
        };
        match conclusion {
            rounds::Conclusion::Done(result) => Ok(Conclusion::Done(result)),
            rounds::Conclusion::NextRound(round, search) => request_round(round, Search::Flows(Box::new(search))),
        }
    }
}
