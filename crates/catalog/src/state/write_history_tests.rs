//! Tests the write history through the commands that commit rows.

use userseq_model::{
    Coverage, DateOrder, DeclaredKey, Event, EventBatch, GeneratedId, MICROS_PER_DAY, OwnedId, PartHistory, Property,
    PropertyType, SourceId, WriteHistory,
};

use super::tests::create_registration;
use super::*;
use crate::Rejection;

const DAY: Duration = Duration::from_secs(24 * 3600);

struct Fixture {
    state: CatalogState,
    lease_id: LeaseId,
    next_number: u64,
}

/// Returns a click on each of `days`.
fn create_batch(days: impl IntoIterator<Item = i64>, has_ids: bool) -> EventBatch {
    let generated_id = GeneratedId { source: SourceId::from_file_parts(&[b"file"]), number: 0 };
    let create_event = |day| Event {
        user_id: OwnedId::Integer(1),
        timestamp: day * MICROS_PER_DAY,
        event_type: "click".into(),
        event_id: if has_ids { OwnedId::Integer(1) } else { OwnedId::Generated(generated_id) },
        properties: Default::default(),
    };
    EventBatch::from_events(&Default::default(), &Vec::from_iter(days.into_iter().map(create_event)))
}

fn create_file_history(days: impl IntoIterator<Item = i64>) -> WriteHistory {
    PartHistory::from_batches(&[create_batch(days, false)], &DeclaredKey::default()).finish()
}

impl Fixture {
    fn new() -> Self {
        let mut state = CatalogState::default();
        (0..3).for_each(|index| state.apply(&create_registration(index as u64, index, index)).unwrap());
        let properties = vec![Property { name: "auction_id".into(), property_type: PropertyType::Integer }];
        state.apply(&PutDataset { name: "ads".into(), properties, event_order: None }).unwrap();
        let lease_id = state.apply(&OpenLease { owner: NodeId(0), boot_id: BootId(1), token: 0 }).unwrap();
        Self { state, lease_id, next_number: 0 }
    }

    fn get_dataset(&self) -> Arc<Dataset> {
        self.state.datasets["ads"].clone()
    }

    fn describe_rows(&self, days: impl IntoIterator<Item = i64>) -> LiveRows {
        LiveRows::from_batches(&self.get_dataset(), &[create_batch(days, true)], None).unwrap()
    }

    /// Returns the commit of a segment with one batch for each of `rows`.
    fn create_commit(&mut self, rows: &[LiveRows], key: Option<IdempotencyKey>) -> CommitSegments {
        let batches = (0..rows.len()).map(|index| NewBatch::new(self.get_dataset().id, 1, key).with_rows_index(index));
        let (number, holders, batches) = (self.next_number, vec![NodeId(0), NodeId(1)], batches.collect());
        self.next_number += 1;
        let segment = NewSegment { number, holders, byte_count: 1, batches, rows: rows.to_vec() };
        CommitSegments { lease_id: self.lease_id, segments: vec![segment] }
    }

    fn commit_rows(&mut self, rows: &[LiveRows]) -> Vec<Sequence> {
        let command = self.create_commit(rows, None);
        self.state.apply(&command).unwrap().concat()
    }

    fn is_batch_accepted(&mut self, days: impl IntoIterator<Item = i64>) -> bool {
        self.commit_rows(&[self.describe_rows(days)]) != [AMBIGUOUS_ROWS]
    }

    /// Seals a load that has `history` and replaces `replaced_day`, and returns its commit.
    fn probe_load(&mut self, history: WriteHistory, replaced_day: Option<i64>) -> CommitLoad {
        let (dataset, state) = (self.get_dataset(), &mut self.state);
        let load = BeginLoad { dataset_id: dataset.id, key: IdempotencyKey::hash_request(&state.last_id) };
        let load_id = match replaced_day.map(|day| day * MICROS_PER_DAY) {
            Some(start) => state.apply(&BeginReplacement { load, range: start..start + MICROS_PER_DAY }).unwrap().id,
            None => state.apply(&load).unwrap().id,
        };
        state.apply(&RecordPartHistory { part: PartAttempt { load_id, part_number: 0, attempt: 0 }, history }).unwrap();
        let part = LoadPart { attempt: 0, slice_count: 1, event_count: 1 };
        state.apply(&FinishPart { load_id, part_number: 0, part }).unwrap();
        state.apply(&SealLoad { load_id }).unwrap();
        let probe = Some(LoadProbe { append: dataset.identity.append, keyless_rows: Coverage::default() });
        let overlap_check = OverlapCheck { probed_sequence: state.last_sequence, probe, ..OverlapCheck::default() };
        CommitLoad { overlap_check, ..CommitLoad::new(load_id, state.placement.version) }
    }

    fn commit_load(&mut self, history: WriteHistory, replaced_day: Option<i64>) {
        let command = self.probe_load(history, replaced_day);
        self.state.apply(&command).unwrap();
    }

    fn declare_append(&mut self, append: bool) {
        self.state.apply(&DeclareAppend { dataset_id: self.get_dataset().id, append }).unwrap();
    }
}

#[test]
fn a_refused_batch_uses_no_key_and_adds_no_hour() {
    let mut fixture = Fixture::new();
    fixture.commit_load(create_file_history([0]), None);
    let (rows, key) = ([0, 10].map(|day| fixture.describe_rows([day])), IdempotencyKey::hash_request(&"key"));
    let mut command = fixture.create_commit(&rows, Some(key));
    let mut follower_state = fixture.state.clone();
    let reply = fixture.state.apply(&command).unwrap();
    assert_eq!(reply, [[AMBIGUOUS_ROWS, fixture.state.last_sequence]]);
    assert_eq!(fixture.state.get_write_history(fixture.get_dataset().id).live, rows[1].coverage);
    command.remove_keys(&reply);
    follower_state.apply(&command).unwrap();
    assert_eq!(follower_state, fixture.state);
}

#[test]
fn the_rules_for_a_late_batch_apply_from_the_start_of_its_segment() {
    let mut fixture = Fixture::new();
    assert!(fixture.is_batch_accepted([0, 10]));
    let rows = [10, 0].map(|day| fixture.describe_rows([day]));
    fixture.commit_load(create_file_history([0]), Some(0));
    for sequence in fixture.commit_rows(&rows) {
        assert!(fixture.state.get_identity_rules(&fixture.get_dataset(), sequence).loaded_until > Some(0));
    }
    assert!(fixture.state.describe_feed_overlap(&fixture.get_dataset(), None).is_some());
}

#[test]
fn a_batch_that_was_read_under_another_key_or_setting_is_void() {
    let mut fixture = Fixture::new();
    let (dataset_id, keyless_rows) = (fixture.get_dataset().id, fixture.describe_rows([0]));
    let key = DeclaredKey::new(["auction_id"]);
    fixture.state.apply(&DeclareKey { dataset_id, key, checked_sequence: Sequence::ZERO, keyless_rows: None }).unwrap();
    let mut dated_rows = fixture.describe_rows([0]);
    dated_rows.settings.get_or_insert_default().date_order = Some(DateOrder::DayFirst);
    assert_eq!(fixture.commit_rows(&[keyless_rows, dated_rows.clone()]), [STALE_DEFINITION; 2]);
    let (previous, settings) = (Box::default(), dated_rows.settings.clone().unwrap());
    fixture.state.apply(&ChangeParseSettings { dataset_id, previous, settings, allows_reread: false }).unwrap();
    assert_eq!(fixture.commit_rows(&[dated_rows]), [fixture.state.last_sequence]);
}

#[test]
fn only_rows_that_change_a_history_leave_the_voters() {
    let mut fixture = Fixture::new();
    let is_sent = |fixture: &mut Fixture| {
        let mut command = fixture.create_commit(&[fixture.describe_rows([0])], None);
        command.remove_known_rows(&fixture.state);
        fixture.state.apply(&command).unwrap();
        !command.segments[0].rows.is_empty()
    };
    assert_eq!([(); 2].map(|()| is_sent(&mut fixture)), [true, false]);
    fixture.probe_load(create_file_history([0]), Some(0));
    assert_eq!([(); 2].map(|()| is_sent(&mut fixture)), [true, false]);
}

#[test]
fn a_feed_runs_while_it_commits_rows_of_any_hour() {
    let mut fixture = Fixture::new();
    for _ in 0..10 {
        fixture.state.clock += DAY;
        assert!(fixture.is_batch_accepted([0]));
    }
    fixture.commit_load(create_file_history([0]), Some(0));
    assert!(fixture.is_batch_accepted([0]));
}

#[test]
fn a_restored_dataset_has_the_rules_and_the_feed_of_its_source() {
    let mut source = Fixture::new();
    source.commit_load(create_file_history([0]), None);
    assert!(source.is_batch_accepted([10]) && source.is_batch_accepted([0]));
    for (idle_time, is_accepted) in [(DAY, true), (7 * DAY, false)] {
        source.state.clock += idle_time;
        let mut copy = Fixture::new();
        copy.commit_load(source.state.export_write_history(&source.get_dataset()), None);
        assert!(copy.get_dataset().get_loaded_until() > Some(0));
        assert_eq!(copy.is_batch_accepted([1]), is_accepted);
    }
}

#[test]
fn a_restored_feed_runs_although_a_replacement_has_removed_its_hours() {
    let [mut source, mut copy] = [(); 2].map(|()| Fixture::new());
    assert!(source.is_batch_accepted([0]));
    source.commit_load(create_file_history([0]), Some(0));
    copy.commit_load(source.state.export_write_history(&source.get_dataset()), None);
    assert!(copy.is_batch_accepted([1]));
}

#[test]
fn a_commit_is_stale_after_a_change_of_append_or_a_deletion_of_its_times() {
    let is_stale_after = |change: fn(&mut Fixture)| {
        let mut fixture = Fixture::new();
        fixture.commit_load(create_file_history([0, 2]), None);
        fixture.declare_append(true);
        let stale_command = fixture.probe_load(create_file_history([0]), None);
        fixture.declare_append(false);
        assert!(matches!(fixture.state.apply(&stale_command), Err(Rejection::Stale(_))));
        let command = fixture.probe_load(create_file_history([0, 2]), None);
        change(&mut fixture);
        matches!(fixture.state.apply(&command), Err(Rejection::Stale(_)))
    };
    assert!(is_stale_after(|fixture| fixture.commit_load(WriteHistory::default(), Some(0))));
    assert!(!is_stale_after(|fixture| fixture.commit_load(WriteHistory::default(), Some(1))));
}

impl Fixture {
    /// Returns whether a live batch commits that has the file `name`, read as clicks with ids on `days`.
    fn is_file_accepted(&mut self, name: &str, days: impl IntoIterator<Item = i64>) -> bool {
        let mut batches = [create_batch(days, true)];
        batches[0].assign_source(SourceId::from_file_parts(&[name.as_bytes()]), &mut 0);
        let files = PartHistory::from_batches(&batches, &DeclaredKey::default()).finish().files;
        let rows = LiveRows::from_batches(&self.get_dataset(), &batches, Some(files)).unwrap();
        self.commit_rows(&[rows]) != [AMBIGUOUS_ROWS]
    }
}

#[test]
fn a_batch_of_a_file_is_void_between_the_probe_and_the_commit_of_a_load_without_ids() {
    let mut fixture = Fixture::new();
    let commit = fixture.probe_load(create_file_history([0]), None);
    assert_eq!([("a", 0), ("b", 1)].map(|(name, day)| fixture.is_file_accepted(name, [day])), [false, true]);
    fixture.state.apply(&AbortLoad { load_id: commit.load_id }).unwrap();
    assert!(fixture.is_file_accepted("a", [0]));
}

#[test]
fn batches_of_files_are_checked_against_known_files_and_displace_no_loaded_one() {
    let mut fixture = Fixture::new();
    let mut batch = create_batch([0], true);
    batch.assign_source(SourceId::from_file_parts(&[b"loaded"]), &mut 0);
    fixture.commit_load(PartHistory::from_batches(&[batch], &DeclaredKey::default()).finish(), None);
    assert!(fixture.is_file_accepted("loaded", [0]));
    assert!((1..=10_001).all(|day| fixture.is_file_accepted(&day.to_string(), [day])));
    assert!(fixture.state.get_write_history(fixture.get_dataset().id).files.len() <= 1_001);
    assert_eq!(["loaded", "10001", "new"].map(|name| fixture.is_file_accepted(name, [5])), [false, false, true]);
}

#[test]
fn a_batch_of_a_file_is_void_before_a_feed_without_ids_of_its_hours_in_one_segment() {
    for (feed_day, is_void) in [(0, true), (1, false)] {
        let mut fixture = Fixture::new();
        assert!(fixture.is_batch_accepted([100]));
        let describe_rows = |day, has_ids, files| {
            LiveRows::from_batches(&fixture.get_dataset(), &[create_batch([day], has_ids)], files).unwrap()
        };
        let rows = [describe_rows(0, true, Some(Default::default())), describe_rows(feed_day, false, None)];
        let replies = fixture.commit_rows(&rows);
        assert_eq!((replies[0] == AMBIGUOUS_ROWS, replies[1] == AMBIGUOUS_ROWS), (is_void, false));
    }
}
