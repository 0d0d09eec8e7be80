//! `count(DISTINCT user_id)` whose partial state is a count. It is right only if no user is in two partial aggregates.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{ScalarValue, internal_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};

use crate::error::Result;

pub(crate) fn create_count_users() -> Arc<AggregateUDF> {
    Arc::new(CountUsers(Signature::any(1, Volatility::Immutable)).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct CountUsers(Signature);

impl AggregateUDFImpl for CountUsers {
    fn name(&self) -> &str {
        "count_users"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Int64)
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::<UserCounter>::default())
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::<UserCounter>::default())
    }
}

#[derive(Debug, Default)]
struct UserCounter {
    /// From 1 on.
    user_numbers: foldhash::HashMap<Box<str>, u32>,
    id_byte_count: usize,
    /// The (group, user) pairs that were counted. The group numbers include the emitted groups.
    pairs: foldhash::HashSet<(usize, u32)>,
    /// The count and the number of the latest user of each group.
    groups: Vec<(i64, u32)>,
    emitted_group_count: usize,
}

impl UserCounter {
    fn get_user_number(&mut self, id: &str) -> u32 {
        self.user_numbers.get(id).copied().unwrap_or_else(|| {
            self.id_byte_count += id.len();
            self.user_numbers.insert(id.into(), self.user_numbers.len() as u32 + 1);
            self.user_numbers.len() as u32
        })
    }
}

impl GroupsAccumulator for UserCounter {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        group_indexes: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.groups.resize(group_count, (0, 0));
        let (ids, mut previous_id, mut user) = (cast(&values[0], &DataType::Utf8View)?, None, 0);
        for (row, (id, &group_index)) in ids.as_string_view().iter().zip(group_indexes).enumerate() {
            let Some(id) = id.filter(|_| filter.is_none_or(|filter| filter.is_valid(row) && filter.value(row))) else {
                continue;
            };
            if previous_id.replace(id) != Some(id) {
                user = self.get_user_number(id);
            }
            let (count, latest_user) = &mut self.groups[group_index];
            if std::mem::replace(latest_user, user) != user {
                *count += i64::from(self.pairs.insert((self.emitted_group_count + group_index, user)));
            }
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], group_indexes: &[usize], group_count: usize) -> Result<()> {
        self.groups.resize(group_count, (0, 0));
        let counts = states[0].as_primitive::<Int64Type>().values();
        counts.iter().zip(group_indexes).for_each(|(count, &group_index)| self.groups[group_index].0 += count);
        Ok(())
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let groups = emit_to.take_needed(&mut self.groups);
        self.emitted_group_count += groups.len();
        Ok(Arc::new(Int64Array::from_iter_values(groups.into_iter().map(|(count, _)| count))))
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![GroupsAccumulator::evaluate(self, emit_to)?])
    }

    fn convert_to_state(&self, _: &[ArrayRef], _: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        internal_err!("count_users cannot skip its partial aggregation")
    }

    fn size(&self) -> usize {
        let id_bytes = self.id_byte_count + self.user_numbers.capacity() * size_of::<(Box<str>, u32)>();
        id_bytes + self.pairs.capacity() * size_of::<(usize, u32)>() + self.groups.capacity() * size_of::<(i64, u32)>()
    }
}

impl Accumulator for UserCounter {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::update_batch(self, values, &vec![0; values[0].len()], None, 1)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::merge_batch(self, states, &vec![0; states[0].len()], 1)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.groups.first().map_or(0, |(count, _)| *count).into())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![Accumulator::evaluate(self)?])
    }

    fn size(&self) -> usize {
        GroupsAccumulator::size(self)
    }
}
