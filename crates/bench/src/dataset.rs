//! A benchmark's dataset, and the record of which generated events it holds.
//!
//! The record is stored in the cluster, in a second dataset, so a run needs only URLs and can follow another.
//!
//! - The dataset holds the history and everything that is recorded as committed, and nothing that is not reserved.
//! - Events are reserved before they are sent. After an interrupted run, the next one sends the difference again,
//!   which is idempotent.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::sync::Mutex;
use userseq_client::wire::DatasetDefinition;
use userseq_client::{Client, ClientOptions};
use userseq_formats::Format;
use userseq_generator::{Config, Generator, MAX_LATENESS};
use userseq_model::{CountRow, DeletionFilter, ErrorCode, MICROS_PER_DAY, PropertyType, Timestamp, Value};

use crate::bulk::{load_history, load_nightly_file};
use crate::feed::{BodyEncoding, send_batch};
use crate::feed_record::{BatchRange, FeedRecord, FeedShard, select_final_records};
use crate::{BenchError, LoadReport, Result};

/// Commits are retried for as long as visibility may lag under a survivable fault.
pub const WRITE_RETRY_TIMEOUT: Duration = Duration::from_secs(300);
/// Queries go to few enough nodes that connections stay in use.
const MAX_READER_COUNT: usize = 64;
const MAX_WRITER_COUNT: usize = 512;
const FAILOVER_URL_COUNT: usize = 8;
const MAX_REVISION_COUNT: usize = 100_000;
const RECOVERY_CONCURRENCY: usize = 512;

/// The cluster and the dataset to benchmark.
#[derive(Clone)]
pub struct Target {
    /// Nodes of the cluster. Requests are spread over them.
    pub urls: Vec<String>,
    /// The bearer token of a cluster that has a secret.
    pub token: Option<String>,
    /// The name of the dataset. Its record is the dataset `NAME_state`.
    pub dataset: String,
    /// When the traffic starts. Drivers that share a feed recognise each other's records by it.
    pub start_time: Option<Timestamp>,
}

impl Target {
    /// Creates clients that start at different URLs and fail over to the following ones.
    fn create_clients(&self, max_count: usize, retry_timeout: Duration) -> Result<Vec<Client>> {
        let options = ClientOptions { token: self.token.clone(), retry_timeout };
        let create_client = |first_index| {
            let urls = self.urls.iter().cycle().skip(first_index).take(self.urls.len().min(FAILOVER_URL_COUNT));
            Ok(Client::new(&urls.collect::<Vec<_>>(), &options)?)
        };
        let stride = self.urls.len().div_ceil(max_count).max(1);
        (0..self.urls.len().max(1)).step_by(stride).map(create_client).collect()
    }
}

/// The generated events beyond the history.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub live_ranges: BTreeSet<BatchRange>,
    pub bulk: BulkExtent,
}

impl Extent {
    pub fn iter_live_batches(&self) -> impl Iterator<Item = u64> {
        self.live_ranges.iter().flat_map(|range| range.iter_batch_indexes())
    }

    /// Returns the base index of the next live feed.
    pub fn get_next_batch_index(&self) -> u64 {
        self.live_ranges.iter().map(BatchRange::get_end_index).max().unwrap_or(0)
    }
}

/// The nightly files and expiries.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BulkExtent {
    /// The size of each nightly file, in commit order.
    pub nightly_event_counts: Vec<u64>,
    /// The first days of the history that have expired.
    #[serde(default)]
    pub expired_day_count: u32,
}

/// Selects the first `day_count` days of the history. Fails if late events may fall in them, since the outcome would
/// then depend on the order of commits.
pub fn create_expiry_filter(generator: &Generator, day_count: u32) -> Result<DeletionFilter> {
    let history_range = generator.history_range();
    let cutoff = history_range.start + i64::from(day_count) * MICROS_PER_DAY;
    if cutoff > history_range.end - MAX_LATENESS {
        return Err(BenchError::Configuration(format!("the history is too short to expire {day_count} days")));
    }
    Ok(DeletionFilter::Before(cutoff))
}

#[derive(Clone, Serialize, Deserialize)]
struct State {
    revision: u64,
    config: Config,
    has_history: bool,
    committed: BulkExtent,
    reserved: BulkExtent,
}

/// The content of the dataset `NAME_state`.
struct Records {
    /// The newest revision.
    state: Option<State>,
    feeds: Vec<FeedRecord>,
}

/// A dataset whose every event the generator can reproduce.
pub struct BenchDataset {
    pub(crate) name: String,
    pub(crate) generator: Arc<Generator>,
    /// Clients that retry, for commits and control requests.
    pub(crate) writers: Vec<Client>,
    /// A client that retries and has every URL, so that no node receives more slices of a load than the others.
    pub(crate) load_client: Client,
    /// Clients that try each URL once, for timed queries.
    pub(crate) readers: Vec<Client>,
    pub(crate) start_time: Option<Timestamp>,
    state: Mutex<State>,
    /// The feeds of earlier runs.
    earlier_feeds: Vec<FeedRecord>,
}

impl BenchDataset {
    /// Opens the dataset. `config` applies only if it is new. `is_history_loaded` declares that a new one was
    /// already loaded from the files that `config` generates.
    pub async fn open(target: &Target, config: Config, is_history_loaded: bool) -> Result<Self> {
        let writers = target.create_clients(MAX_WRITER_COUNT, WRITE_RETRY_TIMEOUT)?;
        let readers = target.create_clients(MAX_READER_COUNT, Duration::ZERO)?;
        let options = ClientOptions { token: target.token.clone(), retry_timeout: WRITE_RETRY_TIMEOUT };
        let load_client = Client::new(&target.urls, &options)?;
        let is_present = match readers[0].get_dataset(&target.dataset).await {
            Err(error) if error.code() == Some(ErrorCode::NotFound) => false,
            outcome => outcome.map(|_| true)?,
        };
        let Records { state, feeds: mut earlier_feeds } = read_records(&writers[0], &target.dataset).await?;
        earlier_feeds.retain(|record| record.start_time.is_none() || record.start_time != target.start_time);
        let state = match state {
            Some(state) => state,
            None if is_present == is_history_loaded => {
                let (committed, reserved) = Default::default();
                State { revision: 0, config, has_history: is_history_loaded, committed, reserved }
            }
            None => {
                let problem = if is_present { "was not created by a benchmark" } else { "does not exist" };
                return Err(BenchError::Configuration(format!("dataset {:?} {problem}", target.dataset)));
            }
        };
        let generator = Arc::new(Generator::new(state.config.clone())?);
        let (name, start_time, state) = (target.dataset.clone(), target.start_time, Mutex::new(state));
        Ok(Self { name, generator, writers, load_client, readers, start_time, state, earlier_feeds })
    }

    /// Returns the configuration of the generator.
    pub fn get_config(&self) -> &Config {
        self.generator.config()
    }

    /// Loads the history if it is missing, and completes what an interrupted run began. Returns the history's load.
    pub async fn prepare(&self, progress: &ProgressBar) -> Result<Option<LoadReport>> {
        let client = &self.load_client;
        let State { has_history, committed, reserved, .. } = self.update_state(|_| {}).await?;
        let history_load =
            if has_history { None } else { Some(load_history(client, &self.name, &self.generator, progress).await?) };
        for record in self.earlier_feeds.iter().filter(|record| !record.is_committed) {
            let encoding = BodyEncoding { format: Format::Arrow, is_compressed: false };
            stream::iter(record.range.iter_batch_indexes())
                .map(|index| send_batch(self, index, encoding, None))
                .buffer_unordered(RECOVERY_CONCURRENCY)
                .try_for_each(async |_| Ok(()))
                .await?;
            append_record(client, &self.name, &FeedRecord { is_committed: true, ..*record }).await?;
        }
        for &event_count in &reserved.nightly_event_counts[committed.nightly_event_counts.len()..] {
            load_nightly_file(client, &self.name, &self.generator, event_count, progress).await?;
        }
        if reserved.expired_day_count > committed.expired_day_count {
            client
                .delete_events(&self.name, &create_expiry_filter(&self.generator, reserved.expired_day_count)?)
                .await?;
        }
        self.record_commits().await?;
        Ok(history_load)
    }

    /// Returns the events that earlier runs added.
    pub(crate) async fn get_committed_extent(&self) -> Extent {
        let live_ranges = self.earlier_feeds.iter().map(|record| record.range).collect();
        Extent { live_ranges, bulk: self.state.lock().await.committed.clone() }
    }

    /// Records live batches that are about to be sent, or all that were.
    pub(crate) async fn record_feed(&self, range: BatchRange, is_committed: bool) -> Result<()> {
        let record = FeedRecord { range, is_committed, start_time: self.start_time };
        append_record(&self.writers[0], &self.name, &record).await
    }

    /// Returns the number of responses with status 429 that commits have received so far.
    pub(crate) fn count_write_refusals(&self) -> u64 {
        self.writers.iter().map(Client::get_refusal_count).sum()
    }

    /// Records a nightly file or an expiry that is about to be sent.
    pub(crate) async fn reserve(&self, extend: impl FnOnce(&mut BulkExtent)) -> Result<()> {
        self.update_state(|state| extend(&mut state.reserved)).await.map(drop)
    }

    /// Records that the history and every reserved nightly file and expiry are committed. Returns once all earlier
    /// commits are visible.
    pub(crate) async fn record_commits(&self) -> Result<()> {
        let update = |state: &mut State| {
            state.has_history = true;
            state.committed = state.reserved.clone();
        };
        self.update_state(update).await?;
        read_records(&self.writers[0], &self.name).await.map(drop)
    }

    async fn update_state(&self, update: impl FnOnce(&mut State)) -> Result<State> {
        let mut state = self.state.lock().await;
        update(&mut state);
        state.revision += 1;
        append_record(&self.writers[0], &self.name, &*state).await?;
        Ok(state.clone())
    }
}

async fn append_record(client: &Client, dataset: &str, record: &impl Serialize) -> Result<()> {
    append_state(client, dataset, Some(serde_json::to_string(record)?)).await.map(drop)
}

/// Commits one event to the record of `dataset` and returns its sequence.
async fn append_state(client: &Client, dataset: &str, state_json: Option<String>) -> Result<u64> {
    let event = json!({"user_id": "bench", "timestamp": "2026-01-01", "event_type": "state", "state": state_json});
    let (name, body) = (format!("{dataset}_state"), event.to_string().into());
    Ok(client.send_events(&name, Format::Ndjson.content_type(), body, None).await?.sequence)
}

/// Returns the records of `dataset`, after waiting until every earlier commit is visible.
async fn read_records(client: &Client, dataset: &str) -> Result<Records> {
    #[derive(Deserialize)]
    struct Response {
        rows: Vec<CountRow>,
    }
    let name = format!("{dataset}_state");
    let properties = [("state".to_owned(), PropertyType::String)].into();
    client.put_dataset(&name, &DatasetDefinition { properties, ..Default::default() }).await?;
    let query = json!({
        "type": "count",
        "breakdown": ["state"],
        "limit": MAX_REVISION_COUNT,
        "min_snapshot": append_state(client, dataset, None).await?,
        "timeout": format!("{}s", WRITE_RETRY_TIMEOUT.as_secs()),
    });
    let Response { rows } = serde_json::from_str(&client.query(&name, &query.to_string()).await?)?;
    let records = rows.iter().filter_map(|row| match &row.group[..] {
        [Value::String(json)] => Some(serde_json::from_str(json)),
        _ => None,
    });
    parse_records(records.collect::<serde_json::Result<_>>()?)
}

fn parse_records(records: Vec<serde_json::Value>) -> Result<Records> {
    let (mut states, feeds): (Vec<_>, Vec<_>) = records.into_iter().partition(|json| json["revision"].is_u64());
    states.sort_by_key(|json| json["revision"].as_u64());
    let mut feeds: Vec<FeedRecord> = serde_json::from_value(feeds.into())?;
    feeds.extend(states.iter().rev().find_map(parse_unsharded_feed).filter(|record| record.range.batch_count > 0));
    Ok(Records { state: states.pop().map(serde_json::from_value).transpose()?, feeds: select_final_records(feeds) })
}

/// Release 0.2.0 recorded all live batches in the state, as one count.
fn parse_unsharded_feed(state: &serde_json::Value) -> Option<FeedRecord> {
    let [committed_count, batch_count] = ["committed", "reserved"].map(|name| state[name]["live_batch_count"].as_u64());
    let range = BatchRange { base_index: 0, shard: FeedShard::WHOLE, batch_count: batch_count? };
    Some(FeedRecord { range, is_committed: committed_count == batch_count, start_time: None })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_live_batches_in_a_state_of_release_0_2_0_outlast_later_revisions() {
        let create_state = |revision, extent: serde_json::Value| {
            let config = Config::default();
            json!({"revision": revision, "config": config, "has_history": true, "committed": extent, "reserved": extent})
        };
        let records = parse_records(vec![
            create_state(2, json!({"live_batch_count": 7, "nightly_event_counts": []})),
            create_state(3, json!({"nightly_event_counts": []})),
            create_state(1, json!({"live_batch_count": 9, "nightly_event_counts": []})),
        ]);
        let Records { state, feeds } = records.unwrap();
        assert_eq!(state.unwrap().revision, 3);
        assert_eq!(Vec::from_iter(feeds.iter().map(|feed| (feed.range.batch_count, feed.is_committed))), [(7, true)]);
    }
}
