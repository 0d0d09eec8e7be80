//! Shares each conversion equally among the distinct groups of its touches.

use std::collections::BTreeMap;

use userseq_model::Value;

use super::journeys::{Journey, iter_touch_changes};

/// Calls `add_credit` with amounts, some negative, that add up to the credit of each group, which it names by a touch.
pub fn share_among_groups(
    journeys: &[Journey],
    get_group: impl Fn(usize) -> Vec<Value>,
    mut add_credit: impl FnMut(usize, [i128; 2]),
) {
    let mut touch_counts: BTreeMap<Vec<Value>, i128> = BTreeMap::new();
    // Where a group enters or leaves the journeys, and the change in the number of groups at each journey.
    let (mut group_changes, mut count_changes) = (Vec::new(), vec![0; journeys.len()]);
    for (index, touch, sign) in iter_touch_changes(journeys) {
        let touch_count = touch_counts.entry(get_group(touch)).or_default();
        if *touch_count == 0 || *touch_count + sign == 0 {
            group_changes.push((index, touch, sign));
            count_changes[index] += sign;
        }
        *touch_count += sign;
    }
    // The credit of a group that is in every journey before each index.
    let (mut prefix_sums, mut group_count) = (vec![[0; 2]], 0);
    for (index, journey) in journeys.iter().enumerate() {
        group_count += count_changes[index];
        prefix_sums.push([0, 1].map(|counter| prefix_sums[index][counter] + journey.credit[counter] / group_count));
    }
    let total = prefix_sums[journeys.len()];
    for (index, touch, sign) in group_changes {
        add_credit(touch, [0, 1].map(|counter| sign * (total[counter] - prefix_sums[index][counter])));
    }
}
