//! Counts the users who have no event of the second step, without looking for chains.
//!
//! On logs in which few users ever click, that is nearly everyone, and it costs no more than a count of the first step.

use std::sync::Arc;

use userseq_model::query::{Attempts, Funnel, StepOrder};

use super::super::count::EventCounter;
use super::super::grow_to;
use super::Steps;
use super::steps::list_selections;
use crate::ScanError;
use crate::analysis::Scan;
use crate::control::get_heap_bytes;
use crate::projection::{Counted, ProjectedCount};
use crate::scan::{
    BatchScanner, GroupSums, Grouper, IdSet, MAX_SMALL_USER_ROWS, MemoryCheck, Plan, UserBatch, UserSet,
};

/// Passes the other users to the scanner `S`.
#[derive(Clone)]
pub(super) struct FirstStepScanner<S> {
    steps: Arc<Steps>,
    /// `None` if a user can count without an event of the first step, cannot without one of the second, or
    /// may not count despite a start.
    counter: Option<StartCounter>,
    /// Replaces `counter` for small users, if there are few groups and each start counts.
    bitmap_counter: Option<BitmapCounter>,
    chains: S,
    start_counting: StartCounting,
}

/// The scanner of chains for a pass that counts only the first step.
#[derive(Clone)]
pub(super) struct NoChains;

impl BatchScanner for NoChains {
    type Output = GroupSums;

    fn scan_set(&mut self, _: UserSet, check_memory: MemoryCheck) -> Result<(), ScanError> {
        check_memory(0)
    }

    fn scan_batch(&mut self, _: UserBatch, check_memory: MemoryCheck) -> Result<(), ScanError> {
        check_memory(0)
    }

    fn memory_bytes(&self) -> usize {
        0
    }

    fn finish(self, _: &mut GroupSums) {}
}

#[derive(Clone)]
struct BitmapCounter {
    grouper: Box<Grouper>,
    /// Indexed by group.
    user_counts: [u64; IdSet::BITS as usize],
}

/// Who counts the first step.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StartCounting {
    /// The scanner of chains counts it for its users, and the [`FirstStepScanner`] for the others.
    UsersWithoutChains,
    /// Like that, but the scanner of chains is the faster one for users with many starts.
    SmallUsersWithoutChains,
    /// The [`FirstStepScanner`] counts it for all.
    AllUsers,
    /// A projection counts it, in a pass of its own.
    Projection,
}

/// Returns whether exactly the users with a start count, and only those with an event of another selection get further.
fn has_separate_starts(steps: &Steps) -> bool {
    steps.order != StepOrder::Any
        && steps.breakdown_step == 0
        && steps.selections[1] != 0
        && steps.first_time_selection.is_none()
}

/// A delta has fewer rows for each user than the base, so any section of large users decides, unless it is a bot's.
fn has_large_users(users: &UserSet) -> bool {
    users.iter_sources(0).any(|source| {
        source.section.row_count() > MAX_SMALL_USER_ROWS * source.section.entry_count()
            && source.section.entry_count() > 1
    })
}

/// Returns the count of the first step of `funnel`, if a projection can answer it. With `has_user_visits`, the scanner of
/// chains would count its own users.
pub(super) fn project_starts(
    scan: &Scan,
    funnel: &Funnel,
    has_user_visits: bool,
) -> Result<Option<ProjectedCount>, ScanError> {
    let counts_each_start = funnel.attempts == Attempts::All || scan.plan.breakdown.is_empty();
    if !counts_each_start || funnel.is_first_time || !has_separate_starts(&Steps::new(scan.plan, funnel)) {
        return Ok(None);
    }
    ProjectedCount::new(
        scan,
        Counted::Users { matcher: &list_selections(funnel)[0].0, visited_selection: has_user_visits.then_some(1) },
    )
}

#[derive(Clone)]
enum StartCounter {
    /// A user counts once: in the group of their first start, if there are groups.
    First { grouper: Box<Grouper>, user_counts: Vec<u64> },
    /// A user counts in the group of each start.
    Each(Box<EventCounter>),
}

impl<S> FirstStepScanner<S> {
    pub fn new(plan: &Arc<Plan>, funnel: &Funnel, chains: S, start_counting: StartCounting) -> Self {
        let (steps, grouper) = (Arc::new(Steps::new(plan, funnel)), Grouper::for_breakdown(plan, size_of::<u64>()));
        let is_applicable = has_separate_starts(&steps) && start_counting != StartCounting::Projection;
        let has_few_groups = plan.calendar.is_none()
            && match &plan.breakdown[..] {
                [] => true,
                [field] => field.fits_id_set() && funnel.attempts == Attempts::All,
                _ => false,
            };
        let bitmap_counter =
            has_few_groups.then(|| BitmapCounter { grouper: grouper.clone().into(), user_counts: [0; _] });
        let counter = is_applicable.then(|| match grouper.is_trivial() || funnel.attempts == Attempts::First {
            true => StartCounter::First { grouper: grouper.into(), user_counts: Vec::new() },
            false => StartCounter::Each(EventCounter::for_users(plan).into()),
        });
        Self { steps, counter, bitmap_counter, chains, start_counting }
    }
}

impl StartCounter {
    fn memory_bytes(&self) -> usize {
        match self {
            Self::First { grouper, user_counts } => grouper.memory_bytes() + get_heap_bytes(user_counts),
            Self::Each(counter) => counter.memory_bytes(),
        }
    }

    fn add_users(
        &mut self,
        steps: &Steps,
        mut users: UserSet,
        bitmap_counter: Option<&mut BitmapCounter>,
    ) -> Result<(), ScanError> {
        if let Some(BitmapCounter { grouper, user_counts }) = bitmap_counter
&& let Some((source, _)) = users.find_main_source(0, &steps.start_times)
&& source.section.row_count() <= MAX_SMALL_USER_ROWS * users.len()
// The entries alone decide most users if there are no groups and no conditions.
&& !(grouper.is_trivial() && source.test.accepts_all())
        {
            return Ok(users.count_users_by_id(&steps.start_times, user_counts)?);
        }
        match self {
            Self::First { grouper, user_counts } if grouper.is_trivial() => {
                users.retain_by_count(0, &steps.start_times, &(1..=u64::MAX))?;
                grow_to(user_counts, 1)[0] += users.len() as u64;
            }
            Self::Each(counter) => counter.add_set(users, &steps.start_times)?,
            _ => {
                for part in users.split() {
                    self.add_batch(steps, &mut part.read_selections(0..1)?);
                }
            }
        }
        Ok(())
    }

    /// It may remove from `batch` users and rows that have no start.
    fn add_batch(&mut self, steps: &Steps, batch: &mut UserBatch) {
        match self {
            Self::First { grouper, user_counts } => {
                let (probes, mut groups) = (batch.find_first_times(0, &steps.start_times), Vec::new());
                grouper.list_groups(&batch.selections[0].list_found_events(&probes), &mut groups);
                let user_counts = grow_to(user_counts, grouper.group_count());
                groups.iter().for_each(|group| user_counts[*group as usize] += 1);
            }
            Self::Each(counter) => counter.add_batch(batch, &steps.start_times),
        }
    }
}

impl<S: BatchScanner> FirstStepScanner<S> {
    fn find_chains(&mut self, batch: UserBatch, check_memory: MemoryCheck) -> Result<(), ScanError> {
        let counter_bytes = self.counter.as_ref().map_or(0, StartCounter::memory_bytes);
        self.chains.scan_batch(batch, &|byte_count| check_memory(counter_bytes + byte_count))
    }
}

impl<S: BatchScanner<Output = GroupSums>> BatchScanner for FirstStepScanner<S> {
    type Output = GroupSums;

    fn has_large_units(&self) -> bool {
        self.chains.has_large_units()
    }

    fn scan_set(&mut self, mut users: UserSet, check_memory: MemoryCheck) -> Result<(), ScanError> {
        if self.start_counting == StartCounting::Projection {
            users.retain_users_with(self.steps.selections[1])?;
        } else if let Some(counter) = &mut self.counter {
            let second_selection = self.steps.selections[1];
            if self.start_counting == StartCounting::AllUsers {
                counter.add_users(&self.steps, users.clone(), self.bitmap_counter.as_mut())?;
                users.retain_users_with(second_selection)?;
            } else if self.start_counting == StartCounting::UsersWithoutChains || !has_large_users(&users) {
                let mut chain_users = users.clone();
                let other_users = chain_users.split_off_users_without(second_selection)?;
                // A minority is not worth a pass and a table of groups of its own.
                if other_users.len() > chain_users.len() {
                    counter.add_users(&self.steps, other_users, self.bitmap_counter.as_mut())?;
                    users = chain_users;
                }
            }
        }
        let counter_bytes = self.counter.as_ref().map_or(0, StartCounter::memory_bytes);
        self.chains.scan_set(users, &|byte_count| check_memory(counter_bytes + byte_count))
    }

    fn scan_batch(&mut self, mut batch: UserBatch, check_memory: MemoryCheck) -> Result<(), ScanError> {
        if let Some(counter) = self.counter.as_mut().filter(|_| self.start_counting == StartCounting::AllUsers) {
            counter.add_batch(&self.steps, &mut batch);
        }
        self.find_chains(batch, check_memory)
    }

    fn memory_bytes(&self) -> usize {
        self.chains.memory_bytes() + self.counter.as_ref().map_or(0, StartCounter::memory_bytes)
    }

    fn finish(self, output: &mut GroupSums) {
        self.chains.finish(output);
        if let Some(BitmapCounter { grouper, user_counts }) = self.bitmap_counter {
            grouper.add_rows_to_sums(&user_counts[..grouper.group_count()], 1, output);
        }
        match self.counter {
            Some(StartCounter::First { grouper, user_counts }) => grouper.add_rows_to_sums(&user_counts, 1, output),
            Some(StartCounter::Each(counter)) => counter.finish(output),
            None => {}
        }
    }
}
