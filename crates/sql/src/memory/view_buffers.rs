//! Bounds the list of data buffers in an array of views, which no budget counts.
//!
//! A slice keeps the whole list, and a concatenation appends the lists of its parts. A window does both, so each window of a
//! chain would multiply the list.

use std::collections::HashMap;

use datafusion::arrow::array::{
    ArrayData, ArrayRef, ByteView, GenericByteViewArray, MAX_INLINE_VIEW_LEN, RecordBatch, RecordBatchOptions,
    make_array,
};
use datafusion::arrow::datatypes::{BinaryViewType, ByteViewType, DataType, StringViewType};

use super::extent::has_variable_size;
use crate::error::Result;

/// A list of this length is not worth a pass over the views.
const MAX_IGNORED_BUFFER_COUNT: usize = 8;

/// Returns `batch` without unused or repeated data buffers in its long lists. It copies no text.
pub(super) fn remove_redundant_buffers(batch: RecordBatch) -> Result<RecordBatch> {
    let rebuild_column = |column: &ArrayRef| match has_variable_size(column.data_type()) {
        true => Ok(rebuild_array(column.to_data())?.map_or(column.clone(), make_array)),
        false => Ok(column.clone()),
    };
    let columns = batch.columns().iter().map(rebuild_column).collect::<Result<_>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows())).with_match_field_names(false);
    Ok(RecordBatch::try_new_with_options(batch.schema(), columns, &options)?)
}

/// Returns `None` if `array` has no long list at any depth.
fn rebuild_array(array: ArrayData) -> Result<Option<ArrayData>> {
    let has_long_list = array.buffers().len() > MAX_IGNORED_BUFFER_COUNT;
    match array.data_type() {
        DataType::Utf8View if has_long_list => rebuild_views::<StringViewType>(array.into()).map(Some),
        DataType::BinaryView if has_long_list => rebuild_views::<BinaryViewType>(array.into()).map(Some),
        _ => {
            let (mut children, mut is_changed) = (array.child_data().to_vec(), false);
            for child in &mut children {
                if let Some(new_child) = rebuild_array(child.clone())? {
                    (*child, is_changed) = (new_child, true);
                }
            }
            Ok(is_changed.then(|| array.into_builder().child_data(children).build()).transpose()?)
        }
    }
}

fn rebuild_views<T: ByteViewType>(array: GenericByteViewArray<T>) -> Result<ArrayData> {
    let (views, old_buffers, nulls) = array.into_parts();
    let (mut buffers, mut indexes_by_range, mut new_indexes) =
        (Vec::new(), HashMap::new(), vec![None; old_buffers.len()]);
    let convert_view = |(row, &view): (usize, &u128)| {
        let ByteView { length, buffer_index, .. } = view.into();
        if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            return 0;
        } else if length <= MAX_INLINE_VIEW_LEN {
            return view;
        }
        let new_index = *new_indexes[buffer_index as usize].get_or_insert_with(|| {
            let buffer = &old_buffers[buffer_index as usize];
            *indexes_by_range.entry(buffer.as_ptr_range()).or_insert_with(|| {
                buffers.push(buffer.clone());
                buffers.len() as u32 - 1
            })
        });
        ByteView::from(view).with_buffer_index(new_index).as_u128()
    };
    let views = views.iter().enumerate().map(convert_view).collect();
    Ok(GenericByteViewArray::<T>::try_new(views, buffers, nulls)?.into())
}
