//! The [segments](super::super::windows) of one user, for all classes of touches, and their weights and rates.

use std::hint::select_unpredictable;
use std::ops::Range;

use userseq_model::Timestamp;

use super::super::credit::{Rate, WholeCredit};
use super::super::credit_table::{MAX_NARROW_CREDIT, NARROW_CAPACITY, get_narrow_scales};
use super::super::decay::{Decay, UNIT_WEIGHT};
use super::super::passes::CompensatedSum;
use super::super::shares::to_float;
use super::super::time_decay::MIN_WEIGHT_SUM;
use super::conversions::UserConversions;
use crate::analyses::grow_to;
use crate::control::get_heap_bytes;

/// Segment `i` ends at edge `i`. The lists keep their longest length.
#[derive(Clone, Default)]
pub(super) struct Segments {
    /// The edges of each class.
    classes: Vec<Range<usize>>,
    /// How long each edge precedes the last conversion. Older touches lie before the edge.
    ages: Vec<f64>,
    /// Per edge: twice the index of its conversion, plus 1 if the window ends there.
    terms: Vec<u32>,
    weights: Vec<i128>,
    /// In the units of narrow sums.
    rates: Vec<Rate>,
    /// By term: the sums of the weights before the start and before the end of each window, and its signed rate.
    term_weights: Vec<[i128; 2]>,
    term_rates: Vec<[Rate; 2]>,
}

/// What a user's touches receive.
pub(super) struct UserCredit {
    pub attributed: WholeCredit,
    /// The sum of the magnitudes of the credit, in the units of narrow sums and before rounding.
    pub magnitude: f64,
}

impl Segments {
    #[inline(always)]
    pub fn clear(&mut self) {
        self.classes.clear();
    }

    #[inline(always)]
    fn len(&self) -> usize {
        self.classes.last().map_or(0, |edges| edges.end)
    }

    /// Adds the edges of the windows of conversions at `times`, in the order of a slab. No touch precedes `first_time`.
    #[inline(always)]
    pub fn add_class(&mut self, times: &[Timestamp], lookback: i64, first_time: Timestamp) {
        let (last_time, start) = (times[times.len() - 1], self.len());
        let max_skipped_time = first_time.min(times[0] + 1) + lookback;
        let (mut closed, mut opened) = (0, times.partition_point(|time| *time <= max_skipped_time));
        let end = start + 2 * times.len() - opened;
        if self.ages.len() <= end {
            self.grow_lists(2 * end + 1);
        }
        let edges = self.ages[start..end].iter_mut().zip(&mut self.terms[start..end]);
        for ((age, term), weight) in edges.zip(&mut self.weights[start..end]) {
            let start_time = times[opened.min(times.len() - 1)] - lookback;
            let end_time = times[closed] + 1;
            let is_start = (opened < times.len()) & (start_time <= end_time);
            *age = (last_time - select_unpredictable(is_start, start_time, end_time)) as f64;
            (*term, *weight) = (select_unpredictable(is_start, 2 * opened, 2 * closed + 1) as u32, 0);
            opened += usize::from(is_start);
            closed += usize::from(!is_start);
        }
        self.classes.push(start..end);
    }

    #[cold]
    fn grow_lists(&mut self, len: usize) {
        grow_to(&mut self.ages, len);
        grow_to(&mut self.terms, len);
        grow_to(&mut self.weights, len);
        grow_to(&mut self.rates, len);
    }

    /// Returns the edges of `class` that follow a touch of `age`, which must not be negative.
    #[inline(always)]
    pub fn find_edges(&self, class: usize, age: i64) -> Range<usize> {
        let edges = self.classes[class].clone();
        edges.start + self.ages[edges.clone()].partition_point(|edge_age| *edge_age >= age as f64)..edges.end
    }

    #[inline(always)]
    pub fn get_edge_ages(&self) -> &[f64] {
        &self.ages[..self.len()]
    }

    /// Returns the fixed-point weight of the touches in each segment.
    #[inline(always)]
    pub fn get_weights(&mut self) -> &mut [i128] {
        &mut self.weights
    }

    /// Returns the credit of a touch of weight 1 in each segment.
    #[inline(always)]
    pub fn get_rates(&self) -> &[Rate] {
        &self.rates[..self.len()]
    }

    /// Computes the rates from the weights, unless a weight has too few bits or a credit is too large for narrow sums.
    #[inline(always)]
    pub fn compute_rates(&mut self, user: UserConversions, decay: Decay) -> Option<UserCredit> {
        let (len, scales) = (user.times.len(), get_narrow_scales(true));
        let term_weights = &mut grow_to(&mut self.term_weights, len)[..len];
        for edges in &self.classes {
            let (mut total, term_weights) = (0, term_weights.as_flattened_mut());
            for (term, weight) in self.terms[edges.clone()].iter().zip(&self.weights[edges.clone()]) {
                total += weight;
                term_weights[*term as usize] += total;
            }
        }
        let (mut credit, mut max_credit, mut is_precise) =
            (UserCredit { attributed: WholeCredit::default(), magnitude: 0.0 }, 0.0, true);
        let term_rates = &mut grow_to(&mut self.term_rates, len)[..len];
        let conversions = user.times.iter().zip(user.values);
        for ((weights, rates), (time, value)) in term_weights.iter_mut().zip(&mut *term_rates).zip(conversions) {
            // This also leaves zeros for the next user.
            let [start_weight, end_weight] = std::mem::take(weights);
            let weight = end_weight - start_weight;
            if weight == 0 {
                *rates = [[0.0; 2]; 2];
                continue;
            }
            let share = UNIT_WEIGHT as f64 / to_float(weight);
            let rate = [share * scales[0], share * *value as f64 * scales[1]];
            *rates = [[-rate[0], -rate[1]], rate];
            let magnitude = scales[0] + (*value as f64).abs() * scales[1];
            let max_share = share * decay.bound_weight(*time);
            max_credit += magnitude * if max_share < 1.0 { max_share } else { 1.0 };
            credit.magnitude += magnitude;
            credit.attributed.add_conversion((*value).into());
            is_precise &= weight >= MIN_WEIGHT_SUM;
        }
        for edges in &self.classes {
            let (mut sum, term_rates) = (CompensatedSum::default(), term_rates.as_flattened());
            for (term, rate) in self.terms[edges.clone()].iter().zip(&mut self.rates[edges.clone()]).rev() {
                *rate = sum.add(term_rates[*term as usize]);
            }
        }
        (is_precise && max_credit < MAX_NARROW_CREDIT && credit.magnitude < NARROW_CAPACITY).then_some(credit)
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.ages)
            + get_heap_bytes(&self.terms)
            + get_heap_bytes(&self.weights)
            + get_heap_bytes(&self.rates)
            + get_heap_bytes(&self.term_weights)
            + get_heap_bytes(&self.term_rates)
    }
}
