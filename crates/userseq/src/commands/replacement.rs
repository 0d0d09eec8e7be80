//! The options with which a bulk load replaces a time range, and the snapshot whose events it deletes.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use tokio::task::JoinHandle;
use userseq_client::wire::{Load, LoadRequest, TimeRange};
use userseq_client::{Client, generate_idempotency_key};
use userseq_model::{BoundRounding, Timestamp, describe_range};

use super::deletion::Confirmation;
use crate::connection::find_schema;
use crate::inputs::InputArguments;
use crate::selection::parse_range;
use crate::signals::TerminationSignals;
use crate::upload::ABORT_TIMEOUT;

/// Far below the hour after which the cluster aborts an idle load.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);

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
        self.replace_from
            .as_ref()
            .map(|_| parse_range(bounds, input.timezone.as_ref(), BoundRounding::Refuse))
            .transpose()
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

/// Begins a load that may replace a time range. It deletes the events that the range had when the command started, however
/// long the input then takes to read: until it begins, an empty load retains that snapshot.
pub struct LoadOpener<'a> {
    client: &'a Client,
    dataset: &'a str,
    replace: Option<TimeRange>,
    /// The empty load, and the task that keeps it open.
    base: Option<(u64, JoinHandle<()>)>,
}

impl<'a> LoadOpener<'a> {
    /// Call it before reading any input, and [`Self::close`] afterwards.
    pub async fn start(client: &'a Client, dataset: &'a str, replace: Option<TimeRange>) -> Result<Self> {
        let mut base = None;
        if replace.is_some() && find_schema(client, dataset).await?.is_some() {
            let (key, request) =
                (generate_idempotency_key(), LoadRequest { replace: replace.clone(), ..LoadRequest::default() });
            let load_id = client.begin_load_with(dataset, Some(&key), &request).await?.load_id;
            let signals = TerminationSignals::install()?;
            base = Some((
                load_id,
                tokio::spawn(keep_load_open(client.clone(), dataset.to_owned(), key, load_id, signals)),
            ));
        }
        Ok(Self { client, dataset, replace, base })
    }

    /// Begins the load of `request`, with the range to replace.
    pub async fn begin_load(&self, idempotency_key: Option<&str>, request: LoadRequest) -> Result<Load> {
        let Self { client, dataset, replace, base } = self;
        ensure!(
            replace.is_none() || base.is_some() || find_schema(client, dataset).await?.is_none(),
            "dataset {dataset:?} was created while the input was read, and its events are not replaced; repeat the command"
        );
        let base_load_id = base.as_ref().map(|(load_id, _)| *load_id);
        let request = LoadRequest { replace: replace.clone(), base_load_id, ..request };
        let load = client.begin_load_with(dataset, idempotency_key, &request).await?;
        base.iter().for_each(|(_, task)| task.abort());
        Ok(load)
    }

    /// Discards the empty load, unless [`Self::begin_load`] did.
    pub async fn close(self) {
        if let Some((load_id, task)) = self.base.filter(|(_, task)| !task.is_finished()) {
            task.abort();
            _ = tokio::time::timeout(ABORT_TIMEOUT, self.client.abort_load(self.dataset, load_id)).await;
        }
    }
}

/// Renews a load until a signal arrives. It then aborts the load and ends the process, whose main thread may be blocked on
/// standard input.
async fn keep_load_open(client: Client, dataset: String, key: String, load_id: u64, mut signals: TerminationSignals) {
    let renewal = async {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            // If the load has expired, beginning its successor fails.
            _ = client.resume_load(&dataset, &key).await;
        }
    };
    let Err::<std::convert::Infallible, _>(error) = signals.run_interruptibly(renewal).await;
    _ = tokio::time::timeout(ABORT_TIMEOUT, client.abort_load(&dataset, load_id)).await;
    eprintln!("error: {error}");
    std::process::exit(1);
}
