//! The models that share each conversion among its own touches.

use userseq_model::DECIMAL_SCALE;
use userseq_model::query::{Attribution, AttributionModel};

use super::credit_tree::CreditTree;
use super::journeys::Journey;
use super::touches::TouchList;

/// Creates the tree that weighs `touches` as `model` does.
pub fn create_tree(attribution: &Attribution, model: AttributionModel, touches: &TouchList) -> CreditTree {
    let half_life = if model == AttributionModel::TimeDecay { attribution.half_life as f64 } else { f64::INFINITY };
    CreditTree::new(&touches.list_timestamps(), half_life)
}

/// Calls `add_credit` with the shares that `model` gives to each touch of `journeys`.
pub fn share_among_touches(
    attribution: &Attribution,
    model: AttributionModel,
    touches: &TouchList,
    tree: &mut CreditTree,
    journeys: &[Journey],
    mut add_credit: impl FnMut(usize, [i128; 2]),
) {
    for Journey { touches: touch_set, credit } in journeys {
        let (first, last) = (touches.find_first(touch_set), touches.find_last(touch_set));
        match model {
            AttributionModel::FirstTouch => add_credit(first, *credit),
            AttributionModel::LastTouch => add_credit(last, *credit),
            AttributionModel::PositionBased => {
                let middle_touches = touch_set.remove_touch(first).remove_touch(last);
                let [first_weight, last_weight] = attribution.position_weights;
                let weights = match middle_touches.is_empty() {
                    true if first == last || first_weight + last_weight == 0 => [1, 1, 0],
                    true => [first_weight, last_weight, 0],
                    false => [first_weight, last_weight, DECIMAL_SCALE - first_weight - last_weight],
                };
                let [first_credit, last_credit, middle_credit] = split_credit(*credit, weights.map(i128::from));
                add_credit(first, first_credit);
                add_credit(last, last_credit);
                tree.spread_credit(middle_touches.ranges(), middle_credit);
            }
            _ => tree.spread_credit(touch_set.ranges(), *credit),
        }
    }
    tree.drain_credit(add_credit);
}

fn split_credit(credit: [i128; 2], weights: [i128; 3]) -> [[i128; 2]; 3] {
    let total: i128 = weights.iter().sum();
    weights.map(|weight| credit.map(|counter| counter / total * weight + counter % total * weight / total))
}
