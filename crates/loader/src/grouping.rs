//! Groups consecutive batches into requests of a bounded size.

use futures::{Stream, stream};
use userseq_model::{EventBatch, PropertyColumn};

use crate::LoadError;

const SLICE_ROW_COUNT: usize = 1_000_000;
const SLICE_BYTE_COUNT: usize = 64 << 20;

/// Groups `batches`, which may block, into the contents of slices.
pub fn group_into_slices<E: From<LoadError> + Send + 'static>(
    batches: impl Iterator<Item = Result<EventBatch, E>> + Send + 'static,
) -> impl Stream<Item = Result<Vec<EventBatch>, E>> {
    stream::try_unfold(batches.fuse(), |mut batches| async {
        let task = tokio::task::spawn_blocking(move || {
            let group = take_slice_batches(&mut batches)?;
            Ok((!group.is_empty()).then_some((group, batches)))
        });
        task.await.map_err(LoadError::from)?
    })
}

/// Takes the content of one slice. It is empty once `batches` has ended.
pub fn take_slice_batches<E>(batches: &mut impl Iterator<Item = Result<EventBatch, E>>) -> Result<Vec<EventBatch>, E> {
    take_batches(batches, SLICE_ROW_COUNT, SLICE_BYTE_COUNT)
}

/// Takes batches until they reach `row_limit` rows or about `byte_limit` bytes, or `batches` ends. Empty batches are
/// dropped.
pub fn take_batches<E>(
    batches: &mut impl Iterator<Item = Result<EventBatch, E>>,
    row_limit: usize,
    byte_limit: usize,
) -> Result<Vec<EventBatch>, E> {
    let (mut group, mut row_count, mut byte_count) = (Vec::new(), 0, 0);
    while row_count < row_limit
        && byte_count < byte_limit
        && let Some(batch) = batches.next().transpose()?
    {
        row_count += batch.len();
        byte_count += estimate_byte_count(&batch);
        group.extend((!batch.is_empty()).then_some(batch));
    }
    Ok(group)
}

/// Returns the approximate size of `batch` in memory, which is at least its size in a slice.
fn estimate_byte_count(batch: &EventBatch) -> usize {
    const FIXED_COLUMN_BYTES: usize = 3 * size_of::<u64>() + size_of::<u32>();
    let property_bytes = batch.properties.iter().map(|(_, column)| match column {
        PropertyColumn::String(texts) => batch.len() * size_of::<u32>() + texts.dictionary.byte_count(),
        _ => batch.len() * (size_of::<i64>() + size_of::<bool>()),
    });
    let id_bytes = batch.user_ids.texts.byte_count() + batch.event_ids.texts.byte_count();
    batch.len() * FIXED_COLUMN_BYTES + id_bytes + property_bytes.sum::<usize>()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_group_sizes(row_counts: &[usize], row_limit: usize, byte_limit: usize) -> Vec<Vec<usize>> {
        let create_batch = |&row_count| EventBatch { timestamps: vec![0; row_count], ..EventBatch::default() };
        let mut batches = row_counts.iter().map(create_batch).map(Ok::<_, ()>);
        std::iter::repeat_with(|| take_batches(&mut batches, row_limit, byte_limit).unwrap())
            .take_while(|group| !group.is_empty())
            .map(|group| group.iter().map(EventBatch::len).collect())
            .collect()
    }

    #[test]
    fn groups_keep_the_order_and_end_at_either_limit() {
        assert_eq!(list_group_sizes(&[3, 0, 4, 9, 1], 5, usize::MAX), [vec![3, 4], vec![9], vec![1]]);
        assert_eq!(list_group_sizes(&[0, 0, 3, 4], usize::MAX, 1), [[3], [4]]);
    }
}
