//! The first pass over the files of `userseq ingest`.
//!
//! Only a bulk load is compared with stored rows before it commits. So this pass loads the rows that have neither an id
//! nor a key, and a second one sends the others as live batches, which replace nothing. The load records the hours of all rows,
//! and is refused for them, even if it has none of them.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use userseq_client::Client;
use userseq_client::wire::{DatasetDefinition, LoadCommit, LoadRequest, ReadReport};
use userseq_formats::{Input, select_rows};
use userseq_loader::Loader;
use userseq_model::{ConflictPolicy, DeclaredKey, PartHistory, Schema};

use crate::inputs::{count_cores, parse_load_inputs, start_input_bar};
use crate::upload::{Part, complete_load};

pub struct FileLoad<'a> {
    pub client: &'a Client,
    pub dataset: &'a str,
    pub schema: &'a Schema,
    pub key: &'a DeclaredKey,
}

/// The outcome of the first pass.
pub struct FirstPass {
    /// The commit of the rows without an id, if the files have any row.
    pub commit: Option<ReadReport<LoadCommit>>,
    /// The number of all valid rows.
    pub row_count: u64,
}

impl FileLoad<'_> {
    /// Reads all rows of `inputs`, calls `before_commit`, and then commits those without an id.
    pub async fn run(&self, inputs: Vec<Input>, before_commit: impl FnOnce() -> Result<()>) -> Result<FirstPass> {
        let Self { client, dataset, schema, key } = *self;
        let progress = start_input_bar("Validating", &inputs);
        let totals = Arc::new(Mutex::new((PartHistory::default(), 0)));
        let take_totals = || std::mem::take(&mut *totals.lock().expect("the reader has not panicked"));
        let (key, reader_totals) = (key.clone(), totals.clone());
        let batches = parse_load_inputs(inputs, schema.clone(), count_cores(), progress.clone()).map(move |batch| {
            let batch = batch?;
            let (history, row_count) = &mut *reader_totals.lock().expect("the reader has not panicked");
            history.merge(PartHistory::from_batches(std::slice::from_ref(&batch), &key));
            *row_count += batch.len() as u64;
            let rows = super::list_rows(&batch, &key, false);
            Ok((!rows.is_empty()).then(|| select_rows(batch, &rows)))
        });
        let part = Part::start(batches.filter_map(Result::transpose), None, progress).await?;
        if part.is_empty && totals.lock().expect("the reader has not panicked").1 == 0 {
            before_commit()?;
            return Ok(FirstPass { commit: None, row_count: 0 });
        }
        let request = LoadRequest { dataset: Some(DatasetDefinition::from_schema(schema)), ..LoadRequest::default() };
        let loader =
            Loader { client, dataset, load_id: client.begin_load_with(dataset, None, &request).await?.load_id };
        let mut row_count = 0;
        let upload = async {
            let ReadReport { outcome: mut staged_part, rounded_value_count } = part.stage(&loader, 0, None).await?;
            before_commit()?;
            let (history, total_row_count) = take_totals();
            (staged_part.history, row_count) = (history.finish(), total_row_count);
            staged_part.history.precedes_batches = staged_part.totals.event_count < row_count;
            loader.finish_part(0, &staged_part).await?;
            Ok(rounded_value_count)
        };
        let commit = complete_load(&loader, ConflictPolicy::KeepFirst.into(), false, upload).await?;
        Ok(FirstPass { commit: Some(commit), row_count })
    }
}
