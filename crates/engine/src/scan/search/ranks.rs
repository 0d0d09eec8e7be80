//! Locates many times in one decoded, sorted list.

use std::hint::select_unpredictable;

use userseq_model::Timestamp;

/// The searches that advance together, so that none waits for its own loads.
pub(crate) const SEARCH_LANES: usize = 4;

/// Sets each of `ranks` to the number of `sorted_times` that are below the time of the corresponding target.
#[inline]
pub(crate) fn rank_times<T>(
    sorted_times: &[Timestamp],
    targets: &[T],
    get_time: impl Fn(&T) -> Timestamp,
    ranks: &mut [u32],
) {
    let (target_groups, other_targets) = targets.as_chunks::<SEARCH_LANES>();
    let (rank_groups, other_ranks) = ranks[..targets.len()].as_chunks_mut::<SEARCH_LANES>();
    for (targets, ranks) in target_groups.iter().zip(rank_groups) {
        let mut times = [0; SEARCH_LANES];
        times.iter_mut().zip(targets).for_each(|(time, target)| *time = get_time(target));
        *ranks = search_together(sorted_times, times);
    }
    for (target, rank) in other_targets.iter().zip(other_ranks) {
        [*rank] = search_together(sorted_times, [get_time(target)]);
    }
}

#[inline(always)]
fn search_together<const N: usize>(sorted_times: &[Timestamp], targets: [Timestamp; N]) -> [u32; N] {
    let Some(level_count) = sorted_times.len().checked_ilog2() else { return [0; N] };
    let mut ranks = [0; N];
    let mut advance = |step: usize| {
        for (rank, target) in ranks.iter_mut().zip(targets) {
            // SAFETY: every step is at least 1, and all steps together equal the length.
            let time = unsafe { *sorted_times.get_unchecked(*rank + step - 1) };
            *rank = select_unpredictable(time < target, *rank + step, *rank);
        }
    };
    let mut step = 1 << level_count;
    advance(sorted_times.len() + 1 - step);
    while step > 1 {
        step /= 2;
        advance(step);
    }
    ranks.map(|rank| rank as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_equal_those_of_a_plain_search() {
        let targets: Vec<Timestamp> = (-2..29).collect();
        for len in 0..40 {
            let (times, mut ranks): (Vec<Timestamp>, _) = ((0..len).map(|index| index / 3 * 2).collect(), [0; 31]);
            rank_times(&times, &targets, |time| time + 1, &mut ranks);
            for (target, rank) in targets.iter().zip(ranks) {
                assert_eq!(rank as usize, times.partition_point(|time| time <= target), "{target} among {len}");
            }
        }
    }
}
