//! Renumbers the groups during a scan, once the data has shown that other numbers are cheaper to read.

use super::{Grouper, Numbering};
use crate::scan::events::source::FieldColumn;
use crate::scan::{IdLayout, Series};

/// Groups are renumbered to ids once one id in this many has occurred, if their counters then take at most so many bytes.
const MAX_IDS_PER_GROUP: usize = 32;
const MAX_ID_NUMBERING_BYTES: usize = 128 << 20;
pub(super) const FIRST_DENSITY_CHECK: usize = 64;
/// Translating this many codes costs about as much as moving the state of one group.
const ROWS_PER_SWAP: usize = 4;

impl Grouper {
    /// May renumber the groups, so that reading those of most events of `series` and of the following users needs no
    /// translation. It passes each pair of groups that exchange their numbers to `swap_groups`.
    #[inline]
    pub fn align_codes(&mut self, series: Series, mut swap_groups: impl FnMut(usize, usize)) {
        if self.next_row_check < usize::MAX && self.count_hashed_groups() > 0 {
            self.row_count += series.count_rows();
            if self.row_count >= self.next_row_check {
                self.next_row_check = 2 * self.row_count;
                self.try_numbering_by_id(&mut swap_groups);
            }
        }
        self.renumber_dense_groups(&mut swap_groups);
        self.align_direct_codes(series, swap_groups);
    }

    /// Like [`Self::align_codes`], only for groups that were numbered in advance.
    #[inline]
    pub fn align_direct_codes(&mut self, series: Series, mut swap_groups: impl FnMut(usize, usize)) {
        let Numbering::Direct { radixes, group_count, order } = &mut self.numbering else { return };
        let Some(piece) = series.pieces.iter().max_by_key(|piece| piece.rows().len()) else { return };
        let Some(FieldColumn::Text { ids, .. }) = piece.source.fields[self.fields.clone()].first() else { return };
        let ids = ids.get_ids().expect("direct numbering needs every id");
        order.unaligned_row_count =
            if order.is_aligned(ids) { 0 } else { order.unaligned_row_count + piece.rows().len() };
        if order.unaligned_row_count > ROWS_PER_SWAP * *group_count {
            let stride = *group_count / radixes[0] as usize;
            order.align(ids, radixes[0] as usize, |left, right| {
                (0..stride).for_each(|offset| swap_groups(left * stride + offset, right * stride + offset));
            });
        }
    }

    /// May renumber the groups, between two users, so that reading one takes one table lookup instead of two. It
    /// passes each pair of groups that exchange their numbers to `swap_groups`.
    #[inline]
    pub fn renumber_dense_groups(&mut self, swap_groups: impl FnMut(usize, usize)) {
        if self.count_hashed_groups() >= self.next_density_check {
            self.try_numbering_by_id(swap_groups);
        }
    }

    #[cold]
    fn try_numbering_by_id(&mut self, mut swap_groups: impl FnMut(usize, usize)) {
        let group_count = self.group_count();
        self.next_density_check = 2 * group_count;
        // Hashing the group of one row costs about as much as clearing and finishing the state of one id.
        let max_id_count =
            (MAX_IDS_PER_GROUP * group_count).max(self.row_count).min(MAX_ID_NUMBERING_BYTES / self.bytes_per_group);
        let layout = (self.fields.len() > 1).then(|| IdLayout::new(&self.plan));
        let id_count = match layout {
            None => self.count_ids(self.fields.start),
            // The dictionary may still lack most values, and each of them would take many states.
            Some(layout) => layout
                .filter(|layout| 2 * layout.max_run_index_count <= max_id_count)
                .and_then(|layout| Some(self.count_ids(layout.main_index)? * layout.minor_count as usize)),
        };
        let (Some(id_count), layout) = (id_count.filter(|id_count| *id_count <= max_id_count), layout.flatten()) else {
            return;
        };
        // This gives the states their final size at once.
        swap_groups(id_count - 1, id_count - 1);
        // The id whose state is at each of the old numbers, if any.
        let mut ids = Vec::from_iter((0..group_count).map(|group| {
            let values = self.get_key(group).values;
            Some(layout.map_or(values[0] as u32, |layout| layout.pack_ids(|index| values[index] as u32)) as usize)
        }));
        self.numbering = Numbering::Ids { group_count: id_count, layout };
        for group in 0..group_count {
            while let Some(id) = ids[group].filter(|id| *id != group) {
                swap_groups(group, id);
                ids[group] = ids.get_mut(id).and_then(|displaced_id| displaced_id.replace(id));
            }
        }
    }

    /// Returns a bound on the ids so far of the plan's field `field_index`, if it is text.
    pub(super) fn count_ids(&self, field_index: usize) -> Option<usize> {
        Some(self.plan.iter_fields().nth(field_index)?.dictionary()?.read().entries().len() + 1)
    }

    /// Returns the number that `group` had before any [`Self::align_codes`].
    #[inline]
    pub(super) fn restore_id_order(&self, group: usize) -> usize {
        let Numbering::Direct { radixes, order, .. } = &self.numbering else { return group };
        let (group, stride) = (group as u32, radixes.iter().skip(1).product::<u32>());
        (order.get_id(group / stride) * stride + group % stride) as usize
    }
}
