//! Summarises for each row of a section how the path of event types continues from it within its block.

use userseq_storage::{PackedColumn, Section, StorageError};

use crate::memory::abort_if_cancelled;
use crate::scan::{WorkList, simd};

/// The steps of a summary.
pub(super) const STEP_COUNT: usize = 8;
pub(super) const STEP_BITS: usize = 4;
/// A step of 0 ends the path.
pub(super) const MAX_TYPE_COUNT: usize = (1 << STEP_BITS) - 1;
/// The distances of class 0 are below 2^28 microseconds, which is 4.5 minutes. Each further class doubles that.
const FIRST_CLASS_BITS: u32 = 28;
/// It has all longer distances too, and the steps after the end of a path.
const MAX_CLASS: u64 = (1 << STEP_BITS) - 1;
/// The keys that are compared at once.
const COMPARED_COUNT: usize = 16;

/// The first steps after a row, with repeats collapsed. Its low half has 1 plus the index of the type of each step, and
/// its high half the class of that step's distance in time from the row.
#[derive(Clone, Copy)]
pub(super) struct Steps(pub u64);

impl Steps {
    /// Returns the types of the first `depth` steps, without those that are further away than `window`, and a distance
    /// within which other events would change them. Returns nothing if a step is too close to the end of the window.
    #[inline(always)]
    pub fn cut_path(self, depth: usize, window: i64) -> Option<(u32, i64)> {
        let get_class = |step: usize| self.0 >> (u32::BITS as usize + step * STEP_BITS) & MAX_CLASS;
        let get_types = |len: usize| (self.0 & ((1 << (len * STEP_BITS)) - 1)) as u32;
        let get_bound = |class: u64| if class == MAX_CLASS { i64::MAX } else { 1 << (FIRST_CLASS_BITS + class as u32) };
        if get_bound(get_class(depth - 1)) <= window {
            return Some((get_types(depth), get_bound(get_class(depth - 1))));
        }
        let len = (0..depth).take_while(|step| get_bound(get_class(*step)) <= window).count();
        let is_beyond = get_class(len).checked_sub(1).is_some_and(|class| get_bound(class) > window);
        (is_beyond || get_types(len + 1) == get_types(len)).then_some((get_types(len), window))
    }
}

/// The events of one type, of one user at a time.
struct TypeReader<'a> {
    timestamps: PackedColumn<'a>,
    user_indexes: PackedColumn<'a>,
    row_offsets: PackedColumn<'a>,
    /// The first entry that was not read.
    entry: usize,
    /// They ascend in the direction of the path: the time, and in the low bits the index of the type. All bits are
    /// inverted for a backward path. [`COMPARED_COUNT`] maximal keys follow.
    keys: Vec<i64>,
    /// The first key that was not passed.
    position: usize,
}

impl<'a> TypeReader<'a> {
    fn new(section: Section<'a>) -> Result<Self, StorageError> {
        let (timestamps, user_indexes, row_offsets) =
            (section.timestamps()?, section.user_indexes()?, section.user_offsets()?);
        Ok(Self { timestamps, user_indexes, row_offsets, entry: 0, keys: Vec::new(), position: 0 })
    }

    /// Reads the keys of `user`, who must follow the previous one.
    #[inline(always)]
    fn read_user<const IS_FORWARD: bool>(&mut self, user: i64, type_index: usize) {
        self.entry = self.user_indexes.gallop(self.entry..self.user_indexes.len(), |other| other < user);
        let has_entry = self.entry < self.user_indexes.len() && self.user_indexes.get(self.entry) == user;
        let rows = if has_entry { self.row_offsets.get_entry_range(self.entry) } else { 0..0 };
        self.keys.resize(self.keys.len().max(rows.len() + COMPARED_COUNT.max(simd::OUTPUT_SLACK)), 0);
        if has_entry {
            simd::unpack_numbers(&self.timestamps, rows.clone(), None, &mut self.keys);
        }
        let (keys, padding) = self.keys.split_at_mut(rows.len());
        keys.iter_mut()
            .for_each(|key| *key = (*key << STEP_BITS | type_index as i64) ^ if IS_FORWARD { 0 } else { -1 });
        if !IS_FORWARD {
            keys.reverse();
        }
        padding[..COMPARED_COUNT].fill(i64::MAX);
        self.position = 0;
    }

    /// Passes the keys below `end_key`, and returns the next one.
    #[inline(always)]
    fn skip_keys(&mut self, end_key: i64) -> i64 {
        loop {
            let keys: &[i64; COMPARED_COUNT] = self.keys[self.position..].first_chunk().expect("the keys are padded");
            let count = keys.iter().filter(|key| **key < end_key).count();
            self.position += count;
            if count < COMPARED_COUNT {
                return self.keys[self.position];
            }
        }
    }
}

/// Returns the [`Steps`] of each row of the section at `anchor_index` of `sections`. Those are the types of the path in
/// one block, in the order of events that share a timestamp.
pub(super) fn summarize_steps<const IS_FORWARD: bool>(
    sections: &[Section],
    anchor_index: usize,
) -> Result<Vec<u64>, StorageError> {
    let mut readers = sections.iter().map(|section| TypeReader::new(*section)).collect::<Result<Vec<_>, _>>()?;
    let TypeReader { user_indexes, row_offsets, .. } = readers[anchor_index];
    let mut summaries = vec![0; sections[anchor_index].row_count()];
    // The first key of each sequence of one type, and of each such sequence of anchors its index and its end.
    let (mut first_keys, mut anchor_ends) = (Vec::new(), Vec::new());
    simd::vectorize(
        #[inline(always)]
        || {
            for entry in 0..user_indexes.len() {
                abort_if_cancelled();
                let mut heads = [i64::MAX; MAX_TYPE_COUNT + 1];
                for (type_index, reader) in readers.iter_mut().enumerate() {
                    reader.read_user::<IS_FORWARD>(user_indexes.get(entry), type_index);
                    heads[type_index] = reader.keys[0];
                }
                let get_type_index = |key: i64| (if IS_FORWARD { key } else { !key }) as usize & MAX_TYPE_COUNT;
                let find_first = |heads: &[i64]| heads.iter().fold(i64::MAX, |first, head| first.min(*head));
                let mut key = find_first(&heads[..readers.len()]);
                first_keys.clear();
                anchor_ends.clear();
                while key < i64::MAX {
                    let type_index = get_type_index(key);
                    first_keys.push(key);
                    heads[type_index] = i64::MAX;
                    key = find_first(&heads[..readers.len()]);
                    heads[type_index] = readers[type_index].skip_keys(key);
                    anchor_ends.push_if(type_index == anchor_index, (first_keys.len(), readers[type_index].position));
                }
                let (rows, mut position) = (row_offsets.get_entry_range(entry), 0);
                for &(next_index, end) in &anchor_ends {
                    let next_keys = &first_keys[next_index..first_keys.len().min(next_index + STEP_COUNT)];
                    for (position, anchor_key) in (position..end).zip(&readers[anchor_index].keys[position..]) {
                        let mut summary = u64::MAX << u32::BITS;
                        for (key, shift) in next_keys.iter().zip((0..).step_by(STEP_BITS)) {
                            let distance = (key >> STEP_BITS) - (anchor_key >> STEP_BITS);
                            let class =
                                u64::from(i64::BITS - (distance >> FIRST_CLASS_BITS).leading_zeros()).min(MAX_CLASS);
                            summary ^= ((get_type_index(*key) as u64 + 1) | (MAX_CLASS ^ class) << u32::BITS) << shift;
                        }
                        summaries[if IS_FORWARD { rows.start + position } else { rows.end - 1 - position }] = summary;
                    }
                    position = end;
                }
            }
        },
    );
    Ok(summaries)
}
