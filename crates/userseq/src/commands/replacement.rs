//! The options with which a bulk load replaces a time range.

use std::ops::Range;

use anyhow::Result;
use clap::Args;
use userseq_model::{Timestamp, describe_range};

use super::deletion::Confirmation;
use crate::inputs::InputArguments;
use crate::selection::parse_range;

#[derive(Args)]
#[command(next_help_heading = "Replacing a time range")]
pub struct ReplacementArguments {
    /// Delete, in the same commit, the events that the dataset has from this date or time on. A date is in --timezone
    #[arg(long, value_name = "TIME", requires = "replace_to")]
    replace_from: Option<String>,
    /// The end of that range, which is excluded. Rows outside the range are refused
    #[arg(long, value_name = "TIME", requires = "replace_from")]
    replace_to: Option<String>,
    #[command(flatten)]
    confirmation: Confirmation,
}

impl ReplacementArguments {
    /// Returns the range to replace, if any.
    pub fn parse_range(&self, input: &InputArguments) -> Result<Option<Range<Timestamp>>> {
        let bounds = [("--replace-from", &self.replace_from), ("--replace-to", &self.replace_to)];
        self.replace_from.as_ref().map(|_| parse_range(bounds, input.timezone.as_ref())).transpose()
    }

    /// Like [`Self::parse_range`], and fails unless the user agrees to delete the range from `dataset`.
    pub fn confirm_range(&self, input: &InputArguments, dataset: &str) -> Result<Option<Range<Timestamp>>> {
        let range = self.parse_range(input)?;
        if let Some(range) = &range {
            self.confirmation.confirm(&format!("the events {}", describe_range(range)), dataset)?;
        }
        Ok(range)
    }
}
