//! The sources of the generated ids of a section or a slice, which all its pages share.

use hashbrown::HashMap;
use userseq_model::SourceId;

use super::{ColumnDescriptor, ContainerWriter};
use crate::PackedColumn;

/// The source of each row of a page.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IdSources<'a> {
    /// Indexes into `dictionary` or, without one, the sources themselves.
    pub codes: PackedColumn<'a>,
    pub dictionary: Option<PackedColumn<'a>>,
}

impl IdSources<'_> {
    /// Returns the source at `index`, unless that row has an `event_id`.
    #[inline]
    pub fn get(&self, index: usize) -> Option<SourceId> {
        let code = self.codes.get(index);
        let source = self.dictionary.map_or(code, |dictionary| dictionary.get(code as usize));
        Some(SourceId(source as u64)).filter(|&source| source != SourceId::EXPLICIT)
    }
}

/// Writes the distinct values of `sources` and replaces each by its index, unless that would take more space.
pub(super) fn write_dictionary(writer: &mut ContainerWriter, sources: &mut [u64]) -> Option<ColumnDescriptor> {
    // A code takes up to a third of the bits of a source.
    let max_entry_count = sources.len() * 2 / 3;
    let (mut codes, mut entries, mut end) = (HashMap::new(), Vec::new(), 0);
    for repeats in sources.chunk_by_mut(|left, right| left == right) {
        let code = *codes.entry(repeats[0]).or_insert_with(|| {
            entries.push(repeats[0]);
            entries.len() as u64 - 1
        });
        repeats.fill(code);
        end += repeats.len();
        if entries.len() > max_entry_count {
            break;
        }
    }
    if (2..=max_entry_count).contains(&entries.len()) {
        return Some(writer.write_column(entries.into_iter().map(|source| source as i64)));
    }
    sources[..end].iter_mut().for_each(|code| *code = entries[*code as usize]);
    None
}
