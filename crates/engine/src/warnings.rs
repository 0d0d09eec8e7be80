//! The remarks on a valid query whose answer may not be what its author meant.
//!
//! Invariant: a node's [`Observations`] come from the metadata of its runs, so scans do no work for them.

use std::collections::BTreeSet;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use userseq_model::query::{Analysis, Derivation, FIRST_DERIVED_INDEX, Field, Matcher, Predicate, StepOrder};
use userseq_model::{HashRange, Query, Value};
use userseq_storage::Snapshot;

use crate::ScanError;

/// Event types in ascending order. `None` stands for all.
type EventTypes<'a> = Option<Rc<[&'a str]>>;

/// What some users' events have, of that which a query names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Observations {
    event_types: BTreeSet<String>,
    /// The indexes in [`list_property_uses`] of those for which an event has a value.
    property_uses: BTreeSet<usize>,
}

impl Observations {
    /// `is_stored_type` says whether the dictionary of any run of `inputs` has a type.
    pub fn collect(
        query: &Query,
        inputs: &[(Snapshot, HashRange)],
        is_stored_type: impl Fn(&String) -> bool,
    ) -> Result<Self, ScanError> {
        let candidates =
            sort_types(list_event_types(query).into_iter().filter(|name| is_stored_type(name)).map(String::as_str));
        let event_types = Snapshot::find_event_types(inputs, Some(&candidates), None, candidates.len())?;
        let mut property_uses = BTreeSet::new();
        for (index, usage) in list_property_uses(query).iter().enumerate() {
            if !Snapshot::find_event_types(inputs, usage.event_types.as_deref(), Some(usage.property_index), 1)?
                .is_empty()
            {
                property_uses.insert(index);
            }
        }
        Ok(Self { event_types, property_uses })
    }

    pub fn merge(&mut self, other: Self) {
        self.event_types.extend(other.event_types);
        self.property_uses.extend(other.property_uses);
    }

    /// Returns the warnings about what the events lack, if these are the observations of all users.
    pub fn list_warnings(&self, query: &Query) -> Vec<String> {
        let mut unknown_types = list_event_types(query);
        unknown_types.retain(|name| !self.event_types.contains(*name));
        let mut warnings =
            Vec::from_iter(unknown_types.iter().map(|name| format!("the dataset has no events of type {name:?}")));
        for (index, PropertyUse { name, event_types, .. }) in list_property_uses(query).into_iter().enumerate() {
            let subject = match event_types.as_deref() {
                _ if self.property_uses.contains(&index) => continue,
                Some(names) if names.iter().all(|name| unknown_types.contains(&(*name).to_owned())) => continue,
                Some([event_type]) => format!("no event of type {event_type:?}"),
                Some(event_types) => format!("no event of the types {event_types:?}"),
                None => "no event".to_owned(),
            };
            warnings.push(format!("{subject} has the property {name:?}, so it is null in all of them"));
        }
        warnings
    }
}

/// Returns the warnings of `query` that depend on no event.
pub(crate) fn list_query_warnings(query: &Query) -> Vec<String> {
    let mut warnings = describe_summed_columns(query);
    let describe = |name| format!("{name:?} is the property, which hides the table's column of that name");
    warnings.extend(query.hiding_properties.iter().map(describe));
    if query.is_first_time && !query.breakdown.iter().all(|field| is_user_attribute(query, field)) {
        let warning = "first_time selects each user's first match of all, not the first in each group of breakdown";
        warnings.push(warning.to_owned());
    }
    warnings
}

fn list_event_types(query: &Query) -> BTreeSet<&String> {
    query.list_matchers().into_iter().flat_map(|matcher| matcher.event_types.iter().flatten()).collect()
}

fn describe_summed_columns(query: &Query) -> Vec<String> {
    let (fields, unit) = match &query.analysis {
        Analysis::Count(count) => (Vec::from_iter(count.sum.iter().chain(&count.measures)), "event"),
        Analysis::Attribution(attribution) => (Vec::from_iter(&attribution.value), "conversion"),
        _ => return Vec::new(),
    };
    let columns =
        fields.into_iter().filter(|field| find_derivation(query, field).and_then(Derivation::find_table).is_some());
    let describe = |name| format!("{name:?} is summed once per {unit}, not once per row of its table");
    BTreeSet::from_iter(columns.map(|field| &field.name)).into_iter().map(describe).collect()
}

fn find_derivation<'a>(query: &'a Query, field: &Field) -> Option<&'a Derivation> {
    Some(&query.derived_fields[field.property_index?.checked_sub(FIRST_DERIVED_INDEX)?].derivation)
}

/// Returns the stored property, user attribute or `event_type` that `field` is a function of. Null in it stays null.
fn find_source_field<'a>(query: &'a Query, field: &'a Field) -> &'a Field {
    match find_derivation(query, field) {
        Some(
            Derivation::Lookup { key: source, .. }
            | Derivation::Extract { source, .. }
            | Derivation::Buckets { source, .. },
        ) => find_source_field(query, source),
        Some(Derivation::UserAttribute { .. }) | None => field,
    }
}

fn is_user_attribute(query: &Query, field: &Field) -> bool {
    find_derivation(query, find_source_field(query, field)).is_some()
}

/// A stored property, and the types of the events from which a query reads it.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct PropertyUse<'a> {
    name: &'a str,
    property_index: usize,
    event_types: EventTypes<'a>,
}

fn list_property_uses(query: &Query) -> BTreeSet<PropertyUse<'_>> {
    let mut reads = list_analysis_reads(query);
    for matcher in query.list_root_matchers() {
        add_condition_reads(matcher, &None, &mut reads);
    }
    let resolve_read = |(field, event_types)| {
        let Field { name, property_index, .. } = find_source_field(query, field);
        Some(PropertyUse {
            name,
            property_index: property_index.filter(|index| *index < FIRST_DERIVED_INDEX)?,
            event_types,
        })
    };
    reads.into_iter().filter_map(resolve_read).collect()
}

/// Returns the fields that `query` reads outside its conditions.
fn list_analysis_reads(query: &Query) -> Vec<(&Field, EventTypes<'_>)> {
    fn pair_fields<'a>(
        fields: impl IntoIterator<Item = &'a Field>,
        matchers: impl IntoIterator<Item = &'a Matcher> + Clone,
    ) -> impl Iterator<Item = (&'a Field, EventTypes<'a>)> {
        let pair_field =
            move |field| matchers.clone().into_iter().map(move |matcher| (field, find_matched_types(matcher)));
        fields.into_iter().flat_map(pair_field)
    }
    let breakdown = query.breakdown.iter();
    match &query.analysis {
        Analysis::Count(count) => {
            pair_fields(breakdown.chain(&count.sum).chain(&count.measures), [&count.events]).collect()
        }
        Analysis::Frequency(frequency) => pair_fields(breakdown, [&frequency.events]).collect(),
        Analysis::Retention(retention) => pair_fields(breakdown, [&retention.start]).collect(),
        Analysis::Funnel(funnel) => {
            let grouping_steps = match funnel.order {
                StepOrder::Any => &funnel.steps[..],
                _ => &funnel.steps[funnel.breakdown_step_index..][..1],
            };
            let held_reads = funnel
                .hold_constant
                .iter()
                .flat_map(|hold| pair_fields([&hold.field], &funnel.steps[hold.step_indexes.clone()]));
            pair_fields(breakdown, grouping_steps).chain(held_reads).collect()
        }
        Analysis::Attribution(attribution) => {
            let touches = attribution.touches.iter().map(|touch| &touch.matcher);
            let (touch_fields, conversion_fields) = attribution.split_breakdown(&query.breakdown);
            let conversion_fields = conversion_fields.iter().chain(&attribution.value).chain(&attribution.match_field);
            pair_fields(touch_fields.iter().chain(&attribution.match_field), touches)
                .chain(pair_fields(conversion_fields, [&attribution.conversion]))
                .collect()
        }
        Analysis::Paths(paths) => {
            vec![(&paths.label, unite_types([&paths.anchor, &paths.events].into_iter().chain(&paths.end)))]
        }
        Analysis::Users(_) | Analysis::Timeline(_) => Vec::new(),
    }
}

/// `outer_types` are those of the matcher that `matcher` is an alternative of.
fn add_condition_reads<'a>(
    matcher: &'a Matcher,
    outer_types: &EventTypes<'a>,
    reads: &mut Vec<(&'a Field, EventTypes<'a>)>,
) {
    let event_types = intersect_types(find_matched_types(matcher), outer_types.clone());
    reads.extend(matcher.conditions.iter().map(|condition| (&condition.field, event_types.clone())));
    for alternative in &matcher.alternatives {
        add_condition_reads(alternative, &event_types, reads);
    }
}

/// Returns the types that `matcher` is limited to by `event`, by `eq` or `in` on `event_type`, and by its alternatives.
fn find_matched_types(matcher: &Matcher) -> EventTypes<'_> {
    let named_types = matcher.event_types.as_ref().map(|names| sort_types(names.iter().map(String::as_str)));
    let tested_types = matcher.conditions.iter().map(|condition| match &condition.predicate {
        Predicate::In(values) if condition.field.property_index.is_none() => Some(sort_types(
            values.iter().filter_map(|value| if let Value::String(name) = value { Some(&**name) } else { None }),
        )),
        _ => None,
    });
    let alternative_types = unite_types(&matcher.alternatives).filter(|_| !matcher.alternatives.is_empty());
    tested_types.chain([alternative_types]).fold(named_types, intersect_types)
}

fn unite_types<'a>(matchers: impl IntoIterator<Item = &'a Matcher>) -> EventTypes<'a> {
    let lists: Vec<_> = matchers.into_iter().map(find_matched_types).collect::<Option<_>>()?;
    Some(sort_types(lists.iter().flat_map(|names| names.iter().copied())))
}

fn intersect_types<'a>(left: EventTypes<'a>, right: EventTypes<'a>) -> EventTypes<'a> {
    match (left, right) {
        (Some(left), Some(right)) => {
            Some(left.iter().copied().filter(|name| right.binary_search(name).is_ok()).collect())
        }
        (left, right) => left.or(right),
    }
}

fn sort_types<'a>(names: impl Iterator<Item = &'a str>) -> Rc<[&'a str]> {
    BTreeSet::from_iter(names).into_iter().collect()
}
