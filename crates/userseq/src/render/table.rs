//! Aligned plain-text tables.

use std::fmt;

use console::{Alignment, measure_text_width, pad_str, style};

const COLUMN_GAP: &str = "  ";

/// A table whose columns are as wide as their widest cell. Cells are printed verbatim, so the caller passes users'
/// text through [`escape_text`](super::text::escape_text).
#[derive(Default)]
pub struct Table {
    headers: Vec<String>,
    alignments: Vec<Alignment>,
    rows: Vec<Vec<String>>,
}

impl Table {
    /// Appends left-aligned columns.
    pub fn add_text_columns(&mut self, headers: impl IntoIterator<Item = impl Into<String>>) {
        self.add_columns(headers, Alignment::Left);
    }

    /// Appends right-aligned columns.
    pub fn add_number_columns(&mut self, headers: impl IntoIterator<Item = impl Into<String>>) {
        self.add_columns(headers, Alignment::Right);
    }

    fn add_columns(&mut self, headers: impl IntoIterator<Item = impl Into<String>>, alignment: Alignment) {
        self.headers.extend(headers.into_iter().map(Into::into));
        self.alignments.resize(self.headers.len(), alignment);
    }

    /// Appends a row. Missing trailing cells are blank.
    pub fn add_row(&mut self, cells: impl IntoIterator<Item = String>) {
        self.rows.push(cells.into_iter().collect());
    }

    /// Keeps the first `row_limit` rows and returns the number removed.
    pub fn truncate(&mut self, row_limit: usize) -> usize {
        self.rows.drain(row_limit.min(self.rows.len())..).count()
    }

    fn measure_columns(&self) -> Vec<usize> {
        let mut widths = vec![0; self.headers.len()];
        for row in self.rows.iter().chain([&self.headers]) {
            for (width, cell) in widths.iter_mut().zip(row) {
                *width = measure_text_width(cell).max(*width);
            }
        }
        widths
    }

    fn format_row(&self, cells: &[String], widths: &[usize]) -> String {
        let columns = cells.iter().zip(widths).zip(&self.alignments);
        let padded: Vec<_> =
            columns.map(|((cell, width), alignment)| pad_str(cell, *width, *alignment, None)).collect();
        padded.join(COLUMN_GAP).trim_end().to_owned()
    }
}

impl fmt::Display for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.rows.is_empty() {
            return writeln!(formatter, "(no rows)");
        }
        let widths = self.measure_columns();
        writeln!(formatter, "{}", style(self.format_row(&self.headers, &widths)).bold())?;
        self.rows.iter().try_for_each(|row| writeln!(formatter, "{}", self.format_row(row, &widths)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_align_by_display_width() {
        let mut table = Table::default();
        table.add_text_columns(["name"]);
        table.add_number_columns(["users"]);
        table.add_row(["日本語".to_owned(), "7".to_owned()]);
        table.add_row(["a".to_owned(), "1,234".to_owned()]);
        let text = table.to_string();
        assert_eq!(console::strip_ansi_codes(&text), "name    users\n日本語      7\na       1,234\n");
    }
}
