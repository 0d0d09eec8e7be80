//! Mutated queries, requests and partial aggregates are rejected or handled, and never end the process.

use anyhow::Result;
use userseq_engine::{Engine, Partial, ScanControl, ScanError, ScanRequest};
use userseq_model::{ErrorCode, HashRange};
use userseq_storage::Snapshot;
use userseq_testkit::CommitKind;
use userseq_testkit::mutation::mutate_bytes;
use userseq_testkit::random::{Domain, Random, create_random};
use userseq_testkit::scenario::{ScenarioSize, list_seeds};

use crate::layout::Layout;

const QUERIES_PER_SEED: usize = 8;
const MUTATIONS_PER_QUERY: usize = 200;

/// A valid query over a small random dataset.
struct Sample<'a> {
    domain: &'a Domain,
    snapshot: &'a Snapshot,
    json: String,
}

impl Sample<'_> {
    fn create_request(&self) -> Result<ScanRequest> {
        Ok(ScanRequest::new(0, &self.json, &self.domain.schema)?)
    }

    fn scan(&self, request: &ScanRequest) -> Result<Partial, ScanError> {
        Engine::new(0).scan(request, &[(self.snapshot.clone(), HashRange::FULL)], &ScanControl::new(1 << 28))
    }
}

/// Passes mutations of each sample's encoding to `check`, which returns whether the mutation decoded.
fn fuzz_decoder(
    encode: impl Fn(&Sample) -> Result<Vec<u8>>,
    check: impl Fn(&Sample, &[u8]) -> Result<bool>,
) -> Result<()> {
    let mut outcome_counts = [0; 2];
    for seed in list_seeds(20) {
        let random: &mut Random = &mut create_random(seed);
        let (domain, mut layout) = (Domain::generate(random, ScenarioSize::SMALL.domain), Layout::create_plain()?);
        layout.commit(1, &domain.schema, &CommitKind::Bulk, &domain.generate_rows(random, 100, &[]))?;
        let snapshot = layout.get_snapshots(1)?.remove(0);
        for _ in 0..QUERIES_PER_SEED {
            let sample =
                Sample { domain: &domain, snapshot: &snapshot, json: domain.generate_query(random).to_string() };
            let bytes = encode(&sample)?;
            for _ in 0..MUTATIONS_PER_QUERY {
                let outcome = check(&sample, &mutate_bytes(random, &bytes));
                outcome_counts[usize::from(outcome.map_err(|error| error.context(format!("seed {seed}")))?)] += 1;
            }
        }
    }
    assert!(outcome_counts.iter().all(|count| *count > 0), "rejected and decoded mutations: {outcome_counts:?}");
    Ok(())
}

#[test]
fn a_mutated_query_is_invalid_or_answered() -> Result<()> {
    let check = |sample: &Sample, bytes: &[u8]| {
        let json = String::from_utf8_lossy(bytes);
        match ScanRequest::new(0, &json, &sample.domain.schema) {
            Ok(request) => {
                let outcome = request.finish(sample.scan(&request)?, 0);
                assert!(!outcome.is_err_and(|error| error.code == ErrorCode::Internal), "{json}");
                Ok(true)
            }
            Err(error) => {
                assert_eq!(error.code, ErrorCode::InvalidRequest, "{json}");
                Ok(false)
            }
        }
    };
    fuzz_decoder(|sample| Ok(sample.json.clone().into_bytes()), check)
}

#[test]
fn a_mutated_scan_request_fails_at_most_its_scan() -> Result<()> {
    let check = |sample: &Sample, bytes: &[u8]| {
        Ok(postcard::from_bytes(bytes).is_ok_and(|request: ScanRequest| sample.scan(&request).is_ok()))
    };
    fuzz_decoder(|sample| Ok(postcard::to_vec(&sample.create_request()?)?), check)
}

#[test]
fn a_mutated_partial_fails_at_most_its_query() -> Result<()> {
    let check = |sample: &Sample, bytes: &[u8]| {
        let Ok(mut partial) = postcard::from_bytes::<Partial>(bytes) else { return Ok(false) };
        partial.merge(postcard::from_bytes(bytes)?);
        Ok(sample.create_request()?.finish(partial, 0).is_ok())
    };
    fuzz_decoder(|sample| Ok(postcard::to_vec(&sample.scan(&sample.create_request()?)?)?), check)
}
