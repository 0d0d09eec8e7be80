//! A stable distribution sort for keys that are spread about evenly, such as hashes and timestamps.
//!
//! One pass scatters the items into about as many buckets as there are items, and an insertion sort finishes. Large
//! buckets are scattered again over their own key range, so skewed keys cost more passes but never quadratic time.

/// The largest bucket that is left to the insertion sort.
const MAX_INSERTION_LEN: usize = 24;
/// Longer inputs are first scattered into few buckets, because writes to many would miss the cache.
const MAX_SINGLE_PASS_LEN: usize = 1 << 14;
const CACHE_FRIENDLY_BUCKET_BITS: u32 = 8;

/// Sorts `items` by `get_key`, keeping the order of equal keys. `scratch` is reusable working memory.
pub(crate) fn sort_by_spread_key<T: Copy>(items: &mut [T], scratch: &mut Vec<T>, get_key: impl Fn(&T) -> u64 + Copy) {
    if items.len() <= MAX_INSERTION_LEN {
        return sort_by_insertion(items, get_key);
    }
    let (min, max) = items.iter().map(get_key).fold((u64::MAX, 0), |(min, max), key| (min.min(key), max.max(key)));
    if min == max {
        return;
    }
    let bucket_bits =
        if items.len() > MAX_SINGLE_PASS_LEN { CACHE_FRIENDLY_BUCKET_BITS } else { items.len().ilog2() + 2 };
    let shift = ((max - min).ilog2() + 1).saturating_sub(bucket_bits);
    let get_bucket = |item: &T| ((get_key(item) - min) >> shift) as usize;

    let mut cursors = vec![0u32; ((max - min) >> shift) as usize + 1];
    items.iter().for_each(|item| cursors[get_bucket(item)] += 1);
    let (mut start, mut oversized_buckets) = (0, Vec::new());
    for cursor in &mut cursors {
        let len = std::mem::replace(cursor, start as u32) as usize;
        if len > MAX_INSERTION_LEN {
            oversized_buckets.push(start..start + len);
        }
        start += len;
    }
    scratch.clear();
    scratch.extend_from_slice(items);
    for item in scratch.iter() {
        let cursor = &mut cursors[get_bucket(item)];
        items[*cursor as usize] = *item;
        *cursor += 1;
    }

    let mut sorted_end = 0;
    for bucket in oversized_buckets {
        sort_by_insertion(&mut items[sorted_end..bucket.start], get_key);
        sorted_end = bucket.end;
        sort_by_spread_key(&mut items[bucket], scratch, get_key);
    }
    sort_by_insertion(&mut items[sorted_end..], get_key);
}

#[inline]
fn sort_by_insertion<T: Copy>(items: &mut [T], get_key: impl Fn(&T) -> u64) {
    for index in 1..items.len() {
        let (item, mut target) = (items[index], index);
        if get_key(&items[index - 1]) > get_key(&item) {
            while target > 0 && get_key(&items[target - 1]) > get_key(&item) {
                items[target] = items[target - 1];
                target -= 1;
            }
            items[target] = item;
        }
    }
}
