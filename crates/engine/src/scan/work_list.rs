//! Operations on lists of pending work that do not branch on the data, since a mispredicted branch costs as much as
//! the work on several items.

pub(crate) trait WorkList<T> {
    fn push_if(&mut self, condition: bool, item: T);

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
