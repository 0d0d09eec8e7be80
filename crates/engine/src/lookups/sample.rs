//! Finds the users behind one number of any analysis, without the analysis knowing.
//!
//! A number is a sum of non-negative contributions of users, so it is zero for a set of users only if it is zero for
//! each. The search runs the analysis on the users of a unit with a fresh scanner, and bisects the sets whose number is
//! positive. A user's rank is their hash, which makes the sample uniform and independent of the partitioning, and lets
//! the search skip every set of users that lies above the hashes found so far.

use std::sync::Arc;

use parking_lot::Mutex;
use userseq_model::query::Sample;
use userseq_model::{Amount, ErrorCode, Value};

use super::ranking::UserRanking;
use crate::analysis::{Conclusion, Scan, get_analysis};
use crate::group_key::GroupValue;
use crate::memory::{MemoryAccount, TemporaryCharge};
use crate::partial::Aggregate;
use crate::scan::{BatchScanner, GroupSums, IdentifiedUser, KeyReader, OpenUnit, Plan, UserBatch, visit_units};
use crate::scan_output::ScanOutput;
use crate::top_groups::GroupRows;
use crate::{ScanControl, ScanError, ScanRequest};

/// The most outputs whose outcomes a search remembers.
const MAX_KNOWN_OUTPUT_COUNT: usize = 1024;
/// Longer outputs rarely repeat.
const MAX_KNOWN_WORD_COUNT: usize = 128;

/// The output of a scanner for a few users.
pub(crate) trait SampledOutput {
    /// Returns a partial aggregate that needs no further round.
    fn into_partial(self, plan: &Arc<Plan>, sample: &Sample) -> Aggregate;

    /// Returns words that are equal for two outputs only if those are, or nothing if they are costly to list.
    fn list_words(&self) -> Option<Vec<u32>> {
        None
    }
}

impl SampledOutput for GroupSums {
    /// Keeps only the selected groups. Building the rows of the others would cost far more than the scan.
    fn into_partial(self, plan: &Arc<Plan>, sample: &Sample) -> Aggregate {
        let groups = sample.list_groups();
        let is_selected = |reader: &KeyReader, words: &[u32]| {
            let is_group = |values: &&[Value]| {
                reader.iter_values(words).zip(*values).all(|(value, expected)| is_same_value(value, expected))
            };
            groups.as_ref().is_none_or(|groups| groups.iter().any(is_group))
        };
        Aggregate::Groups(GroupRows::from_sums(plan, self).build_partial(is_selected))
    }

    fn list_words(&self) -> Option<Vec<u32>> {
        GroupSums::list_words(self)
    }
}

/// Whether the number may be positive, by whether there is only one user and by the words of the output. Most small
/// sets of users have one of a few outputs, and building a result costs several times more than their scan.
type KnownOutputs = foldhash::HashMap<(bool, Vec<u32>), bool>;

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
    ranking: Mutex<UserRanking>,
}

pub(crate) fn sample_users<S: BatchScanner<Output: SampledOutput>>(
    scan: &Scan,
    sample: &Sample,
    empty_scanner: S,
) -> Result<ScanOutput, ScanError> {
    let sampler = Arc::new(Sampler {
        request: scan.request.clone(),
        sample: sample.clone(),
        plan: scan.plan.clone(),
        control: scan.control.clone(),
        empty_scanner,
        ranking: Mutex::new(UserRanking::new(sample.limit)),
    });
    let (range_sampler, unit_sampler) = (sampler.clone(), sampler.clone());
    let search_unit = move |unit: &OpenUnit| {
        let mut users = unit.identify_users()?;
        users.sort_unstable_by_key(|user| user.hash);
        unit_sampler.search_users(&users, &mut KnownOutputs::default()).map(|()| 0)
    };
    visit_units(scan.pool, scan.plan, scan.control, move |range| range_sampler.accepts_hash(range.first), search_unit)?;
    let users = std::mem::take(&mut *sampler.ranking.lock());
    Ok(ScanOutput::Bounded(Aggregate::Users(users)))
}

impl<S: BatchScanner<Output: SampledOutput>> Sampler<S> {
    fn accepts_hash(&self, hash: u64) -> bool {
        hash <= self.ranking.lock().get_max_rank()
    }

    /// Ranks those of `users`, which are sorted by hash, who contribute.
    fn search_users(&self, users: &[IdentifiedUser], known_outputs: &mut KnownOutputs) -> Result<(), ScanError> {
        if !users.first().is_some_and(|user| self.accepts_hash(user.hash)) {
            return Ok(());
        }
        self.control.check_cancelled()?;
        let account = MemoryAccount::new(&self.control);
        let output = self.scan_users(users, &account)?;
        let words = output.list_words().filter(|words| words.len() <= MAX_KNOWN_WORD_COUNT);
        let key = words.map(|words| (users.len() == 1, words));
        let may_be_positive = match key.as_ref().and_then(|key| known_outputs.get(key)) {
            Some(may_be_positive) => *may_be_positive,
            None => self.test_output(output, users.len() == 1, &account)?,
        };
        account.set_usage(0)?;
        if known_outputs.len() < MAX_KNOWN_OUTPUT_COUNT {
            known_outputs.extend(key.map(|key| (key, may_be_positive)));
        }
        match users {
            _ if !may_be_positive => {}
            [user] => self.ranking.lock().add_user(user.hash, user.id),
            _ => {
                let (lower_half, upper_half) = users.split_at(users.len() / 2);
                self.search_users(lower_half, known_outputs)?;
                self.search_users(upper_half, known_outputs)?;
            }
        }
        Ok(())
    }

    /// Returns the output for `users` alone, which stays charged to `account`.
    fn scan_users(&self, users: &[IdentifiedUser], account: &MemoryAccount) -> Result<S::Output, ScanError> {
        let (mut scanner, mut output) = (self.empty_scanner.clone(), S::Output::default());
        let batch = UserBatch::from_users(&Vec::from_iter(users.iter().map(|user| user.events)));
        account.run_charged(|| scanner.scan_batch(batch, &|bytes| account.set_usage(bytes)))??;
        account.set_usage(scanner.memory_bytes())?;
        account.run_charged(|| scanner.finish(&mut output))?;
        Ok(output)
    }

    /// Returns whether the number is positive for the one user of `output`, or else may be for one of its users.
    fn test_output(&self, output: S::Output, has_one_user: bool, account: &MemoryAccount) -> Result<bool, ScanError> {
        let partial = account.run_charged(|| output.into_partial(&self.plan, &self.sample))?;
        account.set_usage(0)?;
        let _charge = TemporaryCharge::begin();
        // No count of users, events or conversions depends on `complete_until`.
        Ok(match get_analysis(self.request.query()).conclude_round(&self.request, partial, 0) {
            Ok(Conclusion::Done(result)) if has_one_user => self.sample.is_positive_in(&result)?,
            Ok(Conclusion::Done(result)) => self.sample.may_be_positive_for_user_in(&result)?,
            Ok(Conclusion::NextRound(_)) => unreachable!("into_partial returns a complete aggregate"),
            // The sum or the variance of some users can exceed a limit that those of all users and of each one meet.
            Err(error) if error.code == ErrorCode::TooLarge && !has_one_user => true,
            Err(error) => return Err(error.into()),
        })
    }
}
