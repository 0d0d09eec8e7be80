//! Streams the rows of one unit, sorted by user id and then by time as far as those columns are read.
//!
//! A user's rows are already sorted within each section of each run, so only the users are sorted, and their pieces merged.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use datafusion::arrow::array::{LargeStringArray, RecordBatch, RecordBatchOptions, StringViewArray, StringViewBuilder};
use datafusion::arrow::compute::rank;
use datafusion::arrow::datatypes::SchemaRef;
use userseq_model::{HashRange, Timestamp};
use userseq_storage::{PackedColumn, Result, RunReader, RunView, Section, Snapshot};

use super::columns::{Span, append_id, decode_column};
use super::pruning::Selection;
use super::stored::Column;

const BATCH_ROW_COUNT: usize = 8192;

/// The rows that a scan reads.
struct Pieces {
    runs: Vec<RunReader>,
    /// The run index, block index and type code of each section.
    sections: Vec<(usize, usize, u32)>,
    /// Visible rows in time order. If user ids are read, each piece has one user, and they are sorted by that id.
    pieces: Vec<Span>,
    user_ids: StringViewArray,
    /// Indexed like `user_ids`. Equal ids have equal ranks.
    user_ranks: Vec<u32>,
}

#[derive(Clone)]
pub(super) struct Reader {
    input: Arc<Pieces>,
    columns: Vec<Column>,
    schema: SchemaRef,
    next_piece_index: usize,
    /// The timestamp, piece index and row of the next row of each unfinished piece of the current user.
    cursors: BinaryHeap<Reverse<(Timestamp, usize, usize)>>,
}

impl Reader {
    pub fn open(
        snapshots: &[(Snapshot, HashRange)],
        unit_range: HashRange,
        selection: &Selection,
        columns: Vec<Column>,
        schema: SchemaRef,
    ) -> Result<Self> {
        let user_ids = columns.contains(&Column::UserId).then(StringViewBuilder::new);
        let (mut collector, mut runs) = (PieceCollector { user_ids, ..PieceCollector::default() }, Vec::new());
        for (snapshot, range) in snapshots {
            for view in snapshot.runs() {
                if let Some(range) = range.intersect(unit_range).and_then(|range| range.intersect(view.hash_range())) {
                    let run = view.run().open_reader();
                    for range in selection.list_ranges(range) {
                        collector.add_run(view, (runs.len(), &run), range, selection)?;
                    }
                    runs.push(run);
                }
            }
        }
        let PieceCollector { sections, mut pieces, user_ids } = collector;
        let user_ids = user_ids.unwrap_or_default().finish();
        let user_ranks = rank(&LargeStringArray::from_iter(&user_ids), None).expect("strings have ranks");
        pieces.sort_by_key(|piece| user_ranks.get(piece.user_index));
        let input = Arc::new(Pieces { runs, sections, pieces, user_ids, user_ranks });
        Ok(Self { input, columns, schema, next_piece_index: 0, cursors: BinaryHeap::new() })
    }

    pub fn count_rows(&self) -> usize {
        self.input.pieces.iter().map(|piece| piece.rows.len()).sum()
    }

    fn read_batch(&mut self) -> Result<RecordBatch> {
        let input = self.input.clone();
        let open_section = |&(run_index, block_index, type_code): &(usize, usize, u32)| {
            let section = input.runs[run_index].read_block(block_index)?.find_section(type_code);
            Ok((run_index, section.expect("the section was listed")))
        };
        let sections = input.sections.iter().map(open_section).collect::<Result<Vec<_>>>()?;
        let spans = self.take_spans(&sections)?;
        let arrays = self.columns.iter().zip(self.schema.fields());
        let arrays = arrays.map(|(column, field)| decode_column(*column, field, &sections, &input.user_ids, &spans));
        let options = RecordBatchOptions::new().with_row_count(Some(spans.iter().map(|span| span.rows.len()).sum()));
        let batch = RecordBatch::try_new_with_options(self.schema.clone(), arrays.collect::<Result<_>>()?, &options);
        Ok(batch.expect("the arrays have the types of the schema"))
    }

    /// Returns the rows of the next batch.
    fn take_spans(&mut self, sections: &[(usize, Section)]) -> Result<Vec<Span>> {
        let Pieces { pieces, user_ranks, .. } = &*self.input;
        let is_merged = self.columns.contains(&Column::UserId) && self.columns.contains(&Column::Timestamp);
        let times = sections.iter().filter(|_| is_merged).map(|(_, section)| section.timestamps());
        let times = times.collect::<Result<Vec<_>>>()?;
        let create_cursor = |piece_index: usize, row: usize| {
            Reverse((times.get(pieces[piece_index].section_index).map_or(0, |times| times.get(row)), piece_index, row))
        };
        let (mut spans, mut free_row_count) = (Vec::new(), BATCH_ROW_COUNT);
        while free_row_count > 0 {
            let Some(Reverse((_, piece_index, row))) = self.cursors.pop() else {
                let has_same_user = |left: &Span, right: &Span| {
                    is_merged && user_ranks[left.user_index] == user_ranks[right.user_index]
                };
                let Some(user_pieces) = pieces[self.next_piece_index..].chunk_by(has_same_user).next() else { break };
                for piece in user_pieces {
                    self.cursors.push(create_cursor(self.next_piece_index, piece.rows.start));
                    self.next_piece_index += 1;
                }
                continue;
            };
            let piece = &pieces[piece_index];
            let mut end = piece.rows.end.min(row + free_row_count);
            if let Some(Reverse((other_time, ..))) = self.cursors.peek() {
                end = times[piece.section_index].gallop(row + 1..end, |time| time <= *other_time);
            }
            spans.push(Span { rows: row..end, ..*piece });
            free_row_count -= end - row;
            self.cursors.extend((end < piece.rows.end).then(|| create_cursor(piece_index, end)));
        }
        Ok(spans)
    }
}

impl Iterator for Reader {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        (!self.cursors.is_empty() || self.next_piece_index < self.input.pieces.len()).then(|| self.read_batch())
    }
}

#[derive(Default)]
struct PieceCollector {
    sections: Vec<(usize, usize, u32)>,
    pieces: Vec<Span>,
    user_ids: Option<StringViewBuilder>,
}

impl PieceCollector {
    fn add_run(
        &mut self,
        view: &RunView,
        (run_index, run): (usize, &RunReader),
        range: HashRange,
        Selection { times, event_types, .. }: &Selection,
    ) -> Result<()> {
        let is_selected = |section: &Section| {
            let ((first_time, last_time), name) =
                (section.time_range(), &run.event_types()[section.type_code() as usize]);
            let has_type = event_types.as_ref().is_none_or(|names| names.contains(name));
            has_type && first_time <= *times.end() && last_time >= *times.start()
        };
        for block in run.find_blocks(range) {
            let (users, first_piece_index) = (block.find_users(range)?, self.pieces.len());
            for section in block.sections().filter(is_selected) {
                let (section_index, (first_time, last_time)) = (self.sections.len(), section.time_range());
                self.sections.push((run_index, block.index(), section.type_code()));
                let is_cut = !times.contains(&first_time) || !times.contains(&last_time);
                let timestamps = is_cut.then(|| section.timestamps()).transpose()?;
                let (offsets, user_indexes) = (section.user_offsets()?, section.user_indexes()?);
                let hidden_rows = view.hidden_rows(block.index(), section.type_code());
                for entry in section.find_entries(users.clone())? {
                    let mut rows = offsets.get_offset_range(entry..entry + 1);
                    if let Some(timestamps) = timestamps {
                        rows.start = timestamps.partition_point(rows.clone(), |time| time < *times.start());
                        rows.end = timestamps.partition_point(rows.clone(), |time| time <= *times.end());
                    }
                    let user_index = user_indexes.get(entry) as usize;
                    self.add_visible_rows(Span { section_index, user_index, rows }, hidden_rows);
                }
            }
            if let Some(builder) = self.user_ids.as_mut().filter(|_| self.pieces.len() > first_piece_index) {
                let (ids, first_index) = (block.user_ids()?, datafusion::arrow::array::ArrayBuilder::len(builder));
                users.clone().for_each(|user| append_id(builder, ids.get(user)));
                for piece in &mut self.pieces[first_piece_index..] {
                    piece.user_index = piece.user_index - users.start + first_index;
                }
            }
        }
        Ok(())
    }

    fn add_visible_rows(&mut self, span: Span, hidden_rows: Option<PackedColumn>) {
        let hidden_rows = hidden_rows.iter().flat_map(|hidden| span.rows.clone().filter(|&row| hidden.get(row) != 0));
        let mut start = span.rows.start;
        for end in hidden_rows.chain([span.rows.end]) {
            self.pieces.extend((start < end).then_some(Span { rows: start..end, ..span }));
            start = end + 1;
        }
    }
}
