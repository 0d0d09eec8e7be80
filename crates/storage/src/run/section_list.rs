//! The descriptors of the sections of a block. One takes about 1 KB once it is decoded, and a block may have one for
//! each of its rows, so a long list stays in compressed pages that readers decode on demand.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::SectionDescriptor;
use crate::format::{Container, IdPage, PropertyDescriptor};
use crate::{CacheSlot, CacheValue};

/// A list of at most this many sections stays decoded.
const PAGE_LEN: usize = 512;
/// A dataset within the default limit on event types has fewer in each list.
const MAX_ORDINARY_PAGE_COUNT: usize = 32;
const COMPRESSION_LEVEL: i32 = 1;

/// Consecutive sections of a block.
type SectionPage = Arc<[SectionDescriptor]>;

/// A section's descriptor, which keeps its page in memory.
#[derive(Clone)]
pub(crate) struct SharedSection {
    page: SectionPage,
    index: usize,
}

impl SharedSection {
    pub fn is_first_of_page(&self) -> bool {
        self.index == 0
    }
}

impl Deref for SharedSection {
    type Target = SectionDescriptor;

    fn deref(&self) -> &SectionDescriptor {
        &self.page[self.index]
    }
}

impl CacheValue for SectionPage {
    fn byte_count(&self) -> usize {
        let count_heap_bytes = |SectionDescriptor { rows, .. }: &SectionDescriptor| {
            rows.properties.len() * size_of::<PropertyDescriptor>()
                + rows.event_ids.iter().count() * size_of::<IdPage>()
        };
        size_of_val(&self[..]) + self.iter().map(count_heap_bytes).sum::<usize>()
    }

    /// The cached columns of the sections can be found only through their descriptors.
    fn is_summary(&self) -> bool {
        true
    }
}

#[derive(Debug)]
struct CompressedPage {
    bytes: Box<[u8]>,
    /// The type code and the row count of each section.
    row_counts: Box<[(u32, u32)]>,
    /// See [`SectionDescriptor::first_entry`].
    first_entry: usize,
    entry_count: usize,
    slot: CacheSlot<SectionPage>,
}

impl CompressedPage {
    fn new(sections: &[SectionDescriptor]) -> Self {
        let encoded = postcard::to_vec(sections).expect("descriptors have known lengths");
        let compressed = zstd::bulk::compress(&encoded, COMPRESSION_LEVEL).expect("the compression level is valid");
        Self {
            bytes: compressed[..].into(),
            row_counts: sections.iter().map(|section| (section.type_code, section.rows.row_count() as u32)).collect(),
            first_entry: 0,
            entry_count: sections.iter().map(|section| section.user_indexes.packing.len).fold(0, usize::saturating_add),
            slot: CacheSlot::default(),
        }
    }

    fn decode(&self) -> SectionPage {
        let encoded = zstd::decode_all(&self.bytes[..]).expect("this process compressed the page");
        let mut sections: Vec<_> = postcard::from_bytes_exact(&encoded).expect("this process encoded the page");
        number_entries(&mut sections, self.first_entry);
        sections.into()
    }

    fn read<'a>(&self, container: &'a Container) -> &'a SectionPage {
        container.get_or_compute(&self.slot, |_| Ok(self.decode())).expect("decoding a page cannot fail")
    }
}

/// Numbers the entries of `sections` from `first_entry` on, and returns the next number.
fn number_entries(sections: &mut [SectionDescriptor], first_entry: usize) -> usize {
    sections.iter_mut().fold(first_entry, |first_entry, section| {
        section.first_entry = first_entry;
        first_entry.saturating_add(section.user_indexes.packing.len)
    })
}

/// Sections in ascending order of type code. It is stored like a `Vec` of them.
#[derive(Debug)]
pub(crate) struct SectionList {
    /// Empty unless `compressed_pages` is.
    decoded_page: SectionPage,
    compressed_pages: Vec<CompressedPage>,
}

impl SectionList {
    /// Returns whether readers decode the sections.
    pub fn is_compressed(&self) -> bool {
        !self.compressed_pages.is_empty()
    }

    /// Returns whether the list has over [`MAX_ORDINARY_PAGE_COUNT`] pages.
    pub fn is_very_long(&self) -> bool {
        self.compressed_pages.len() > MAX_ORDINARY_PAGE_COUNT
    }

    /// Returns all sections, or none if they are compressed.
    pub fn get_decoded_sections(&self) -> &[SectionDescriptor] {
        &self.decoded_page
    }

    /// Sets [`SectionDescriptor::first_entry`] from `first_entry` on, and returns the next number.
    pub fn number_entries(&mut self, first_entry: usize) -> usize {
        let sections = Arc::get_mut(&mut self.decoded_page).expect("no reader has the run yet");
        self.compressed_pages.iter_mut().fold(number_entries(sections, first_entry), |first_entry, page| {
            page.first_entry = first_entry;
            first_entry.saturating_add(page.entry_count)
        })
    }

    /// Changes each property index `index` to `new_indexes[index]`.
    pub fn renumber_properties(&mut self, new_indexes: &[usize]) {
        let renumber_page = |page: &mut SectionPage| {
            let sections = Arc::get_mut(page).expect("no reader has the run yet");
            for property in sections.iter_mut().flat_map(|section| &mut section.rows.properties) {
                property.index = new_indexes[property.index];
            }
        };
        renumber_page(&mut self.decoded_page);
        for page in &mut self.compressed_pages {
            let mut sections = page.decode();
            renumber_page(&mut sections);
            page.bytes = CompressedPage::new(&sections).bytes;
        }
    }

    /// Iterates over the sections, which then stay in memory as long as `container`, a reader of their run.
    #[inline]
    pub fn read_all<'a>(&'a self, container: &'a Container) -> impl Iterator<Item = &'a SectionDescriptor> {
        self.decoded_page.iter().chain(self.compressed_pages.iter().flat_map(|page| &page.read(container)[..]))
    }

    /// Iterates over the sections, decoding one page at a time.
    pub fn iter(&self) -> impl Iterator<Item = SharedSection> {
        self.iter_pages(|_| true)
    }

    /// Like [`Self::iter`], for the sections of the sorted `type_codes`. It decodes no other page.
    pub fn iter_types(&self, type_codes: &[u32]) -> impl Iterator<Item = SharedSection> {
        let is_selected = |type_code: u32| type_codes.binary_search(&type_code).is_ok();
        let sections =
            self.iter_pages(move |page| page.row_counts.iter().any(|(type_code, _)| is_selected(*type_code)));
        sections.filter(move |section| is_selected(section.type_code))
    }

    fn iter_pages(&self, is_selected: impl Fn(&&CompressedPage) -> bool) -> impl Iterator<Item = SharedSection> {
        let pages = self.compressed_pages.iter().filter(is_selected).map(CompressedPage::decode);
        let pages = [self.decoded_page.clone()].into_iter().chain(pages);
        pages.flat_map(|page| (0..page.len()).map(move |index| SharedSection { page: page.clone(), index }))
    }

    /// Like [`Self::read_all`], for the section of `type_code`.
    #[inline]
    pub fn find<'a>(&'a self, container: &'a Container, type_code: u32) -> Option<&'a SectionDescriptor> {
        match self.find_compressed(type_code) {
            Some((page, index)) => page.read(container).get(index),
            None => self.find_decoded(type_code),
        }
    }

    /// Returns the number of rows of the section of `type_code`.
    #[inline]
    pub fn count_rows(&self, type_code: u32) -> Option<usize> {
        match self.find_compressed(type_code) {
            Some((page, index)) => Some(page.row_counts[index].1 as usize),
            None => Some(self.find_decoded(type_code)?.rows.row_count()),
        }
    }

    #[inline]
    fn find_decoded(&self, type_code: u32) -> Option<&SectionDescriptor> {
        let index = self.decoded_page.binary_search_by_key(&type_code, |section| section.type_code).ok()?;
        Some(&self.decoded_page[index])
    }

    #[inline]
    fn find_compressed(&self, type_code: u32) -> Option<(&CompressedPage, usize)> {
        let page_count = self.compressed_pages.partition_point(|page| page.row_counts[0].0 <= type_code);
        let page = self.compressed_pages[..page_count].last()?;
        Some((page, page.row_counts.binary_search_by_key(&type_code, |(type_code, _)| *type_code).ok()?))
    }
}

impl FromIterator<SectionDescriptor> for SectionList {
    fn from_iter<I: IntoIterator<Item = SectionDescriptor>>(sections: I) -> Self {
        let (mut page, mut compressed_pages) = (Vec::new(), Vec::new());
        for section in sections {
            if page.len() == PAGE_LEN {
                compressed_pages.push(CompressedPage::new(&page));
                page.clear();
            }
            page.push(section);
        }
        if !compressed_pages.is_empty() {
            compressed_pages.push(CompressedPage::new(&page));
            page.clear();
        }
        Self { decoded_page: page.into(), compressed_pages }
    }
}

impl Serialize for SectionList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let compressed_count: usize = self.compressed_pages.iter().map(|page| page.row_counts.len()).sum();
        let mut sequence = serializer.serialize_seq(Some(self.decoded_page.len() + compressed_count))?;
        self.iter().try_for_each(|section| sequence.serialize_element(&*section))?;
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for SectionList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(SectionListVisitor)
    }
}

struct SectionListVisitor;

impl<'de> Visitor<'de> for SectionListVisitor {
    type Value = SectionList;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a sequence of section descriptors")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<SectionList, A::Error> {
        std::iter::from_fn(|| sequence.next_element::<SectionDescriptor>().transpose()).collect()
    }
}
