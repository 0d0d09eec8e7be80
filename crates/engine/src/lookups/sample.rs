//! Finds the users behind one number of any analysis, without the analysis knowing.
//!
//! A number is a sum of non-negative contributions of users, so it is zero for a set of users only if it is zero for
//! each. The search runs the analysis on the users of a unit with a fresh scanner, and bisects the sets whose number is
//! positive. A user's rank is their hash, which makes the sample uniform and independent of the partitioning, and lets
//! the search skip every set of users that lies above the hashes found so far.

use std::sync::Arc;

use parking_lot::Mutex;
use userseq_model::query::Sample;
use userseq_model::{Amount, Error, ErrorCode, QueryResult, Value};

use super::ranking::UserRanking;
use crate::analysis::{Conclusion, Scan, get_analysis};
use crate::group_key::GroupValue;
use crate::memory::{MemoryAccount, TemporaryCharge};
use crate::partial::Aggregate;
use crate::scan::{BatchScanner, GroupSums, IdentifiedUser, KeyReader, OpenUnit, Plan, UserBatch, visit_units};
use crate::scan_output::ScanOutput;
use crate::top_groups::GroupRows;
use crate::{ScanControl, ScanError, ScanRequest};

/// Turns the output of a scanner into a partial aggregate that needs no further round.
pub(crate) type IntoPartial<S> = fn(<S as BatchScanner>::Output, &Arc<Plan>, &Sample) -> Aggregate;

/// The [`IntoPartial`] of grouped analyses. Building the rows of the other groups would cost far more than the scan.
pub(crate) fn keep_selected_groups(sums: GroupSums, plan: &Arc<Plan>, sample: &Sample) -> Aggregate {
    let groups = sample.list_groups();
    let is_selected = |reader: &KeyReader, words: &[u32]| {
        let is_group = |values: &&[Value]| {
            reader.iter_values(words).zip(*values).all(|(value, expected)| is_same_value(value, expected))
        };
        groups.as_ref().is_none_or(|groups| groups.iter().any(is_group))
    };
    Aggregate::Groups(GroupRows::from_sums(plan, sums).build_partial(is_selected))
}

fn is_same_value(value: GroupValue, expected: &Value) -> bool {
    // A whole decimal is parsed as an integer.
    match (value, expected.to_amount()) {
        (GroupValue::Decimal(amount), Some(expected_amount)) => amount == expected_amount,
        (GroupValue::Number(number), Some(expected_amount)) => Amount::from_integer(number.into()) == expected_amount,
        _ => value == expected.into(),
    }
}

struct Sampler<S: BatchScanner> {
    request: ScanRequest,
    sample: Sample,
    plan: Arc<Plan>,
    control: ScanControl,
    empty_scanner: S,
    into_partial: IntoPartial<S>,
    ranking: Mutex<UserRanking>,
}

pub(crate) fn sample_users<S: BatchScanner>(
    scan: &Scan,
    sample: &Sample,
    empty_scanner: S,
    into_partial: IntoPartial<S>,
) -> Result<ScanOutput, ScanError> {
    let sampler = Arc::new(Sampler {
        request: scan.request.clone(),
        sample: sample.clone(),
        plan: scan.plan.clone(),
        control: scan.control.clone(),
        empty_scanner,
        into_partial,
        ranking: Mutex::new(UserRanking::new(sample.limit)),
    });
    let (range_sampler, unit_sampler) = (sampler.clone(), sampler.clone());
    let search_unit = move |unit: &OpenUnit| {
        let mut users = unit.identify_users()?;
        users.sort_unstable_by_key(|user| user.hash);
        unit_sampler.search_users(&users).map(|()| 0)
    };
    visit_units(scan.pool, scan.plan, scan.control, move |range| range_sampler.accepts_hash(range.first), search_unit)?;
    let users = std::mem::take(&mut *sampler.ranking.lock());
    Ok(ScanOutput::Bounded(Aggregate::Users(users)))
}

impl<S: BatchScanner> Sampler<S> {
    fn accepts_hash(&self, hash: u64) -> bool {
        hash <= self.ranking.lock().get_max_rank()
    }

    /// Ranks those of `users`, which are sorted by hash, who contribute.
    fn search_users(&self, users: &[IdentifiedUser]) -> Result<(), ScanError> {
        if !users.first().is_some_and(|user| self.accepts_hash(user.hash)) {
            return Ok(());
        }
        self.control.check_cancelled()?;
        let result = self.run_analysis(users)?;
        if let [user] = users {
            if self.sample.is_positive_in(&result?)? {
                self.ranking.lock().add_user(user.hash, user.id);
            }
            return Ok(());
        }
        let may_be_positive = match result {
            // The sum or the variance of some users can exceed a limit that those of all users and of each one meet.
            Err(error) if error.code == ErrorCode::TooLarge => true,
            result => self.sample.may_be_positive_for_user_in(&result?)?,
        };
        if may_be_positive {
            let (lower_half, upper_half) = users.split_at(users.len() / 2);
            self.search_users(lower_half)?;
            self.search_users(upper_half)?;
        }
        Ok(())
    }

    /// Returns the result for `users` alone. The inner error is that of building it from their aggregate.
    fn run_analysis(&self, users: &[IdentifiedUser]) -> Result<Result<QueryResult, Error>, ScanError> {
        let (mut scanner, mut output) = (self.empty_scanner.clone(), S::Output::default());
        let batch = UserBatch::from_users(&Vec::from_iter(users.iter().map(|user| user.events)));
        let account = MemoryAccount::new(&self.control);
        account.run_charged(|| scanner.scan_batch(batch, &|bytes| account.set_usage(bytes)))??;
        account.set_usage(scanner.memory_bytes())?;
        let partial = account.run_charged(|| {
            scanner.finish(&mut output);
            (self.into_partial)(output, &self.plan, &self.sample)
        })?;
        account.set_usage(0)?;
        // No count of users, events or conversions depends on `complete_until`.
        let _charge = TemporaryCharge::begin();
        let conclusion = get_analysis(self.request.query()).conclude_round(&self.request, partial, 0);
        Ok(conclusion.map(|conclusion| match conclusion {
            Conclusion::Done(result) => result,
            Conclusion::NextRound(_) => unreachable!("into_partial returns a complete aggregate"),
        }))
    }
}
