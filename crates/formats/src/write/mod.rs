//! Writes events in each format, so that reading them back under the same schema gives the same events.

mod arrow;
mod rows;
mod text;

use std::io::Write;

use userseq_model::{EventBatch, Id, IdScheme, IdentityDeclaration, Schema, TextColumn};

use self::arrow::{BinaryWriter, RecordBatchEncoder};
pub use self::rows::RowWriter;
use self::text::TextWriter;
use crate::{Error, Format, Result};

/// What to write besides the events.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteOptions {
    /// Whether to add the column `_generated_id`, so that the reader keeps the ids of rows without an `event_id`.
    pub occurrence_column: bool,
}

/// Writes batches that follow one schema. The output is complete only after [`Self::finish`].
pub struct EventWriter<W: Write + Send>(Encoder<W>);

enum Encoder<W: Write + Send> {
    Binary(RecordBatchEncoder, BinaryWriter<W>),
    Text(TextWriter<W>),
}

impl<W: Write + Send> EventWriter<W> {
    /// Writes the header of `format` to `output`, which needs no buffering.
    pub fn new(output: W, format: Format, schema: &Schema, options: WriteOptions) -> Result<Self> {
        Self::with_identity(output, format, schema, (&IdentityDeclaration::default(), &IdScheme::default()), options)
    }

    /// Like [`Self::new`]. Parquet and Arrow record `identity`, unless `schema` lacks a property of its key, and the
    /// `scheme` of any generated ids.
    pub fn with_identity(
        output: W,
        format: Format,
        schema: &Schema,
        (identity, scheme): (&IdentityDeclaration, &IdScheme),
        options: WriteOptions,
    ) -> Result<Self> {
        Ok(Self(match format {
            Format::Parquet | Format::Arrow => {
                let mut encoder = RecordBatchEncoder::new(schema, options);
                if !identity.is_empty()
                    && identity.key.get_names().iter().all(|name| schema.find_property(name).is_some())
                {
                    encoder.record_identity(identity);
                }
                if options.occurrence_column && *scheme != IdScheme::default() {
                    encoder.record_id_scheme(scheme);
                }
                let writer = BinaryWriter::new(output, format, encoder.arrow_schema())?;
                Encoder::Binary(encoder, writer)
            }
            Format::Csv | Format::Ndjson => {
                Encoder::Text(TextWriter::new(output, format, schema, options).map_err(Error::from_write)?)
            }
        }))
    }

    /// Ends a Parquet row group, which stays in memory until then, once its encoded size reaches `byte_count`.
    pub fn limit_row_group_bytes(&mut self, byte_count: usize) {
        if let Encoder::Binary(_, writer) = &mut self.0 {
            writer.limit_row_group_bytes(byte_count);
        }
    }

    /// Appends the events of `batch`.
    pub fn write(&mut self, batch: &EventBatch) -> Result<()> {
        match &mut self.0 {
            Encoder::Binary(encoder, writer) => writer.write(&encoder.encode(batch)?),
            Encoder::Text(writer) => writer.write(batch).map_err(Error::from_write),
        }
    }

    /// Writes the footer, flushes the output and returns it.
    pub fn finish(self) -> Result<W> {
        match self.0 {
            Encoder::Binary(_, writer) => writer.finish(),
            Encoder::Text(writer) => writer.lines.finish().map_err(Error::from_write),
        }
    }
}

/// Returns `batches` as one complete file or request body.
pub fn encode_batches(
    batches: &[EventBatch],
    format: Format,
    schema: &Schema,
    options: WriteOptions,
) -> Result<Vec<u8>> {
    let mut writer = EventWriter::new(Vec::new(), format, schema, options)?;
    batches.iter().try_for_each(|batch| writer.write(batch))?;
    writer.finish()
}

/// Returns the Arrow body of a live batch. It has only the properties that `batches` use, and their generated ids.
pub fn encode_live_body(batches: &[EventBatch]) -> Result<Vec<u8>> {
    let mut schema = Schema::default();
    for property in batches.iter().flat_map(EventBatch::iter_properties) {
        schema.add_property(&property.name, property.property_type).map_err(Error::from_write)?;
    }
    let settings = EventBatch::join_parse_settings(batches).map_err(Error::from_write)?;
    let occurrence_column = batches.iter().any(|batch| !batch.event_ids.generated_ids.is_empty());
    let mut encoder = RecordBatchEncoder::new(&schema, WriteOptions { occurrence_column });
    encoder.record_used_settings(&settings);
    let mut writer = BinaryWriter::new(Vec::new(), Format::Arrow, encoder.arrow_schema())?;
    batches.iter().try_for_each(|batch| writer.write(&encoder.encode(batch)?))?;
    writer.finish()
}

/// Returns the values of the column `_generated_id`, with an empty text for null.
fn format_generated_ids(batch: &EventBatch) -> TextColumn {
    let (mut texts, mut last_id, mut last_text) = (TextColumn::default(), None, String::new());
    for row in 0..batch.len() {
        let Id::Generated(id) = batch.event_ids.get(row) else {
            texts.push("");
            continue;
        };
        if last_id.replace(id) != Some(id) {
            let is_occurrence = id.source == userseq_model::GeneratedId::MISSING.source;
            last_text = if is_occurrence { id.number.to_string() } else { id.to_string() };
        }
        texts.push(&last_text);
    }
    texts
}
