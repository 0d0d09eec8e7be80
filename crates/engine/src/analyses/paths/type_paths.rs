//! Counts the default paths, whose label is the event type and whose repeats are collapsed, without following them.
//!
//! The section of an anchor caches the [`Steps`] of each row within its block. Those are the user's path unless another
//! block has an event of the user among them, which leaves that user to the general walk.

use std::sync::Arc;

use foldhash::HashMap;
use userseq_model::query::Paths;
use userseq_storage::{Block, Section, StorageError, SummaryKey};

use super::adjacent_types::{MAX_TYPE_COUNT, STEP_BITS, STEP_COUNT, Steps, summarize_steps};
use super::counts::PathCounts;
use super::{ANCHOR, EVENTS};
use crate::scan::simd::prefetch_address;
use crate::scan::{EventFinder, Plan, Probes, Source, UserSet, WORD_BITS, iter_bits};

/// A summary takes eight bytes for each anchor, so those may be only one in this many rows of their block.
const MIN_ROWS_PER_ANCHOR: usize = 8;
/// A query that has no anchor for one in this many entries of a section gains too little from its summary.
const MAX_ENTRIES_PER_ANCHOR: usize = 32;
/// A block of at most this many rows is summarised for its first query, whatever its anchors.
const MAX_SMALL_BLOCK_ROWS: usize = 1 << 14;
/// Summarising this many rows of a block costs as much as following the path of one user.
const SUMMARIZED_ROWS_PER_PATH: usize = 32;

#[derive(Clone)]
pub(super) struct TypePaths {
    plan: Arc<Plan>,
    depth: usize,
    window: i64,
    probes: Probes,
}

/// The summaries of the section of one source of anchors.
struct AnchorSteps<'a> {
    summaries: &'a [u64],
    /// Those that the steps refer to.
    type_ids: Vec<u32>,
    /// The users of each list of steps.
    user_counts: HashMap<u32, u32>,
}

impl TypePaths {
    /// Returns nothing if `paths` has other options.
    pub fn new(plan: &Arc<Plan>, paths: &Paths) -> Option<Self> {
        // Every field is named, so that a new option does not compile until it is accounted for.
        let Paths {
            anchor: _,
            direction: _,
            ref events,
            ref label,
            depth: depth @ 1..=STEP_COUNT,
            window,
            collapse_repeats: true,
            end: None,
            idle_gap: None,
            flow_label_count: _,
        } = *paths
        else {
            return None;
        };
        let is_supported =
            label.property_index.is_none() && events.conditions.is_empty() && events.alternatives.is_empty();
        is_supported.then(|| Self { plan: plan.clone(), depth, window, probes: Probes::default() })
    }

    /// Adds paths of `users` to `counts`, with the label of each type id, and returns the users that it has left out.
    pub fn count_paths<'a, const IS_FORWARD: bool>(
        &mut self,
        users: &UserSet<'a>,
        type_labels: &[u32],
        counts: &mut PathCounts,
    ) -> Result<UserSet<'a>, StorageError> {
        let [anchors, events] = [ANCHOR, EVENTS].map(|selection| users.create_finder(selection));
        let sources = Vec::from_iter(anchors.iter_sources().zip(anchors.iter_block_indexes()));
        let mut source_steps = Vec::new();
        for &(source, block_index) in &sources {
            let mut block_sources = events.iter_sources().zip(events.iter_block_indexes());
            let has_hidden_rows =
                block_sources.any(|(source, index)| index == block_index && !source.test.accepts_all());
            let is_needed = !has_hidden_rows && users.len() * MAX_ENTRIES_PER_ANCHOR >= source.section.entry_count();
            let steps = is_needed.then(|| self.request_steps::<IS_FORWARD>(users.get_block(block_index), source));
            source_steps.push(steps.transpose()?.flatten());
        }
        if source_steps.iter().all(Option::is_none) {
            return Ok(users.clone());
        }
        let mut other_users = users.create_empty();
        for words in users.iter_words() {
            self.probes.assign(words, &self.plan.range);
            anchors.find_events::<true>(&mut self.probes);
            let mut uncounted_users = self.probes.found_users.clone();
            let mut anchor_rows = vec![Vec::new(); sources.len()];
            for user in iter_bits(&uncounted_users) {
                anchor_rows[self.probes.get_source_index(user)]
                    .push((user, anchors.get_event::<true>(&self.probes, user).row));
            }
            for ((steps, anchor_rows), (_, block_index)) in source_steps.iter_mut().zip(anchor_rows).zip(&sources) {
                if let Some(steps) = steps.as_mut().filter(|_| !anchor_rows.is_empty()) {
                    self.count_steps::<IS_FORWARD>(steps, &anchor_rows, (&events, *block_index));
                    uncounted_users.iter_mut().zip(&self.probes.users).for_each(|(users, counted)| *users &= !counted);
                }
            }
            other_users.insert_words(words, &uncounted_users);
        }
        let mut path = Vec::new();
        for (steps, (source, _)) in source_steps.into_iter().zip(sources) {
            let Some(AnchorSteps { type_ids, user_counts, .. }) = steps else { continue };
            for (types, user_count) in user_counts {
                let numbers = (0..self.depth).map(|step| types as usize >> (step * STEP_BITS) & MAX_TYPE_COUNT);
                let step_types = numbers.map_while(|number| Some(type_ids[number.checked_sub(1)?]));
                path.splice(
                    ..,
                    [source.type_id].into_iter().chain(step_types).map(|type_id| type_labels[type_id as usize]),
                );
                counts.add_path(&path, user_count);
            }
        }
        Ok(other_users)
    }

    /// Returns the summaries for `anchors`, which are in `block`, if they are cached or due.
    fn request_steps<'a, const IS_FORWARD: bool>(
        &self,
        block: Block<'a>,
        anchors: &Source<'a>,
    ) -> Result<Option<AnchorSteps<'a>>, StorageError> {
        let (info, is_small) = (block.info(), block.info().event_count <= MAX_SMALL_BLOCK_ROWS);
        // A block of one user is a slice of a bot, whose path needs one row.
        if !is_small && (anchors.section.row_count() * MIN_ROWS_PER_ANCHOR > info.event_count || info.user_count == 1) {
            return Ok(None);
        }
        let sections =
            block.sections().map(|section| (self.plan.get_type_id(anchors.run_index, section.type_code()), section));
        let sections = sections.filter(|(type_id, _)| self.plan.accepts_type(EVENTS, *type_id));
        let mut sections = Vec::from_iter(sections.take(MAX_TYPE_COUNT + 1));
        sections.sort_by_key(|(type_id, _)| *type_id);
        let (type_ids, sections): (Vec<u32>, Vec<Section>) = sections.into_iter().unzip();
        let anchor_index = type_ids.iter().position(|type_id| *type_id == anchors.type_id);
        let Some(anchor_index) = anchor_index.filter(|_| type_ids.len() <= MAX_TYPE_COUNT) else { return Ok(None) };
        let type_codes = sections.iter().map(Section::type_code).collect();
        // A block is summarised once its queries have cost that much. Blocks take turns, so no query pays for many.
        let payback_count = 1 + info.event_count / (SUMMARIZED_ROWS_PER_PATH * anchors.section.entry_count());
        let min_request_count = 1 + payback_count + (info.last_hash % payback_count as u64) as usize;
        let summaries = anchors.section.request_summary(
            SummaryKey::AdjacentTypes { type_codes, is_forward: IS_FORWARD },
            if is_small { 1 } else { min_request_count },
            || summarize_steps::<IS_FORWARD>(&sections, anchor_index),
        )?;
        Ok(summaries.map(|summaries| AnchorSteps { summaries, type_ids, user_counts: HashMap::default() }))
    }

    /// Counts the paths from `anchor_rows`, each with its user, that lie in the block `block_index` of `events` alone.
    /// It leaves the users of those in [`Probes::users`].
    fn count_steps<const IS_FORWARD: bool>(
        &mut self,
        steps: &mut AnchorSteps,
        anchor_rows: &[(usize, usize)],
        (events, block_index): (&EventFinder, usize),
    ) {
        let (probes, mut paths) = (&mut self.probes, Vec::with_capacity(anchor_rows.len()));
        probes.users.fill(0);
        anchor_rows.iter().for_each(|(_, row)| prefetch_address(steps.summaries.as_ptr().wrapping_add(*row).cast()));
        for &(user, row) in anchor_rows {
            if let Some((types, distance)) = Steps(steps.summaries[row]).cut_path(self.depth, self.window) {
                let time = probes.max_times[user];
                (probes.min_times[user], probes.max_times[user]) =
                    if IS_FORWARD { (time, time + distance) } else { (time - distance, time) };
                probes.users[user / WORD_BITS] |= 1 << (user % WORD_BITS);
                paths.push((user, types));
            }
        }
        events.find_times_outside::<IS_FORWARD>(probes, block_index);
        probes.users.iter_mut().zip(&probes.found_users).for_each(|(users, found_users)| *users &= !found_users);
        for (user, types) in paths {
            *steps.user_counts.entry(types).or_default() +=
                (probes.users[user / WORD_BITS] >> (user % WORD_BITS) & 1) as u32;
        }
        steps.user_counts.retain(|_, user_count| *user_count > 0);
    }

    pub fn memory_bytes(&self) -> usize {
        self.probes.memory_bytes()
    }
}
