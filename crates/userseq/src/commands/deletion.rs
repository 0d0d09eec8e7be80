//! `userseq erase`, `userseq purge-status`, and the subcommands of `userseq dataset` that delete events.

use std::collections::BTreeSet;
use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args};
use serde_json::json;
use userseq_client::Client;
use userseq_client::wire::{DeletionCommit, PurgeStatus};
use userseq_formats::is_float_spelling;
use userseq_model::{BoundRounding, DeletionFilter, MAX_ERASED_USER_COUNT, MAX_ERASED_USER_ID_BYTES, TimeBound};

use crate::connection::{ClientArguments, wait_until_visible};
use crate::inputs::read_text_file;
use crate::output::print_json;
use crate::progress::start_spinner;
use crate::render::escape_text;
use crate::selection::{SelectionArguments, count_selected_events};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Leaves room in a request body for JSON escapes, which take up to six bytes for one.
const MAX_COMMIT_BYTES: usize = MAX_ERASED_USER_ID_BYTES / 8;
/// `erase` takes one of the first three, or any of the others.
const FILTER_ARGUMENTS: [&str; 6] = ["user_ids", "users_file", "before", "from", "to", "events"];

#[derive(Args)]
pub struct Confirmation {
    /// Do not ask for confirmation. Required if standard input is not a terminal
    #[arg(long)]
    yes: bool,
}

impl Confirmation {
    /// Fails unless the user agrees to delete `description` of `dataset`.
    pub fn confirm(&self, description: &str, dataset: &str) -> Result<()> {
        if self.yes {
            return Ok(());
        }
        let warning = format!("this permanently deletes {description} of dataset {dataset:?}");
        ensure!(std::io::stdin().is_terminal(), "{warning}; add --yes to confirm");
        eprint!("warning: {warning}\nType the name of the dataset to confirm: ");
        let mut answer = String::new();
        std::io::stdin().read_line(&mut answer)?;
        ensure!(answer.trim() == dataset, "the name does not match; nothing was deleted");
        Ok(())
    }
}

#[derive(Args)]
#[command(group = ArgGroup::new("filter").required(true).multiple(true).args(FILTER_ARGUMENTS))]
#[command(group = ArgGroup::new("whole").args(&FILTER_ARGUMENTS[..3]).conflicts_with_all(&FILTER_ARGUMENTS[3..]))]
pub struct EraseArguments {
    /// The name of the dataset
    dataset: String,
    /// The users whose events are deleted
    #[arg(value_name = "USER_ID")]
    user_ids: Vec<String>,
    /// A file with one user id on each line, or - for standard input
    #[arg(long, value_name = "FILE")]
    users_file: Option<PathBuf>,
    /// Delete the events of all users before this time, in RFC 3339
    #[arg(long, value_name = "TIME", value_parser = TimeBound::parse_rfc_3339)]
    before: Option<TimeBound>,
    #[command(flatten)]
    selection: SelectionArguments,
    /// Only count the events that --from, --to and --events select
    #[arg(long, conflicts_with = "whole")]
    dry_run: bool,
    #[command(flatten)]
    confirmation: Confirmation,
}

impl EraseArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let user_ids = match &self.users_file {
            Some(path) => read_user_ids(path)?,
            None => BTreeSet::from_iter(self.user_ids),
        };
        let mut filter = match self.before {
            Some(bound) => DeletionFilter::Before(bound.round(BoundRounding::Refuse).context("invalid --before")?),
            None => DeletionFilter::Users(user_ids),
        };
        if self.selection.is_present() {
            let client = arguments.create_reader()?;
            let schema = client.get_dataset(&self.dataset).await?.to_schema();
            let selection = self.selection.parse(&schema, BoundRounding::Refuse)?;
            selection.check_unambiguous()?;
            if self.dry_run {
                let event_count = count_selected_events(&client, &self.dataset, &selection).await?;
                return print_json(&json!({"deleted_event_count": event_count}));
            }
            filter = DeletionFilter::Events(selection);
        }
        self.confirmation.confirm(&format!("{filter:?}"), &self.dataset)?;
        let (client, mut sequence) = (arguments.create_writer()?, 0);
        for part in split_filter(filter) {
            let commit = client.delete_events(&self.dataset, &part).await;
            sequence = commit.context("some events may not be deleted yet; repeat the command")?.sequence;
        }
        wait_until_visible(&client, sequence).await;
        print_json(&DeletionCommit { sequence })
    }
}

/// Reads one id from each line. An id that the dataset lacks is no error, so a line that is padded, quoted, has
/// several fields or is a float that a load reads as an integer would silently erase nobody, and is refused.
fn read_user_ids(path: &Path) -> Result<BTreeSet<String>> {
    let mut user_ids = BTreeSet::new();
    for (line, line_number) in read_text_file(path)?.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty()) {
        ensure!(
            line == line.trim()
                && !line.starts_with(['"', '\'', '{'])
                && !line.starts_with("=\"")
                && !line.contains([',', ';', '\t', '\r']),
            "{}: line {line_number} is {line:?}, expected one id without padding, quotes or separators; \
             pass an id that has them as an argument",
            path.display()
        );
        ensure!(
            !line.contains('\u{feff}'),
            "{}: line {line_number} is {line:?}, which has a byte order mark; remove it, or pass the id as an argument",
            path.display()
        );
        ensure!(
            !is_float_spelling(line),
            "{}: line {line_number} is {line:?}, which a load reads as an integer; write that integer, or pass an id \
             that is stored as this text as an argument",
            path.display()
        );
        ensure!(
            !userseq_formats::is_spreadsheet_exponent(line),
            "{}: line {line_number} is {line:?}, which has lost digits in a spreadsheet; save the ids as text",
            path.display()
        );
        user_ids.insert(line.to_owned());
    }
    ensure!(!user_ids.is_empty(), "{} lists no user", path.display());
    Ok(user_ids)
}

/// Returns filters that each fit one commit and together match the events of `filter`.
fn split_filter(filter: DeletionFilter) -> Vec<DeletionFilter> {
    let DeletionFilter::Users(user_ids) = filter else { return vec![filter] };
    let (mut parts, mut byte_count) = (Vec::<BTreeSet<String>>::new(), 0);
    for user_id in user_ids {
        byte_count += user_id.len();
        match parts.last_mut().filter(|part| part.len() < MAX_ERASED_USER_COUNT && byte_count <= MAX_COMMIT_BYTES) {
            Some(part) => drop(part.insert(user_id)),
            None => {
                byte_count = user_id.len();
                parts.push([user_id].into());
            }
        }
    }
    parts.into_iter().map(DeletionFilter::Users).collect()
}

#[derive(Args)]
pub struct DropArguments {
    /// The name of the dataset
    dataset: String,
    #[command(flatten)]
    confirmation: Confirmation,
}

impl DropArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        self.confirmation.confirm("the schema and all events", &self.dataset)?;
        let client = arguments.create_writer()?;
        let commit = client.drop_dataset(&self.dataset).await?;
        wait_until_visible(&client, commit.sequence).await;
        print_json(&commit)
    }
}

#[derive(Args)]
pub struct TimeToLiveArguments {
    /// The name of the dataset
    dataset: String,
    /// The age at which events are deleted, such as 90d, or `off`
    duration: String,
    #[command(flatten)]
    confirmation: Confirmation,
}

impl TimeToLiveArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let time_to_live = Some(self.duration.as_str()).filter(|duration| *duration != "off");
        if let Some(duration) = time_to_live {
            self.confirmation.confirm(&format!("all events older than {duration}"), &self.dataset)?;
        }
        let dataset = arguments.create_writer()?.set_time_to_live(&self.dataset, time_to_live).await?;
        print_json(&json!({"time_to_live_seconds": dataset.time_to_live_seconds}))
    }
}

#[derive(Args)]
pub struct PurgeStatusArguments {
    /// The sequence of a commit that deleted or replaced data, as `erase` or `dataset drop` print it
    sequence: u64,
    /// Wait until every node has confirmed
    #[arg(long)]
    wait: bool,
}

impl PurgeStatusArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let client = arguments.create_writer()?;
        print_json(&match self.wait {
            true => wait_until_purged(&client, self.sequence).await?,
            false => client.get_purge_status(self.sequence).await?,
        })
    }
}

/// Returns the first complete status. A later one can be pending again, while a node deletes the files of a later commit.
async fn wait_until_purged(client: &Client, sequence: u64) -> Result<PurgeStatus> {
    let spinner = start_spinner("Purging");
    loop {
        let status = client.get_purge_status(sequence).await?;
        let Some(node) = status.pending_nodes.first() else { return Ok(status) };
        spinner.set_message(escape_text(&format!("{}: {}", node.address, node.reason)));
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_lists_are_split_into_valid_commits_without_loss() {
        for id_length in [1, 100] {
            let user_ids: BTreeSet<String> = (0..25_000).map(|number| format!("{number:0id_length$}")).collect();
            let mut found_ids = Vec::new();
            for part in split_filter(DeletionFilter::Users(user_ids.clone())) {
                part.validate().unwrap();
                let DeletionFilter::Users(part_ids) = part else { panic!("expected users, found {part:?}") };
                found_ids.extend(part_ids);
            }
            assert_eq!(found_ids, Vec::from_iter(user_ids));
        }
    }
}
