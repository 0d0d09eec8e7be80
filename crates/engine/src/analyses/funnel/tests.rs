//! Every strategy gives the answers of the general one.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde_json::json;
use userseq_model::query::Analysis;
use userseq_model::{EventBatch, HashRange, QueryResult};
use userseq_storage::Snapshot;
use userseq_testkit::random::{Domain, DomainSize, create_random, pick};

use super::strategy::{Strategy, project_depths};
use crate::analysis::{Conclusion, Scan, get_analysis};
use crate::derived::derive_fields;
use crate::dictionary::DictionaryCache;
use crate::pool::Pool;
use crate::projection::ProjectionCache;
use crate::scan::Plan;
use crate::scan_output::ScanOutput;
use crate::tasks::Tasks;
use crate::{MemoryPool, ScanControl, ScanRequest};

/// A strategy, or none if projections follow the chains, and whether a projection counts the first step.
type Method = (Option<Strategy>, bool);

/// Returns the answer of each strategy that can answer the funnel of `request`. The general one is the last.
fn run_strategies(request: &ScanRequest, snapshot: &Snapshot) -> Vec<(Method, QueryResult)> {
    let (query, inputs) = (request.query(), [(snapshot.clone(), HashRange::FULL)]);
    let (Analysis::Funnel(funnel), analysis) = (&query.analysis, get_analysis(query)) else { return Vec::new() };
    let (pool, control) = (&Pool::new(0), &ScanControl::new(usize::MAX));
    let (inputs, _) = derive_fields(Tasks { pool, control }, request, &inputs).unwrap();
    let dictionaries = &DictionaryCache::default();
    let projections = &Arc::new(ProjectionCache::new(MemoryPool::default(), usize::MAX, Some(500)));
    let plan = Plan::new(query, &request.schema, analysis.describe_reads(query), &inputs, dictionaries);
    let plan = &Arc::new(plan.unwrap());
    let scan = Scan { request, plan, pool, control, dictionaries, projections, evict_finished_outputs: &|| {} };
    let conclude = |output: Result<ScanOutput, _>| {
        let aggregate = output.unwrap().answer_round(Tasks { pool, control }, &request.round).unwrap();
        match analysis.conclude_round(request, aggregate, 0).unwrap() {
            Conclusion::Done(result) => result,
            Conclusion::NextRound(_) => panic!("expected one round for {query:?}"),
        }
    };
    let depths = project_depths(&scan, funnel).unwrap();
    let mut answers = Vec::from_iter(
        depths.map(|depths| ((None, true), conclude(Strategy::General.scan(funnel, &scan, Some(depths))))),
    );
    for strategy in Strategy::list_applicable(plan, funnel) {
        for starts in strategy.project_starts(&scan, funnel).unwrap().map(Some).into_iter().chain([None]) {
            answers.push(((Some(strategy), starts.is_some()), conclude(strategy.scan(funnel, &scan, starts))));
        }
    }
    answers
}

#[test]
fn every_strategy_agrees_with_the_general_one() {
    const OPTIONS: [&str; 6] = ["interval", "exclude", "attempts", "order", "time_to_convert", "breakdown_step"];
    let mut answer_counts = BTreeMap::<Method, usize>::new();
    for seed in 0..60 {
        let random = &mut create_random(seed);
        // With many ticks, most users have no tied events.
        let size = DomainSize { user_count: 40, max_tick_count: pick(random, &[30, 100_000]), max_step_count: 6 };
        let domain = Domain::generate(random, size);
        let batch = EventBatch::from_events(&domain.schema, &domain.generate_rows(random, 1_500, &[]));
        let snapshot = Snapshot::from_batches(&domain.schema, &[batch]).unwrap();
        for _ in 0..200 {
            let mut query = domain.generate_query(random);
            if query["type"] == "funnel" && pick(random, &[false, true]) {
                // The fastest strategies need disjoint steps and few options.
                OPTIONS.iter().for_each(|option| _ = query.as_object_mut().unwrap().remove(*option));
                query["steps"] = json!([{"event": "impression"}, {"event": "click"}, {"event": "purchase"}]);
                if let Some(property) =
                    query.pointer("/hold_constant/property").filter(|_| pick(random, &[false, true]))
                {
                    query["breakdown"] = json!([property]);
                }
            }
            let Ok(request) = ScanRequest::new(0, &query.to_string(), &domain.schema) else { continue };
            let answers = run_strategies(&request, &snapshot);
            for (strategy, answer) in &answers {
                assert_eq!(answer, &answers[answers.len() - 1].1, "{strategy:?} with seed {seed} and query {query}");
                *answer_counts.entry(*strategy).or_default() += 1;
            }
        }
    }
    assert!(answer_counts.len() == 14 && answer_counts.values().all(|count| *count >= 20), "{answer_counts:?}");
}
