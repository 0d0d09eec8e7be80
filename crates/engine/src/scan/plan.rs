//! Everything about a scan that is computed once per node, before any user is read.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use userseq_model::query::{Field, Interval, Matcher};
use userseq_model::{HashRange, PropertyType, Query, Schema, Timestamp};
use userseq_storage::{RunView, Snapshot, StorageError};

use super::IdSet;
use super::conditions::matcher::{ConditionPlan, MatcherPlan};
use super::numbers::NumberCoding;
use super::occupied_times::find_occupied_times;
use crate::calendar::Calendar;
use crate::dictionary::{CodeMap, DictionaryCache, SharedDictionary};
use crate::{ScanControl, ScanError};

/// What an analysis reads.
#[derive(Default)]
pub(crate) struct Reads {
    /// The kinds of events; [`User::get_series`](super::User::get_series) takes an index into them.
    pub selections: Vec<Selection>,
    /// A field on whose value the analysis joins events.
    pub key: Option<Field>,
    /// A field whose values the analysis sums or reports.
    pub operand: Option<Field>,
    /// Further numeric fields, which a source holds after the breakdown and the key.
    pub measures: Vec<Field>,
    /// The calendar periods that the analysis uses.
    pub interval: Option<Interval>,
    /// How many periods it needs after each one that has an event in the range.
    pub later_period_count: usize,
}

/// A kind of event.
pub(crate) struct Selection {
    pub matcher: Matcher,
    /// Events that pass any of these are left out.
    pub excluded: Vec<Matcher>,
    /// The analysis reads no event outside these times, so pieces that lie outside them are dropped.
    pub times: Range<Timestamp>,
    /// Whether a user who has no such event cannot affect the result, and so need not be scanned.
    pub is_required: bool,
}

impl Selection {
    pub fn new(matcher: &Matcher, times: Range<Timestamp>) -> Self {
        Self { matcher: matcher.clone(), excluded: Vec::new(), times, is_required: false }
    }

    pub fn new_required(matcher: &Matcher, times: Range<Timestamp>) -> Self {
        Self { is_required: true, ..Self::new(matcher, times) }
    }
}

pub(crate) struct Plan {
    /// The query's `from` and `to`.
    pub range: Range<Timestamp>,
    /// The event types of all runs, in event order. The id of a type is its index plus one.
    pub event_types: Vec<String>,
    pub breakdown: Vec<FieldPlan>,
    pub key: Option<FieldPlan>,
    pub operand: Option<FieldPlan>,
    pub measures: Vec<FieldPlan>,
    pub calendar: Option<Calendar>,
    pub(super) inputs: Vec<(Snapshot, HashRange)>,
    /// Those that have times of some selection. The dictionaries of the others are never read.
    pub(super) runs: Vec<RunPlan>,
    data_times: Option<(Timestamp, Timestamp)>,
    /// The selections of the analysis, then one for each user filter.
    pub(super) selections: Vec<SelectionPlan>,
    pub(super) required_selections: Vec<usize>,
    /// The match counts that each user filter accepts.
    pub(super) user_filter_counts: Vec<RangeInclusive<u64>>,
}

pub(super) struct RunPlan {
    pub view: RunView,
    pub input_index: usize,
    /// The users to read from this run.
    pub hash_range: HashRange,
    /// Maps the run's type codes to type ids.
    pub type_ids: Vec<u32>,
}

#[derive(Clone)]
pub(crate) struct FieldPlan {
    pub property_type: PropertyType,
    /// Unused for text.
    pub numbers: NumberCoding,
    /// `None` for `event_type`.
    pub(super) property_index: Option<usize>,
    /// The strings of a text field.
    dictionary: Option<SharedDictionary>,
    id_count: Option<usize>,
    /// For a text property, one per run.
    pub(super) code_maps: Vec<Arc<CodeMap>>,
}

pub(crate) struct SelectionPlan {
    pub matcher: MatcherPlan,
    pub excluded: Vec<MatcherPlan>,
    pub times: Range<Timestamp>,
}

impl FieldPlan {
    /// Returns the strings that the ids of a text field stand for.
    pub fn dictionary(&self) -> Option<&SharedDictionary> {
        self.dictionary.as_ref()
    }

    /// Returns a bound on the ids of a text field, unless some of its runs are translated on demand.
    pub fn id_count(&self) -> Option<usize> {
        self.id_count
    }

    /// Returns whether the field is text whose ids, and codes in every run, are below [`IdSet::BITS`].
    pub fn fits_id_set(&self) -> bool {
        let fits = |count: usize| count <= IdSet::BITS as usize;
        self.id_count().is_some_and(fits) && self.code_maps.iter().all(|ids| fits(ids.code_count()))
    }

    pub fn is_same_field(&self, other: &Self) -> bool {
        self.property_index == other.property_index
    }
}

impl Plan {
    pub fn new(
        query: &Query,
        schema: &Schema,
        mut reads: Reads,
        inputs: &[(Snapshot, HashRange)],
        dictionaries: &DictionaryCache,
    ) -> Result<Self, StorageError> {
        let filter_selections = query.user_filters.iter().map(|filter| Selection {
            is_required: *filter.counts.start() > 0,
            ..Selection::new(&filter.matcher, filter.range.clone())
        });
        reads.selections.extend(filter_selections);
        let is_read = |view: &RunView| {
            let ((first_time, last_time), mut selections) = (view.run().time_range(), reads.selections.iter());
            selections.any(|selection| first_time < selection.times.end && last_time >= selection.times.start)
        };
        let (event_types, runs) = plan_runs(schema, inputs, is_read);
        let (first_time, last_time) = join_time_ranges(iter_views(inputs).map(|(_, view, _)| view)).unwrap_or_default();
        let mut planner = Planner {
            runs: &runs,
            event_types: &event_types,
            dictionaries,
            fields: Vec::new(),
            conditions: Vec::new(),
        };
        let build_calendar = |interval| {
            let occupied_times = find_occupied_times(&runs, &query.range)?;
            Ok::<_, StorageError>(Calendar::new(
                interval,
                &query.timezone,
                first_time..=last_time,
                &occupied_times,
                reads.later_period_count,
            ))
        };
        Ok(Self {
            range: query.range.clone(),
            breakdown: query.breakdown.iter().map(|field| planner.plan_field(field)).collect::<Result<_, _>>()?,
            key: reads.key.map(|field| planner.plan_field(&field)).transpose()?,
            operand: reads.operand.map(|field| planner.plan_field(&field)).transpose()?,
            measures: reads.measures.iter().map(|field| planner.plan_field(field)).collect::<Result<_, _>>()?,
            calendar: reads.interval.map(build_calendar).transpose()?,
            selections: reads.selections.iter().map(|selection| planner.plan_selection(selection)).collect(),
            required_selections: (0..reads.selections.len())
                .filter(|index| reads.selections[*index].is_required)
                .collect(),
            user_filter_counts: query.user_filters.iter().map(|filter| filter.counts.clone()).collect(),
            inputs: inputs.to_vec(),
            data_times: join_time_ranges(runs.iter().map(|run| &run.view)),
            event_types,
            runs,
        })
    }

    /// Returns the snapshots, each with the users to read from it.
    pub fn inputs(&self) -> &[(Snapshot, HashRange)] {
        &self.inputs
    }

    /// Iterates over the fields in the order in which a source holds them.
    pub(super) fn iter_fields(&self) -> impl Iterator<Item = &FieldPlan> {
        self.breakdown.iter().chain(&self.key).chain(&self.measures).chain(&self.operand)
    }

    /// Returns whether the selections `left` and `right` both accept some event type, so may share an event.
    pub fn may_overlap(&self, left: usize, right: usize) -> bool {
        (1..=self.event_types.len() as u32)
            .any(|type_id| self.accepts_type(left, type_id) && self.accepts_type(right, type_id))
    }

    /// Returns the id of the type `type_code` of the run `run_index`.
    pub fn get_type_id(&self, run_index: usize, type_code: u32) -> u32 {
        self.runs[run_index].type_ids[type_code as usize]
    }

    pub fn accepts_type(&self, selection_index: usize, type_id: u32) -> bool {
        self.selections[selection_index].matcher.accepts_type[type_id as usize]
    }

    /// Returns the earliest and the latest time of the scanned runs.
    pub fn find_data_times(&self) -> Option<(Timestamp, Timestamp)> {
        self.data_times
    }

    /// Returns the number of rows of the scanned runs, which bounds the number of events.
    pub fn count_rows(&self) -> usize {
        self.runs.iter().map(|run| run.view.run().event_count()).sum()
    }

    /// Returns the number of rows of the scanned runs that have a type of the selection `selection_index`.
    pub fn count_selected_rows(&self, selection_index: usize) -> usize {
        let count_run_rows = |run: &RunPlan| {
            let type_codes = (0..).zip(&run.type_ids).filter(|(_, id)| self.accepts_type(selection_index, **id));
            type_codes.map(|(code, _)| run.view.run().count_type_rows(code)).sum::<usize>()
        };
        self.runs.iter().map(count_run_rows).sum()
    }

    /// Estimates, from the largest run, the share of the entries that the indexes leave to the selection `selection_index`.
    pub fn estimate_entry_share(&self, selection_index: usize, control: &ScanControl) -> Result<f64, ScanError> {
        let runs = self.runs.iter().map(|run| run.view.run()).enumerate();
        let Some((run_index, run)) = runs.max_by_key(|(_, run)| run.event_count()) else { return Ok(1.0) };
        self.selections[selection_index].matcher.estimate_entry_share(&run.open_reader(), run_index, control)
    }

    /// Returns whether the scan covers the whole hash space.
    pub fn has_all_users(&self) -> bool {
        self.inputs.iter().map(|(_, hash_range)| hash_range.width()).sum::<u128>() == HashRange::FULL.width()
    }
}

fn join_time_ranges<'a>(views: impl Iterator<Item = &'a RunView>) -> Option<(Timestamp, Timestamp)> {
    views.map(|view| view.run().time_range()).reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))
}

/// Iterates over the runs that have users of `inputs`, each with the index of its input and those users.
fn iter_views(inputs: &[(Snapshot, HashRange)]) -> impl Iterator<Item = (usize, &RunView, HashRange)> {
    inputs.iter().enumerate().flat_map(|(input_index, (snapshot, input_range))| {
        assert!(snapshot.hash_range().covers(*input_range), "the snapshot does not hold the hash range {input_range}");
        snapshot
            .runs()
            .iter()
            .filter_map(move |view| Some((input_index, view, view.hash_range().intersect(*input_range)?)))
    })
}

/// Returns the event types of all runs, and the runs that pass `is_read`.
fn plan_runs(
    schema: &Schema,
    inputs: &[(Snapshot, HashRange)],
    is_read: impl Fn(&RunView) -> bool,
) -> (Vec<String>, Vec<RunPlan>) {
    let (mut runs, mut names, mut last_names) = (Vec::new(), BTreeSet::<&String>::new(), &[][..]);
    for (input_index, view, hash_range) in iter_views(inputs) {
        // A long history has thousands of runs, most with the same types.
        if view.run().event_types() != last_names {
            last_names = view.run().event_types();
            names.extend(last_names);
        }
        if is_read(view) {
            runs.push(RunPlan { view: view.clone(), input_index, hash_range, type_ids: Vec::new() });
        }
    }
    let mut event_types: Vec<String> = names.into_iter().cloned().collect();
    event_types.sort_by(|left, right| schema.compare_event_types(left, right));
    let type_ids: foldhash::HashMap<&String, u32> = event_types.iter().zip(1..).collect();
    for run in &mut runs {
        run.type_ids = run.view.run().event_types().iter().map(|name| type_ids[name]).collect();
    }
    (event_types, runs)
}

struct Planner<'a> {
    runs: &'a [RunPlan],
    event_types: &'a [String],
    dictionaries: &'a DictionaryCache,
    /// The fields planned so far, so that every use of a field sees the same ids.
    fields: Vec<FieldPlan>,
    conditions: Vec<Arc<ConditionPlan>>,
}

impl Planner<'_> {
    fn plan_field(&mut self, field: &Field) -> Result<FieldPlan, StorageError> {
        let &Field { property_index, property_type, .. } = field;
        if let Some(plan) = self.fields.iter().find(|plan| plan.property_index == property_index) {
            return Ok(plan.clone());
        }
        let (dictionary, code_maps) = match property_index {
            None => {
                let dictionary = SharedDictionary::default();
                self.event_types.iter().for_each(|name| _ = dictionary.write().intern(name));
                (Some(dictionary), Vec::new())
            }
            Some(_) if property_type == PropertyType::String => {
                let runs = self.runs.iter().map(|run| run.view.run());
                let (dictionary, code_maps) = self.dictionaries.translate_runs(field, runs)?;
                (Some(dictionary), code_maps)
            }
            Some(_) => (None, Vec::new()),
        };
        let has_all_ids = code_maps.iter().all(|code_map| code_map.get_ids().is_some());
        let id_count = dictionary.as_ref().filter(|_| has_all_ids).map(|strings| strings.read().entries().len() + 1);
        let runs = self.runs.iter().map(|run| &**run.view.run());
        let numbers = NumberCoding::choose(property_index.unwrap_or_default(), property_type, runs);
        let plan = FieldPlan { property_type, numbers, property_index, dictionary, id_count, code_maps };
        self.fields.push(plan.clone());
        Ok(plan)
    }

    fn plan_selection(&mut self, selection: &Selection) -> SelectionPlan {
        let mut plan_matcher =
            |matcher| MatcherPlan::new(matcher, self.event_types, self.runs.len(), &mut self.conditions);
        SelectionPlan {
            matcher: plan_matcher(&selection.matcher),
            excluded: selection.excluded.iter().map(plan_matcher).collect(),
            times: selection.times.clone(),
        }
    }
}
