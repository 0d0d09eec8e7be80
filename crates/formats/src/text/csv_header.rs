//! Finds the header and the delimiter of a CSV file.
//!
//! The header is the first line that names the required columns under some delimiter, so neither is guessed from
//! statistics, and titles above the table need no special case. A table requires only its key, which a title may equal.

use super::chunk::Chunker;
use super::csv::{Dialect, split_line};
use super::table_csv::{QuoteStyle, TableDialect};
use crate::limits::MAX_TITLE_LINE_COUNT;
use crate::names::{ColumnNames, Reserved, Role, describe_missing_columns, find_missing_columns};
use crate::{Error, ReadOptions, Result};

const DELIMITERS: [u8; 4] = [b',', b'\t', b';', b'|'];
/// How far below a possible title the header of a table is searched for.
const LOOKAHEAD_BYTES: usize = 256 << 10;

/// Consumes the lines up to and including the header; returns the dialect and the column names.
pub(super) fn read_header(input: &str, chunker: &mut Chunker, options: &ReadOptions) -> Result<(Dialect, Vec<String>)> {
    if let Some(header) = &options.header {
        let line = chunker.peek_line().map_err(|cause| Error::from_read(input, cause))?.unwrap_or_default();
        let delimiter = split_by_each_delimiter(line, options)
            .min_by_key(|(_, fields)| fields.len().abs_diff(header.len()))
            .map_or(b',', |(delimiter, _)| delimiter);
        let header = Vec::from_iter(header.iter().map(|name| name.trim().to_owned()));
        return Ok((create_dialect(delimiter, false, QuoteStyle::Selective, &header, options), header));
    }
    let mut closest: Option<(_, Vec<String>)> = None;
    for _ in 0..=MAX_TITLE_LINE_COUNT {
        let Some(line) = chunker.peek_line().map_err(|cause| Error::from_read(input, cause))? else { break };
        let (line_length, mut candidates) = (line.len(), Vec::from_iter(split_by_each_delimiter(line, options)));
        // A standalone table requires no column, so every delimiter fits.
        if options.table_key.as_deref() == Some("") {
            candidates.sort_by_key(|(_, fields)| std::cmp::Reverse(fields.len()));
        }
        if closest.is_none() && str::from_utf8(line).is_err() {
            let message = "the header is not UTF-8 text; save the file as UTF-8 CSV, NDJSON or Parquet";
            return Err(Error::from_input(input, message));
        }
        let has_quoted_header = line.starts_with(b"\"");
        chunker.skip_bytes(line_length);
        for (delimiter, fields) in candidates {
            let quote_style = QuoteStyle::detect(&fields, delimiter, options);
            let header = read_names(&fields, quote_style, options);
            let missing_count = find_missing_columns(&header, options).len();
            if missing_count == 0 {
                if is_table_title(&header, chunker, options).map_err(|cause| Error::from_read(input, cause))? {
                    break;
                }
                let is_padded = fields.iter().any(|(field, _)| field.trim() != field);
                let dialect = create_dialect(delimiter, is_padded, quote_style, &header, options);
                return Ok((Dialect { has_quoted_header, ..dialect }, header));
            }
            let distance = (missing_count, header.len() == 1);
            if closest.as_ref().is_none_or(|(closest_distance, _)| distance < *closest_distance) {
                closest = Some((distance, header));
            }
        }
    }
    let message = describe_missing_columns(&closest.map(|(_, header)| header).unwrap_or_default(), options);
    let message = message.unwrap_or_default() + "; if the file has no header, name its columns with --header";
    Err(Error::from_input(input, message))
}

fn read_names(fields: &[(String, bool)], quote_style: QuoteStyle, options: &ReadOptions) -> Vec<String> {
    let names = fields.iter().map(|(field, _)| field.trim());
    let may_be_escaped = options.table_key.is_some() || quote_style == QuoteStyle::Strings;
    names.map(|name| if may_be_escaped { quote_style.unescape_text(name) } else { name }.to_owned()).collect()
}

/// Returns whether `header` has only the key of a table, and a line below it has the key and other columns.
fn is_table_title(header: &[String], chunker: &mut Chunker, options: &ReadOptions) -> std::io::Result<bool> {
    let has_several_names = |header: &[String]| header.iter().filter(|name| !name.is_empty()).count() > 1;
    if options.table_key.is_none() || has_several_names(header) {
        return Ok(false);
    }
    let lines = chunker.peek_bytes(LOOKAHEAD_BYTES)?.split(|byte| b"\r\n".contains(byte));
    let lines = lines.filter(|line| !line.trim_ascii().is_empty()).take(MAX_TITLE_LINE_COUNT);
    Ok(lines.flat_map(|line| split_by_each_delimiter(line, options)).any(|(delimiter, fields)| {
        let header = read_names(&fields, QuoteStyle::detect(&fields, delimiter, options), options);
        has_several_names(&header) && find_missing_columns(&header, options).is_empty()
    }))
}

fn create_dialect(
    delimiter: u8,
    is_padded: bool,
    quote_style: QuoteStyle,
    header: &[String],
    options: &ReadOptions,
) -> Dialect {
    let names = ColumnNames::new(header, options);
    let timestamp_index = header.iter().position(|name| names.get_role(name) == Role::Reserved(Reserved::Timestamp));
    let timestamp_index = timestamp_index.filter(|_| options.quoting.is_none());
    let table = options.table_key.is_some().then(|| TableDialect::new(quote_style, header, options));
    let is_export = quote_style == QuoteStyle::Strings;
    Dialect { is_padded, is_export, timestamp_index, table, ..Dialect::new(delimiter, options.quoting) }
}

fn split_by_each_delimiter(line: &[u8], options: &ReadOptions) -> impl Iterator<Item = (u8, Vec<(String, bool)>)> {
    DELIMITERS
        .into_iter()
        .filter_map(|delimiter| Some((delimiter, split_line(line, Dialect::new(delimiter, options.quoting))?)))
}
