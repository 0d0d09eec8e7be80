//! Operations on lists of pending work that do not branch on the data, since a mispredicted branch costs as much as
//! the work on several items.

pub(crate) trait WorkList<T> {
    fn push_if(&mut self, condition: bool, item: T);

    /// Replaces the contents by those of `candidates` that come with `true`.
    fn assign_selected(&mut self, candidates: impl ExactSizeIterator<Item = (bool, T)>);

    /// Equals [`Vec::retain_mut`].
    fn update_and_retain(&mut self, update: impl FnMut(&mut T) -> bool);
}

impl<T: Copy> WorkList<T> for Vec<T> {
    #[inline(always)]
    fn push_if(&mut self, condition: bool, item: T) {
        let len = self.len() + usize::from(condition);
        self.push(item);
        self.truncate(len);
    }

    #[inline(always)]
    fn assign_selected(&mut self, candidates: impl ExactSizeIterator<Item = (bool, T)>) {
        self.clear();
        self.reserve(candidates.len());
        let (slots, mut len) = (self.spare_capacity_mut(), 0);
        for (is_selected, item) in candidates {
            slots[len].write(item);
            len += usize::from(is_selected);
        }
        // SAFETY: every slot below `len` was written.
        unsafe { self.set_len(len) };
    }

    #[inline(always)]
    fn update_and_retain(&mut self, mut update: impl FnMut(&mut T) -> bool) {
        let (items, mut len) = (self.as_mut_slice(), 0);
        for index in 0..items.len() {
            let mut item = items[index];
            let is_retained = update(&mut item);
            items[len] = item;
            len += usize::from(is_retained);
        }
        self.truncate(len);
    }
}
