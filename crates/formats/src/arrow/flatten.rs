//! Replaces each struct column by its members, under dotted names.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow_schema::{DataType, Field, Schema, SchemaRef};

pub(super) fn flatten_schema(schema: SchemaRef) -> SchemaRef {
    flatten_batch(RecordBatch::new_empty(schema)).schema()
}

pub(super) fn flatten_batch(batch: RecordBatch) -> RecordBatch {
    if !batch.columns().iter().any(|array| matches!(array.data_type(), DataType::Struct(_))) {
        return batch;
    }
    let mut columns = Vec::new();
    for (field, array) in batch.schema_ref().fields().iter().zip(batch.columns()) {
        add_members(Field::clone(field), array.clone(), &mut columns);
    }
    let (fields, arrays): (Vec<Field>, Vec<ArrayRef>) = columns.into_iter().unzip();
    let schema = Arc::new(Schema::new_with_metadata(fields, batch.schema_ref().metadata().clone()));
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema, arrays, &options).expect("members have the type of their field")
}

fn add_members(field: Field, array: ArrayRef, columns: &mut Vec<(Field, ArrayRef)>) {
    let Some(members) = array.as_struct_opt() else {
        return columns.push((field.with_nullable(true).with_data_type(array.data_type().clone()), array));
    };
    // This makes a member null wherever its struct is.
    let (member_fields, member_arrays) = members.flatten();
    for (member, array) in member_fields.iter().zip(member_arrays) {
        add_members(Field::clone(member).with_name(format!("{}.{}", field.name(), member.name())), array, columns);
    }
}
