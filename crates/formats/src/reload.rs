//! Refuses a write that would duplicate events which the dataset has under another reading of the same rows.
//!
//! A writer fetches the stored events that match a [`ReloadFilter`], and passes them to [`check_reload`].

mod filter;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::convert::Infallible;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use userseq_model::query::parse_boolean;
use userseq_model::{Amount, Error, EventBatch, EventKey, Id, OldValue, Respelling, Result, StoredDecimal, Value};
use userseq_model::{IdentityPrecision, PrecisionMap, format_timestamp, parse_fixed_point};

pub use self::filter::ReloadFilter;
use crate::names::Reserved;
use crate::parse::{NumberReadings, format_instant_key, is_null_marker, is_same_instant};

/// The decimal places that count towards the identity of an event under [`IdentityPrecision::Rounded`].
const IDENTITY_PLACE_COUNT: u32 = 6;

/// The values that identify an event besides its timestamp and occurrence, as text and by column.
type Identity<'a> = BTreeMap<&'a str, String>;

/// Fails if `stored_batches` have a row of `batches` in another reading, and lack it in the current one. `precision`
/// is that of their dataset.
pub fn check_reload(
    batches: &[EventBatch],
    stored_batches: &[EventBatch],
    precision: impl Into<PrecisionMap>,
) -> Result<()> {
    visit_duplicates(batches, stored_batches, precision.into(), |_, error| Err(error))
}

/// Like [`check_reload`], but returns the error of every such row, by the index of its batch and its index there.
pub fn list_reload_errors(
    batches: &[EventBatch],
    stored_batches: &[EventBatch],
    precision: PrecisionMap,
) -> BTreeMap<(usize, usize), Error> {
    let mut errors = BTreeMap::new();
    let Ok(()) = visit_duplicates::<Infallible>(batches, stored_batches, precision, |position, error| {
        errors.insert(position, error);
        Ok(())
    });
    errors
}

fn visit_duplicates<E>(
    batches: &[EventBatch],
    stored_batches: &[EventBatch],
    precision: PrecisionMap,
    mut visit: impl FnMut((usize, usize), Error) -> Result<(), E>,
) -> Result<(), E> {
    if stored_batches.is_empty() {
        return Ok(());
    }
    let (mut stored_rows, mut respelled_rows) = (Vec::new(), Vec::new());
    for batch in stored_batches {
        stored_rows.extend((0..batch.len()).map(|row| (get_key(batch, row), batch, row)));
    }
    for (index, batch) in batches.iter().enumerate() {
        respelled_rows.extend(
            batch.iter_respelled_rows().map(|(row, respelling)| (get_key(batch, row), (index, row), respelling)),
        );
    }
    stored_rows.sort_unstable_by_key(|(key, ..)| *key);
    respelled_rows.sort_unstable_by_key(|(key, position, _)| (*key, *position));
    let find_stored_rows = |key: EventKey| {
        stored_rows[stored_rows.partition_point(|row| row.0 < key)..].iter().take_while(move |row| row.0 == key)
    };
    for group in respelled_rows.chunk_by(|left, right| left.0 == right.0) {
        let old_keys =
            group.iter().filter_map(|(_, (index, row), respelling)| find_old_key(&batches[*index], *row, respelling));
        let keys: BTreeSet<EventKey> = old_keys.chain([group[0].0]).collect();
        let list_columns = |is_time: bool| {
            let respellings = group.iter().map(|(.., respelling)| respelling);
            let respellings =
                respellings.filter(|respelling| (respelling.old_value == OldValue::SameInstant) == is_time);
            respellings.map(|respelling| respelling.column.as_str()).collect()
        };
        // Another reading may have another event type, so one rounded row decides for all.
        let precisions = keys.iter().flat_map(|key| find_stored_rows(*key));
        let precision =
            precisions.map(|(_, batch, row)| precision.get_row_precision(batch, *row)).min().unwrap_or_default();
        let stored_rows = keys.into_iter().flat_map(find_stored_rows).copied();
        let mut stored = StoredEvents {
            respelled_columns: list_columns(false),
            time_columns: list_columns(true),
            precision,
            ..StoredEvents::default()
        };
        let mut stored_rows = stored_rows.peekable();
        if stored_rows.peek().is_none() {
            continue;
        }
        group.iter().for_each(|(_, (index, row), respelling)| stored.link_readings(&batches[*index], *row, respelling));
        stored.add_rows(stored_rows);
        for entries in group.chunk_by(|left, right| left.1 == right.1) {
            let (index, row) = entries[0].1;
            let respellings = Vec::from_iter(entries.iter().map(|entry| entry.2));
            stored.check_row(&batches[index], row, &respellings).or_else(|error| visit((index, row), error))?;
        }
    }
    Ok(())
}

fn get_key(batch: &EventBatch, row: usize) -> EventKey {
    EventKey { user_hash: batch.user_ids.get(row).hash_user(), timestamp: batch.timestamps[row] }
}

/// Returns the key of `row` under the old value of `respelling`, if that is a user id or a timestamp.
fn find_old_key(batch: &EventBatch, row: usize, respelling: &Respelling) -> Option<EventKey> {
    match &respelling.old_value {
        OldValue::Text(text) if respelling.column == Reserved::UserId.name() => {
            Some(EventKey { user_hash: Id::parse(text).hash_user(), timestamp: batch.timestamps[row] })
        }
        OldValue::ShiftedTimestamp(shift) => {
            Some(EventKey { timestamp: batch.timestamps[row].saturating_add(*shift), ..get_key(batch, row) })
        }
        _ => None,
    }
}

fn get_identity(batch: &EventBatch, row: usize, precision: IdentityPrecision) -> Identity<'_> {
    let mut identity = Identity::from([
        (Reserved::UserId.name(), batch.user_ids.get(row).to_string()),
        (Reserved::EventType.name(), batch.event_types.get(row).unwrap_or_default().to_owned()),
    ]);
    match batch.event_ids.get(row) {
        Id::Generated(_) => identity.extend(
            batch
                .properties
                .iter()
                .filter_map(|(name, column)| Some((name.as_str(), format_value(column.get(row), precision)?))),
        ),
        event_id => _ = identity.insert(Reserved::EventId.name(), event_id.to_string()),
    }
    identity
}

fn format_value(value: Value, precision: IdentityPrecision) -> Option<String> {
    match value {
        Value::Null => None,
        Value::String(text) => Some(text),
        Value::Decimal(amount) if precision == IdentityPrecision::Rounded => {
            Some(format_millionths(StoredDecimal::from_amount(amount)?.to_millionths()))
        }
        value => Some(value.to_string()),
    }
}

fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

fn format_millionths(millionths: i128) -> String {
    Amount(millionths.saturating_mul(10_i128.pow(Amount::PLACE_COUNT - IDENTITY_PLACE_COUNT))).to_string()
}

/// Stored events, indexed by what no respelling changes.
#[derive(Default)]
struct StoredEvents<'a> {
    precision: IdentityPrecision,
    respelled_columns: BTreeSet<&'a str>,
    /// The columns whose times may have another spelling. Their instants are stable.
    time_columns: BTreeSet<&'a str>,
    /// The properties that a column may have filled before it filled another one, whose type can differ.
    former_properties: BTreeSet<&'a str>,
    /// Those of `former_properties` whose stored values are of the type `string`.
    former_string_properties: BTreeSet<&'a str>,
    /// A disjoint-set forest in which the readings of one value of a column share a root, which is the least of them.
    parent_values: HashMap<(&'a str, String), Option<String>>,
    /// Each distinct row, by the hash of its key and stable values and then by the hash of its identity. The identities
    /// themselves take a kilobyte each, and one key can have millions of rows. If `event_id` is respelled, the rows without
    /// one also share an entry for each distinct value of their reserved columns, which alone a row with an id is compared by.
    rows_by_hashes: BTreeMap<(u64, u64), (&'a EventBatch, usize)>,
    /// The values that span lines, each with its column. An opening quote may have enclosed the rest of their row.
    multiline_values: HashMap<EventKey, Identity<'a>>,
}

impl<'a> StoredEvents<'a> {
    /// Gives the value of `row` and its old value under `respelling` one stable value. Call it before [`Self::add_rows`].
    fn link_readings(&mut self, batch: &EventBatch, row: usize, respelling: &'a Respelling) {
        let column = respelling.column.as_str();
        let value = match Reserved::find_exact(column) {
            Some(_) => get_identity(batch, row, self.precision).remove(column).map_or(Value::Null, Value::String),
            None => batch.find_property(column).map_or(Value::Null, |values| values.get(row)),
        };
        let old_text = match &respelling.old_value {
            OldValue::SameInstant | OldValue::ShiftedTimestamp(_) => return,
            OldValue::Instant(text) => Some(text.clone()),
            OldValue::Null => None,
            OldValue::InProperty(other) => {
                self.former_properties.insert(other);
                for reading in list_typed_readings(format_value(value.clone(), self.precision).as_ref(), self.precision)
                {
                    self.link_values(other, [None, reading]);
                }
                None
            }
            OldValue::Text(text) => format_old_text(text, value.to_amount().is_some(), self.precision),
        };
        self.link_values(column, [old_text, format_value(value, self.precision)]);
    }

    /// Gives two `texts` of `column` one stable value.
    fn link_values(&mut self, column: &'a str, texts: [Option<String>; 2]) {
        let mut roots = texts.map(|text| self.find_stable_value(column, text?));
        roots.sort();
        if let [root, Some(child)] = roots
            && root.as_ref() != Some(&child)
        {
            self.parent_values.insert((column, child), root);
        }
    }

    /// Returns what all readings of `text`, a value of `column`, have in common; `None` if one is null.
    fn find_stable_value(&self, column: &'a str, text: String) -> Option<String> {
        let time_key = self.time_columns.contains(column).then(|| format_instant_key(&text)).flatten();
        let mut key = (column, time_key.unwrap_or(text));
        while let Some(parent) = self.parent_values.get(&key) {
            key.1 = parent.clone()?;
        }
        Some(key.1)
    }

    fn add_rows(&mut self, rows: impl Iterator<Item = (EventKey, &'a EventBatch, usize)>) {
        for (key, batch, row) in rows {
            let identity = get_identity(batch, row, self.precision);
            for (column, text) in identity.iter().filter(|(_, text)| is_multiline_value(text)) {
                self.multiline_values.entry(key).or_default().insert(column, text.clone());
            }
            self.former_string_properties
                .extend(self.former_properties.iter().filter(|name| has_string(batch, row, name)));
            let stable_hash = compute_hash((key, &self.get_stable_values(&identity)));
            self.rows_by_hashes.insert((stable_hash, compute_hash(&identity)), (batch, row));
            if let Some(reserved_values) = self.find_reserved_values(&identity) {
                let stable_hash = compute_hash((key, &self.get_stable_values(&reserved_values)));
                // The tag distinguishes this entry from that of a row without properties.
                self.rows_by_hashes.insert((stable_hash, compute_hash(("reserved", &reserved_values))), (batch, row));
            }
        }
    }

    /// Returns `identity` without its properties, if it has some and another reading of `event_id` may exclude them.
    fn find_reserved_values(&self, identity: &Identity<'a>) -> Option<Identity<'a>> {
        let mut values = self.respelled_columns.contains(Reserved::EventId.name()).then(|| identity.clone())?;
        values.retain(|column, _| Reserved::find_exact(column).is_some());
        (values.len() < identity.len()).then_some(values)
    }

    fn get_stable_values(&self, identity: &Identity<'a>) -> Identity<'a> {
        let may_have_moved = |column, text: &String| {
            let mut readings = list_typed_readings(Some(text), self.precision).into_iter();
            readings.any(|reading| reading.and_then(|text| self.find_stable_value(column, text)).is_none())
        };
        let find_value = |column, text: &String| match Reserved::find_exact(column) {
            Some(_) if self.respelled_columns.contains(column) => self.find_stable_value(column, text.clone()),
            Some(_) => Some(text.clone()),
            None if self.former_properties.contains(column) && may_have_moved(column, text) => None,
            None => self.find_stable_value(column, text.clone()),
        };
        identity.iter().filter_map(|(column, text)| Some((*column, find_value(*column, text)?))).collect()
    }

    /// `respellings` are those of `row`.
    fn check_row(&self, batch: &'a EventBatch, row: usize, respellings: &[&Respelling]) -> Result<()> {
        let (key, identity) = (get_key(batch, row), get_identity(batch, row, self.precision));
        let stable_values = self.get_stable_values(&identity);
        if self.rows_by_hashes.contains_key(&(compute_hash((key, &stable_values)), compute_hash(&identity))) {
            return Ok(());
        }
        let is_old_reading = |column: &str, stored_text: Option<&String>| {
            let is_number = batch.find_property(column).is_some_and(|values| values.get(row).to_amount().is_some());
            let mut respellings = respellings.iter().filter(|respelling| respelling.column == column);
            respellings.any(|respelling| {
                is_old_value(&respelling.old_value, stored_text, identity.get(column), is_number, self.precision)
            })
        };
        let find_copy = |stored_key: EventKey, stored: &Identity<'a>| {
            let has_event_id = [stored, &identity].iter().any(|values| values.contains_key(Reserved::EventId.name()));
            let mut differences = stored.keys().chain(identity.keys()).filter(|column| {
                stored.get(*column) != identity.get(*column)
                    && (!has_event_id || Reserved::find_exact(column).is_some())
            });
            let difference = match differences.clone().next() {
                Some(column) => (*column, stored.get(column).cloned()),
                None if stored_key.timestamp == key.timestamp => return None,
                None => (Reserved::Timestamp.name(), Some(format_timestamp(stored_key.timestamp))),
            };
            let is_moved = |column: &str| {
                respellings.iter().any(|Respelling { column: property, old_value, .. }| {
                    let OldValue::InProperty(other) = old_value else { return false };
                    let (stored_text, text) = (stored.get(other.as_str()), identity.get(property.as_str()));
                    let is_same_cell = || {
                        if self.former_string_properties.contains(other.as_str()) && has_string(batch, row, property) {
                            return stored_text == text || is_old_reading(property, stored_text);
                        }
                        may_be_same_cell(stored_text, text, self.precision)
                    };
                    (column == property || column == other) && !stored.contains_key(property.as_str()) && is_same_cell()
                })
            };
            differences
                .all(|column| is_old_reading(column, stored.get(column)) || is_moved(column))
                .then_some(difference)
        };
        let find_enclosing_value = |respelling: &&Respelling| {
            let (column, text) = self.multiline_values.get(&key)?.get_key_value(respelling.column.as_str())?;
            let is_enclosing = matches!(&respelling.old_value, OldValue::Text(start) if text.starts_with(start));
            is_enclosing.then(|| (*column, Some(text.clone())))
        };
        let mut keys = respellings.iter().filter_map(|respelling| find_old_key(batch, row, respelling)).chain([key]);
        let reserved_values = self.find_reserved_values(&stable_values);
        let copy = keys.find_map(|key| {
            let hashes = [&stable_values].into_iter().chain(&reserved_values).map(|values| compute_hash((key, values)));
            let mut rows = hashes.flat_map(|hash| self.rows_by_hashes.range((hash, 0)..=(hash, u64::MAX)));
            rows.find_map(|(_, &(batch, row))| find_copy(key, &get_identity(batch, row, self.precision)))
        });
        let Some((column, stored_text)) = copy.or_else(|| respellings.iter().find_map(find_enclosing_value)) else {
            return Ok(());
        };
        let timestamp = format_timestamp(key.timestamp);
        let new_text = if column == Reserved::Timestamp.name() { Some(&timestamp) } else { identity.get(column) };
        Err(Error::invalid_request(format!(
            "the event of user {:?} at {} is stored with {column} {}, as release 0.2.0, a later one, another format or a \
             narrower type read it, and is now read as {}, so loading it again would duplicate it; replace the time range \
             with load --replace-from and --replace-to, or load the files into a new dataset",
            identity[Reserved::UserId.name()],
            timestamp,
            serde_json::json!(stored_text),
            serde_json::json!(new_text),
        )))
    }
}

/// Returns the values that a cell with `text` can have in properties of any type, as an identity has them. `None` is null.
fn list_typed_readings(text: Option<&String>, precision: IdentityPrecision) -> Vec<Option<String>> {
    let mut readings = vec![text.cloned()];
    if let Some(text) = text.map(|text| text.trim_ascii()) {
        let NumberReadings { point, comma } = NumberReadings::parse(text);
        let numbers = [point, comma].into_iter().filter_map(|plain| format_old_text(&plain?, true, precision));
        readings.extend(numbers.chain(parse_boolean(text).map(|value| value.to_string())).map(Some));
        readings.extend(is_null_marker(text).then_some(None));
    }
    readings
}

fn is_multiline_value(text: &str) -> bool {
    text.contains('\t') && text.contains('\n')
}

fn has_string(batch: &EventBatch, row: usize, property: &str) -> bool {
    batch.find_property(property).is_some_and(|values| matches!(values.get(row), Value::String(_)))
}

/// Returns whether properties of two types can read one cell as the values `left` and `right`.
fn may_be_same_cell(left: Option<&String>, right: Option<&String>, precision: IdentityPrecision) -> bool {
    let has_reading = |text, reading: Option<&String>| list_typed_readings(text, precision).contains(&reading.cloned());
    has_reading(left, right) || has_reading(right, left)
}

/// Returns the text of an [`OldValue::Text`] as an identity has it.
fn format_old_text(text: &str, is_number: bool, precision: IdentityPrecision) -> Option<String> {
    match precision {
        _ if !is_number => Some(text.to_owned()),
        IdentityPrecision::Rounded => parse_fixed_point(text, IDENTITY_PLACE_COUNT).map(format_millionths),
        IdentityPrecision::Exact => parse_fixed_point(text, Amount::PLACE_COUNT).map(|units| Amount(units).to_string()),
    }
}

fn is_old_value(
    old_value: &OldValue,
    stored_text: Option<&String>,
    new_text: Option<&String>,
    is_number: bool,
    precision: IdentityPrecision,
) -> bool {
    match (old_value, stored_text) {
        (OldValue::Null, stored_text) => stored_text.is_none(),
        (OldValue::InProperty(_) | OldValue::ShiftedTimestamp(_), _) | (_, None) => false,
        (OldValue::Text(text), Some(_)) => format_old_text(text, is_number, precision).as_ref() == stored_text,
        (OldValue::Instant(text), Some(stored_text)) => is_same_instant(text, stored_text),
        (OldValue::SameInstant, Some(stored_text)) => new_text.is_some_and(|text| is_same_instant(text, stored_text)),
    }
}
