//! Finds the periods in which users return without reading their rows: each entry of a section has a cached set of the
//! periods of its rows.

use std::ops::Range;

use fearless_simd::{Level, dispatch};
use userseq_model::Timestamp;
use userseq_model::query::Interval;
use userseq_storage::{PackedColumn, Section, StorageError, SummaryKey};

use crate::calendar::{find_ordinal, get_period_start};
use crate::scan::{EventFinder, NEVER, Probes, WORD_BITS, iter_bits, simd};

/// The most periods of a set.
pub(super) const MAX_SET_PERIODS: usize = u64::BITS as usize - 1;
/// The most periods of a grid. The sections that have later rows are read.
const MAX_GRID_PERIODS: i32 = 1024;

/// Consecutive periods. Unlike those of a [`Calendar`](crate::calendar::Calendar), they cover whole sections, so queries
/// of different ranges divide a section alike.
pub(super) struct PeriodGrid {
    first_ordinal: i32,
    /// The start of each period, and the end of the last.
    starts: Vec<Timestamp>,
}

/// The periods of each entry of one section.
pub(super) struct PeriodSets<'a> {
    /// The index in the grid of the period of the lowest bit.
    first_period: usize,
    sets: &'a [u64],
}

impl PeriodGrid {
    /// Covers the sections within `data_times` that end at or after `min_time`, if they are short enough for a set.
    pub fn new(
        interval: Interval,
        timezone: &jiff::tz::TimeZone,
        (first_time, last_time): (Timestamp, Timestamp),
        min_time: Timestamp,
    ) -> Self {
        let find_ordinal = |time: Timestamp| find_ordinal(interval, timezone, time);
        let first_ordinal = find_ordinal(min_time.clamp(first_time, last_time)) - MAX_SET_PERIODS as i32;
        let first_ordinal = first_ordinal.max(find_ordinal(first_time));
        let ordinals = first_ordinal..=(find_ordinal(last_time) + 1).min(first_ordinal + MAX_GRID_PERIODS);
        Self { first_ordinal, starts: ordinals.map(|ordinal| get_period_start(interval, timezone, ordinal)).collect() }
    }

    /// Returns the sets of each source of `returns`, unless one is filtered, or has too many periods or summaries.
    pub fn read_sets<'a>(&self, returns: &EventFinder<'a>) -> Result<Option<Vec<PeriodSets<'a>>>, StorageError> {
        let periods = returns
            .iter_sources()
            .map(|source| self.find_periods(source.section).filter(|_| source.test.accepts_all()));
        let Some(periods) = periods.collect::<Option<Vec<_>>>() else { return Ok(None) };
        let sets = returns.iter_sources().zip(periods).map(|(source, periods)| {
            let (starts, offsets) = (&self.starts[periods.start..=periods.end], source.section.user_offsets()?);
            let key = SummaryKey::Periods { boundaries: starts[1..periods.len()].to_vec() };
            let sets =
                source.section.request_summary(key, 1, || Ok(compute_sets(&source.timestamps, &offsets, starts)))?;
            Ok(sets.map(|sets| PeriodSets { first_period: periods.start, sets }))
        });
        sets.collect()
    }

    fn find_periods(&self, section: Section) -> Option<Range<usize>> {
        let count_starts = |time: Timestamp| self.starts.partition_point(|start| *start <= time);
        let periods = count_starts(section.time_range().0).checked_sub(1)?..count_starts(section.time_range().1);
        (periods.end < self.starts.len() && periods.len() <= MAX_SET_PERIODS).then_some(periods)
    }

    /// Returns for each user of `probes` a bit for each period from that of their start, set if they return in it. The
    /// times of a probe must end at the start. `members` lists the users, and `ordinals` the periods of their starts.
    /// `sets` are those of `returns`, which must have no event of the type of a start.
    pub fn find_returns(
        &self,
        (returns, sets): (&EventFinder, &[PeriodSets]),
        (members, ordinals): (&[u32], &[i32]),
        probes: &mut Probes,
    ) -> Vec<u64> {
        let (mut occupied, mut cohorts) = (vec![0u64; probes.min_times.len()], vec![0; probes.min_times.len()]);
        for (user, ordinal) in members.iter().map(|user| *user as usize).zip(ordinals) {
            cohorts[user] = (ordinal - self.first_ordinal) as u32;
            probes.min_times[user] = std::mem::replace(&mut probes.max_times[user], NEVER);
        }
        returns.visit_entries(
            probes,
            #[inline(always)]
            |source_index, user, entry| {
                let PeriodSets { first_period, sets } = sets[source_index];
                let shift = cohorts[user].wrapping_sub(first_period as u32);
                occupied[user] |= sets[entry].unbounded_shr(shift) | sets[entry].unbounded_shl(shift.wrapping_neg());
            },
        );
        // A return in the period of the start counts only if it is not before that.
        for user in members.iter().map(|user| *user as usize) {
            probes.max_times[user] = self.starts.get(cohorts[user] as usize + 1).map_or(NEVER, |end_time| end_time - 1);
            probes.users[user / WORD_BITS] &= !((!occupied[user] & 1) << (user % WORD_BITS));
        }
        returns.find_times::<true>(probes);
        probes.users.iter_mut().zip(&probes.found_users).for_each(|(users, found_users)| *users &= !found_users);
        iter_bits(&probes.users).for_each(|user| occupied[user] &= !1);
        occupied
    }
}

/// Returns the set of each entry. `starts` has the start of each period of the rows, and the end of the last.
fn compute_sets(timestamps: &PackedColumn, row_offsets: &PackedColumn, starts: &[Timestamp]) -> Vec<u64> {
    let (mut sets, mut first_period) = (vec![0; row_offsets.len() - 1], 0);
    let periods = Vec::from_iter(starts.windows(2).map(|times| times[0]..times[1]));
    for periods in periods.chunk_by(|left, right| left.end - left.start == right.end - right.start) {
        let (times, length) = (periods[0].start..periods[periods.len() - 1].end, periods[0].end - periods[0].start);
        // A date that the time zone skipped is an empty period.
        if length > 0 {
            dispatch!(Level::new(), simd => for (entry, set) in sets.iter_mut().enumerate() {
                let rows = row_offsets.get_offset_range(entry..entry + 1);
                let bits = simd::find_packed_periods(simd, timestamps, rows.clone(), times.start, &periods[0]);
                let bits = bits.unwrap_or_else(|| {
                    let row_times = timestamps.iter_range(rows).filter(|time| times.contains(time));
                    row_times.fold(0, |bits, time| bits | 1 << ((time - times.start) / length))
                });
                *set |= (bits & ((1 << periods.len()) - 1)) << first_period;
            });
        }
        first_period += periods.len();
    }
    sets
}
