//! Joins the users of a run with the rows of a user table. Both are sorted by user hash.

use hashbrown::HashMap;
use userseq_model::query::Scalar;
use userseq_model::{HashRange, PropertyType};

use super::mapping::OutputBuilder;
use crate::selection::convert_number;
use crate::{Block, Result, RunReader, RunView, Section, TextBuffer};

/// Returns the output for each user of each block of `run`. Only those in `hash_range` are looked up in `table_runs`.
pub(super) fn list_user_outputs(
    run: &RunReader,
    hash_range: HashRange,
    table_runs: &[RunView],
    property_index: Option<usize>,
    builder: &mut OutputBuilder,
) -> Result<Vec<u32>> {
    let absent_output = builder.add_value(if property_index.is_some() { Scalar::Null } else { Scalar::Boolean(false) });
    let user_count: usize = run.blocks().iter().map(|info| info.user_count).sum();
    builder.charge_bytes(user_count * size_of::<u32>());
    let mut outputs = vec![absent_output; user_count];
    for table_run in table_runs {
        let Some(range) = table_run.hash_range.intersect(hash_range) else { continue };
        let mut values = ColumnReader { property_index, builder, text_outputs: HashMap::new() };
        let mut remaining_outputs = &mut outputs[..];
        for (block_index, info) in run.blocks().iter().enumerate() {
            let block_outputs = remaining_outputs.split_off_mut(..info.user_count).expect("every user has an output");
            let Some(range) = info.hash_range().intersect(range) else { continue };
            values.builder.charge_bytes(0);
            let (reader, table_reader) = (run.reopen_transient(), table_run.run.open_reader());
            for table_block in table_reader.find_blocks(range) {
                for section in table_block.sections() {
                    let pairs = match_users(reader.read_block(block_index)?, table_run, (table_block, section), range)?;
                    values.write_outputs(section, &pairs, block_outputs)?;
                }
            }
        }
    }
    Ok(outputs)
}

/// Returns the users of `block` in `range` who have a visible row in a section of a table, each with that row.
fn match_users(
    block: Block,
    table_run: &RunView,
    (table_block, section): (Block, Section),
    range: HashRange,
) -> Result<Vec<(usize, usize)>> {
    let (links, offsets) = (block.link_users(&table_block)?, section.user_offsets()?);
    let hidden_rows = table_run.hidden_rows(table_block.index(), section.type_code());
    // The rows of a table have one type, so every user of its block is an entry of the section.
    let find_row = |user| Some((user, offsets.get(links.get_other_index(user)? as usize) as usize));
    let pairs = block.find_users(range)?.filter_map(find_row);
    Ok(pairs.filter(|&(_, row)| hidden_rows.is_none_or(|rows| rows.get(row) == 0)).collect())
}

/// Reads one column of one run of a table.
struct ColumnReader<'a> {
    property_index: Option<usize>,
    builder: &'a mut OutputBuilder,
    /// By the run's dictionary code.
    text_outputs: HashMap<usize, u32>,
}

impl ColumnReader<'_> {
    /// Sets, for each (user, row) in `pairs`, the user's element of `outputs` to the value in that row of `section`.
    fn write_outputs(&mut self, section: Section, pairs: &[(usize, usize)], outputs: &mut [u32]) -> Result<()> {
        let Some(index) = self.property_index else {
            let output = self.builder.add_value(Scalar::Boolean(true));
            pairs.iter().for_each(|&(user, _)| outputs[user] = output);
            return Ok(());
        };
        let (property, value_type) = (section.property(index)?, section.run().get_value_type(index));
        let (dictionary, buffer) = (section.run().dictionary(index)?, &mut TextBuffer::default());
        for &(user, row) in pairs {
            let code = property.values.get(row) as usize;
            outputs[user] = match (value_type, self.text_outputs.get(&code)) {
                (PropertyType::String, Some(&output)) => output,
                (PropertyType::String, None) if code == 0 => 0,
                (PropertyType::String, None) => {
                    let output = self.builder.add_value(Scalar::Text(dictionary.get(code - 1, buffer)?));
                    self.text_outputs.insert(code, output);
                    output
                }
                _ => self.builder.add_value(convert_number(property.get_decimal(row), value_type)),
            };
        }
        Ok(())
    }
}
