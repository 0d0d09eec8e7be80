//! Keeps a reload from duplicating events that were read otherwise: by release 0.2.0, or before a property had a type.
//!
//! Readers sample the values whose reading has changed, and a writer looks those events up before it commits. One that
//! is stored with the old spelling would not be recognised as a copy, so the write is refused.

use serde_json::json;
use userseq_model::{Error, ErrorCode, EventBatch, Id, Respelling, Result, TimelineRow, Timestamp};
use userseq_model::{Value, format_timestamp, parse_fixed_point};

use crate::binding::{Binding, Target};
use crate::names::Reserved;
use crate::parse::Cell;

/// The first respelling of each column of a batch is sampled, and then every one whose number is a power of this.
const SAMPLING_BASE: u64 = 4;
const MAX_CHECKS_PER_COLUMN: usize = 8;

/// Collects the sample of one batch.
#[derive(Default)]
pub(crate) struct RespellingSampler {
    /// For each target, the number of respellings so far and the number of the next one to sample.
    counts: Vec<(Target, u64, u64)>,
    pub samples: Vec<Respelling>,
}

impl RespellingSampler {
    pub(crate) fn add(
        &mut self,
        binding: &Binding,
        target: Target,
        row: usize,
        format_old_text: impl FnOnce() -> Option<String>,
    ) {
        let index = self.counts.iter().position(|entry| entry.0 == target).unwrap_or_else(|| {
            self.counts.push((target, 0, 1));
            self.counts.len() - 1
        });
        let (_, count, next_count) = &mut self.counts[index];
        *count += 1;
        if count == next_count {
            *next_count *= SAMPLING_BASE;
            self.samples.push(Respelling {
                row,
                column: binding.get_name(target).to_owned(),
                old_text: format_old_text(),
            });
        }
    }
}

/// Returns the decimal `cell` as release 0.2.0 stored it.
pub(crate) fn format_old_decimal(cell: Cell<'_>) -> Option<String> {
    Some(Value::from_millionths(parse_fixed_point(&cell.format_value()?, 6)?.try_into().ok()?).to_string())
}

#[derive(serde::Deserialize)]
struct Timeline {
    rows: Vec<TimelineRow>,
}

/// The lookup of one sampled event.
#[derive(Clone, Debug)]
pub struct ReloadCheck {
    /// The time of the event.
    pub timestamp: Timestamp,
    user_id: String,
    /// `None` if the type is what was respelled.
    event_type: Option<String>,
    column: String,
    old_text: Option<String>,
    new_text: Option<String>,
}

/// Returns a few lookups, spread over `batches`, for each column whose sampled values are part of an identity.
pub fn list_reload_checks(batches: &[EventBatch]) -> Vec<ReloadCheck> {
    let mut checks = Vec::from_iter(batches.iter().flat_map(list_batch_checks));
    checks.sort_by(|left, right| left.column.cmp(&right.column));
    let by_column = checks.chunk_by(|left, right| left.column == right.column);
    by_column.flat_map(|checks| checks.iter().step_by(checks.len().div_ceil(MAX_CHECKS_PER_COLUMN)).cloned()).collect()
}

fn list_batch_checks(batch: &EventBatch) -> impl Iterator<Item = ReloadCheck> {
    batch.respellings.iter().filter_map(|Respelling { row, column, old_text }| {
        let (mut user_id, event_id) = (batch.user_ids.get(*row).to_string(), batch.event_ids.get(*row));
        let has_event_id = !matches!(event_id, Id::Derived(_));
        let new_text = match Reserved::find_exact(column) {
            Some(Reserved::UserId) => Some(std::mem::replace(&mut user_id, old_text.clone()?)),
            Some(Reserved::EventId) => has_event_id.then(|| event_id.to_string()),
            Some(_) => batch.event_types.get(*row).map(str::to_owned),
            None if has_event_id => return None,
            None => Some(batch.find_property(column)?.get(*row).to_string()),
        };
        let (timestamp, column, old_text) = (batch.timestamps[*row], column.clone(), old_text.clone());
        let event_type =
            batch.event_types.get(*row).filter(|_| column != Reserved::EventType.name()).map(str::to_owned);
        Some(ReloadCheck { timestamp, user_id, event_type, column, old_text, new_text })
    })
}

impl ReloadCheck {
    /// Returns the query for the stored events of the same user and time.
    pub fn format_query(&self) -> String {
        let [from, to] = [self.timestamp, self.timestamp + 1].map(format_timestamp);
        json!({"type": "timeline", "user_id": self.user_id, "from": from, "to": to}).to_string()
    }

    /// Fails if `response_json`, which answers [`Self::format_query`], has the event in its old spelling only.
    pub fn verify(&self, response_json: &str) -> Result<()> {
        let describe = |cause| Error::new(ErrorCode::Internal, format!("invalid timeline: {cause}"));
        let Timeline { rows } = serde_json::from_str(response_json).map_err(describe)?;
        let rows = rows.iter().filter(|row| self.event_type.as_ref().is_none_or(|name| *name == row.event_type));
        let texts = Vec::from_iter(rows.map(|row| self.get_text(row)));
        let is_old = |text: &&Option<String>| match (text, &self.old_text) {
            (Some(text), Some(old_text)) => text.starts_with(old_text),
            (text, old_text) => *text == old_text,
        };
        let Some(stored_text) = texts.iter().find(is_old).filter(|_| !texts.contains(&self.new_text)) else {
            return Ok(());
        };
        let [stored_text, new_text] = [stored_text, &self.new_text].map(|text| json!(text));
        Err(Error::invalid_request(format!(
            "the event of user {:?} at {} is stored with {} {stored_text}, as release 0.2.0 or a narrower type read it, and \
             is now read as {new_text}, so loading it again would duplicate it; load the files into a new dataset",
            self.user_id,
            format_timestamp(self.timestamp),
            self.column
        )))
    }

    fn get_text(&self, row: &TimelineRow) -> Option<String> {
        match Reserved::find_exact(&self.column) {
            Some(Reserved::UserId) => Some(self.user_id.clone()),
            Some(Reserved::EventId) => row.event_id.clone(),
            Some(_) => Some(row.event_type.clone()),
            None => row.properties.get(&self.column).map(Value::to_string),
        }
    }
}
