//! The inputs of a build.

use std::ops::Range;

use userseq_model::HashRange;

use crate::format::{ColumnDescriptor, Container, Dictionaries, RowColumns};
use crate::packed::OwnedColumn;
use crate::run::SharedSection;
use crate::{Origins, PackedColumn, Result, RunView, Slice, StoredId};

/// A slice or a run.
pub(super) enum Source<'a> {
    /// A slice whose rows get `origins`. Those whose stored origin is among `excluded_origins` are left out.
    Slice { slice: &'a Slice, origins: &'a Origins, excluded_origins: &'a [u32] },
    /// The visible rows of a run. `origins` maps their origins; those past its end get its last entry, or 0.
    Run { view: &'a RunView, origins: &'a [u32] },
}

/// The columns of a slice or of a section.
#[derive(Clone, Copy)]
pub(super) struct RowGroup<'a> {
    pub container: &'a Container,
    pub columns: &'a RowColumns,
    /// The first row of each user, followed by the row count.
    pub entry_offsets: &'a ColumnDescriptor,
}

/// The slice or the section of an [`Entry`].
#[derive(Clone)]
pub(super) enum EntryLocation<'a> {
    Slice(&'a Slice),
    Section { block_index: usize, descriptor: SharedSection },
}

/// The rows of one user in a slice or a section.
#[derive(Clone)]
pub(super) struct Entry<'a> {
    location: EntryLocation<'a>,
    pub rows: Range<usize>,
}

impl Entry<'_> {
    /// Returns the columns of the rows. `container` is a reader of the source.
    pub fn get_group<'b>(&'b self, container: &'b Container) -> RowGroup<'b> {
        match &self.location {
            EntryLocation::Slice(slice) => RowGroup::from_slice(slice, container),
            EntryLocation::Section { descriptor, .. } => {
                RowGroup { container, columns: &descriptor.rows, entry_offsets: &descriptor.user_offsets }
            }
        }
    }

    /// Returns the block index and the type code of the section.
    pub fn get_section(&self) -> Option<(usize, u32)> {
        let EntryLocation::Section { block_index, descriptor } = &self.location else { return None };
        Some((*block_index, descriptor.type_code))
    }
}

impl<'a> RowGroup<'a> {
    /// `container` is a reader of `slice`. The slice's own would keep the columns of a file in memory.
    pub fn from_slice(slice: &'a Slice, container: &'a Container) -> Self {
        Self { container, columns: &slice.footer.rows, entry_offsets: &slice.footer.user_offsets }
    }

    pub fn from_section(section: crate::Section<'a>) -> Self {
        let descriptor = section.descriptor;
        Self { container: &section.run.container, columns: &descriptor.rows, entry_offsets: &descriptor.user_offsets }
    }

    /// Returns the rows of the users at `entries`.
    pub fn find_rows(&self, entries: Range<usize>) -> Result<Range<usize>> {
        let rows = self.container.read_column(self.entry_offsets)?.get_offset_range(entries);
        let end = rows.end.min(self.columns.row_count());
        Ok(rows.start.min(end)..end)
    }
}

impl<'a> Source<'a> {
    pub fn hash_range(&self) -> HashRange {
        match self {
            Self::Slice { slice, .. } => slice.hash_range(),
            Self::Run { view, .. } => view.hash_range,
        }
    }

    /// Of a run, it counts only the visible rows.
    pub fn estimate_rows(&self, range: HashRange) -> Result<usize> {
        match (self, range.intersect(self.hash_range())) {
            (_, None) => Ok(0),
            (Self::Slice { slice, .. }, Some(range)) => slice.count_rows(range),
            (Self::Run { view, .. }, Some(range)) => {
                let estimate_block = |block_index: usize| {
                    let info = &view.run.blocks()[block_index];
                    let hidden_count = view.mask.as_ref().map_or(0, |mask| mask.count_block_rows(block_index));
                    let overlap = info.hash_range().intersect(range).map_or(0, HashRange::width);
                    (info.event_count.saturating_sub(hidden_count) as u128 * overlap / info.hash_range().width())
                        as usize
                };
                Ok(view.run.find_block_indexes(range).map(estimate_block).sum())
            }
        }
    }

    /// Returns the number of rows in all hash ranges.
    pub fn count_all_rows(&self) -> usize {
        match self {
            Self::Slice { slice, .. } => slice.row_count(),
            Self::Run { view, .. } => view.run.event_count(),
        }
    }

    pub fn dictionaries(&self) -> &'a Dictionaries {
        match self {
            Self::Slice { slice, .. } => &slice.footer.dictionaries,
            Self::Run { view, .. } => &view.run.footer.dictionaries,
        }
    }

    /// Returns the origin that the build gives to a row whose stored origin is `origin`.
    #[inline]
    pub fn map_origin(&self, origin: i64) -> u32 {
        match *self {
            Self::Slice { origins, .. } => origins.map_origin(origin as u32),
            Self::Run { origins, .. } => origins.get(origin as usize).or(origins.last()).copied().unwrap_or(0),
        }
    }

    /// Returns a column in which 1 marks a hidden row of the section of `entry`, if a mask hides any.
    pub fn get_hidden_rows(&self, entry: &Entry) -> Option<PackedColumn<'a>> {
        let (Self::Run { view, .. }, Some((block_index, type_code))) = (self, entry.get_section()) else { return None };
        view.hidden_rows(block_index, type_code)
    }

    /// Calls `visit` with each entry of the users in `range`, and with its user's hash and id.
    pub fn visit_entries(
        &self,
        range: HashRange,
        mut visit: impl FnMut(u64, StoredId, Entry<'a>) -> Result<()>,
    ) -> Result<()> {
        let Some(range) = range.intersect(self.hash_range()) else { return Ok(()) };
        match *self {
            Self::Slice { slice, .. } => {
                let (users, group) = (slice.read_users()?, RowGroup::from_slice(slice, &slice.container));
                users.find(range).try_for_each(|user| {
                    let ((hash, id), rows) = (users.get(user), group.find_rows(user..user + 1)?);
                    visit(hash, id, Entry { location: EntryLocation::Slice(slice), rows })
                })
            }
            Self::Run { view, .. } => view.run.find_block_indexes(range).try_for_each(|block_index| {
                let reader = view.run.open_transient_reader();
                let block = reader.read_block(block_index)?;
                let (users, hashes, ids) = (block.find_users(range)?, block.user_hashes()?, block.user_ids()?);
                block.visit_sections(|section, descriptor| {
                    let (user_indexes, group) = (section.user_indexes()?, RowGroup::from_section(section));
                    for index in section.find_entries(users.clone())? {
                        let entry = Entry {
                            location: EntryLocation::Section { block_index, descriptor: descriptor.clone() },
                            rows: group.find_rows(index..index + 1)?,
                        };
                        let user = user_indexes.get(index) as usize;
                        visit(hashes.get(user) as u64, ids.get(user), entry)?;
                    }
                    Ok(())
                })
            }),
        }
    }

    /// Returns a transient reader of the source's columns.
    pub fn open_container(&self) -> Container {
        match self {
            Self::Slice { slice, .. } => slice.container.reopen(),
            Self::Run { view, .. } => view.run.open_transient_reader().into_container(),
        }
    }

    /// Calls `visit` with the rows of `range` in each row group, and with the group's hidden rows.
    pub fn visit_row_groups(
        &self,
        range: HashRange,
        mut visit: impl FnMut(RowGroup, Range<usize>, Option<PackedColumn>) -> Result<()>,
    ) -> Result<()> {
        let Some(range) = range.intersect(self.hash_range()) else { return Ok(()) };
        match *self {
            Self::Slice { slice, excluded_origins, .. } => {
                let container = self.open_container();
                let group = RowGroup::from_slice(slice, &container);
                let rows = group.find_rows(slice.read_users()?.find(range))?;
                if excluded_origins.is_empty() {
                    return visit(group, rows, None);
                }
                let origins = container.read_column(&group.columns.origins)?;
                let excluded_rows = rows.clone().filter(|&row| excluded_origins.contains(&(origins.get(row) as u32)));
                let hidden = OwnedColumn::from_set_bits(rows.end, excluded_rows.map(|row| row..row + 1));
                visit(group, rows, Some(hidden.as_column()))
            }
            Self::Run { view, .. } => view.run.find_block_indexes(range).try_for_each(|block_index| {
                let reader = view.run.open_transient_reader();
                let block = reader.read_block(block_index)?;
                let users = block.find_users(range)?;
                block.visit_sections(|section, _| {
                    let group = RowGroup::from_section(section);
                    let rows = group.find_rows(section.find_entries(users.clone())?)?;
                    visit(group, rows, view.hidden_rows(block_index, section.type_code()))
                })
            }),
        }
    }
}
