//! Collects the groups of the events of each probe, for a breakdown by one field that fits an [`IdSet`].
//!
//! A section caches the set of the codes of each entry. It spares the rows of an entry that lies within the times or has
//! no new group, and ends the reading of the others once they have given all their groups.

use fearless_simd::{Level, dispatch};
use userseq_model::query::FIRST_DERIVED_INDEX;
use userseq_storage::{StorageError, SummaryKey};

use super::spans::{CAPACITY, Span, SpanList};
use super::{EventFinder, IndexedSource, Probes};
use crate::scan::conditions::byte_codes::IdSetReader;
use crate::scan::conditions::filter::RowTest;
use crate::scan::events::source::FieldColumn;
use crate::scan::{IdSet, Plan, simd};

/// With fewer rows for each entry, reading them costs as little as reading their set.
const MIN_SUMMARIZED_ENTRY_ROWS: usize = 16;
/// How many spans ahead the codes of their rows are loaded.
const PREFETCH_DISTANCE: usize = 16;
/// The narrow codes of this many rows take about a cache line.
const PREFETCHED_ROWS: u32 = 160;

pub(crate) struct GroupReader<'f, 'a> {
    /// Those of the later events, which usually have fewer rows, come first.
    sources: Vec<GroupSource<'f, 'a>>,
}

struct GroupSource<'f, 'a> {
    indexed: &'f IndexedSource<'a>,
    reader: IdSetReader<'a>,
    /// The raw codes of each entry. It may be empty.
    code_sets: &'a [u64],
}

impl<'f, 'a> GroupReader<'f, 'a> {
    pub fn new(plan: &Plan, finder: &'f EventFinder<'a>) -> Result<Self, StorageError> {
        let property_index = plan.breakdown[0].property_index.filter(|index| *index < FIRST_DERIVED_INDEX);
        let bind_source = |indexed: &'f IndexedSource<'a>| {
            let (source, section) = (&indexed.bound.source, indexed.bound.source.section);
            let code_sets = match (property_index, &source.fields[0]) {
                (Some(property_index), &FieldColumn::Text { codes, .. })
                    if section.row_count() >= MIN_SUMMARIZED_ENTRY_ROWS * section.entry_count() =>
                {
                    section.request_summary(SummaryKey::Codes { property_index }, 1, || {
                        let (reader, mut code_sets) = (IdSetReader::for_raw_values(codes), vec![0; section.entry_count()]);
                        dispatch!(Level::new(), simd => for (entry, code_set) in code_sets.iter_mut().enumerate() {
                            *code_set = reader.read_ids(simd, indexed.bound.row_offsets.get_entry_range(entry), IdSet::MAX).into();
                        });
                        Ok(code_sets)
                    })?
                }
                _ => None,
            };
            let reader = IdSetReader::new(&source.fields[0], &source.test);
            Ok(GroupSource { indexed, reader, code_sets: code_sets.unwrap_or_default() })
        };
        Ok(Self { sources: finder.sources.iter().rev().map(bind_source).collect::<Result<_, StorageError>>()? })
    }

    /// Adds the groups of the events of each probe to its element of `groups`, until it has all its `possible_groups`.
    pub fn collect_groups(&self, probes: &mut Probes, groups: &mut [IdSet], possible_groups: &[IdSet]) {
        for source in &self.sources {
            source.indexed.visit_spans::<true>(probes, false, |probes, list, len| {
                let len = source.apply_code_sets(probes, &mut list.spans, len, (groups, possible_groups));
                let len = source.indexed.narrow_spans::<true>(probes, list, len);
                source.read_rows(probes, list, len, (groups, possible_groups));
            });
        }
    }
}

impl GroupSource<'_, '_> {
    /// Removes those of the first `len` spans that their entry decides, and returns the number of the others.
    fn apply_code_sets(
        &self,
        probes: &Probes,
        spans: &mut [Span; CAPACITY],
        len: usize,
        (groups, possible_groups): (&mut [IdSet], &[IdSet]),
    ) -> usize {
        let (is_exact, last_times) =
            (self.reader.is_exact() && !self.code_sets.is_empty(), self.indexed.bound.outer_times[1]);
        let (min_times, max_times, mut kept_count) = (&probes.min_times[..], &probes.max_times[..], 0);
        simd::vectorize(
            #[inline(always)]
            || {
                for index in 0..len {
                    let span = spans[index % CAPACITY];
                    let (user, entry_groups) = (span.user_index as usize, self.bound_groups(&span));
                    if is_exact {
                        let is_within =
                            (span.time >= min_times[user]) & (last_times.get(span.entry as usize) <= max_times[user]);
                        groups[user] |= entry_groups * IdSet::from(is_within);
                    }
                    spans[kept_count % CAPACITY] = span;
                    kept_count += usize::from(entry_groups & possible_groups[user] & !groups[user] != 0);
                }
            },
        );
        kept_count
    }

    #[inline(always)]
    fn bound_groups(&self, span: &Span) -> IdSet {
        self.reader.translate_set(self.code_sets.get(span.entry as usize).copied().unwrap_or(u64::MAX))
    }

    /// Adds the groups of the matches in the times of each of `len` spans, whose starts are narrowed, to `groups`.
    fn read_rows(
        &self,
        probes: &Probes,
        list: &mut SpanList,
        len: usize,
        (groups, possible_groups): (&mut [IdSet], &[IdSet]),
    ) {
        let (bound, timestamps, max_times) = (self.indexed.bound, self.indexed.get_timestamps(), &probes.max_times[..]);
        dispatch!(Level::new(), simd => {
            let (last_times, mut kept_count) = (bound.outer_times[1], 0);
            for index in 0..len {
                let span = list.spans[index % CAPACITY];
                list.spans[kept_count % CAPACITY] = Span { time: last_times.get(span.entry as usize), ..span };
                kept_count += usize::from(span.time <= max_times[span.user_index as usize]);
            }
            list.narrow_spans::<_, false>(simd, kept_count, timestamps, #[inline(always)] |user| max_times[user]);
            // A copy lets the compiler keep the tables in registers.
            let (spans, reader) = (&list.spans[..kept_count], self.reader.clone());
            let tested_codes = if let RowTest::ByteCodes(test) = &bound.source.test { test.codes } else { reader.codes };
            let prefetch_codes = |span: &Span| {
                for column in [&reader.codes, &tested_codes] {
                    simd::prefetch_row(column, span.start as usize);
                    simd::prefetch_row(column, span.end.min(span.start + PREFETCHED_ROWS) as usize);
                }
            };
            spans.iter().take(PREFETCH_DISTANCE).for_each(prefetch_codes);
            for (index, span) in spans.iter().enumerate() {
                prefetch_codes(spans.get(index + PREFETCH_DISTANCE).unwrap_or(span));
                let user = span.user_index as usize;
                groups[user] |= reader.read_ids(simd, span.rows(), self.bound_groups(span) & possible_groups[user] & !groups[user]);
            }
        });
    }
}
