use userseq_model::{DeletionFilter, ErrorCode, OffsetRange, OffsetUpdate, Property, PropertyType};
use userseq_runtime::Peer;

use super::migration::PutProvisionalDataset;
use super::*;
use crate::Rejection;

pub(crate) fn create_registration(number: u64, zone: usize, machine: usize) -> RegisterMember {
    RegisterMember {
        peer: Peer { id: NodeId(number), address: format!("node{number}:1") },
        zone: format!("zone{zone}"),
        machine: format!("machine{machine}"),
        boot_id: BootId(1),
        previous_boot_id: None,
        initial_node_count: None,
        ends_migration: true,
        upgrades_ids: true,
    }
}

fn create_put(name: &str, property_type: PropertyType) -> PutDataset {
    let properties =
        vec![Property { name: name.into(), property_type }, Property { name: "revenue".into(), property_type }];
    PutDataset { name: "events".into(), properties, event_order: None }
}

struct Fixture {
    state: CatalogState,
    dataset_id: DatasetId,
    lease_id: LeaseId,
}

impl Fixture {
    fn new() -> Self {
        let mut state = CatalogState::default();
        (0..3).for_each(|index| state.apply(&create_registration(index as u64, index, index)).unwrap());
        let dataset_id = state.apply(&create_put("price", PropertyType::Decimal)).unwrap().id;
        let lease_id = state.apply(&OpenLease { owner: NodeId(0), boot_id: BootId(1), token: 0 }).unwrap();
        Self { state, dataset_id, lease_id }
    }

    fn create_commit(&self, number: u64, keys: &[Option<&str>]) -> CommitSegments {
        let create_batch = |key: &Option<&str>| {
            NewBatch::new(self.dataset_id, 1, key.map(|key| IdempotencyKey::new(self.dataset_id, key)))
        };
        let segment = NewSegment {
            rows: Vec::new(),
            number,
            holders: vec![NodeId(0), NodeId(1)],
            byte_count: 1,
            batches: keys.iter().map(create_batch).collect(),
        };
        CommitSegments { lease_id: self.lease_id, segments: vec![segment] }
    }

    fn commit(&mut self, number: u64, keys: &[Option<&str>]) -> Result<Vec<u64>, Rejection> {
        self.state
            .apply(&self.create_commit(number, keys))
            .map(|reply| reply.concat().iter().map(|sequence| sequence.0).collect())
    }

    fn close_epoch(&mut self, watermark: i64) {
        let command =
            CloseEpoch { watermark, elapsed: Duration::from_secs(10), snapshot_retention: Duration::from_secs(60) };
        self.state.apply(&command).unwrap();
    }

    fn create_floor(&self, sequence: Sequence) -> AdvanceLogFloor {
        AdvanceLogFloor { sequence, placement_version: 0, member_version: self.state.member_version }
    }

    fn reboot_writer(&mut self) {
        let reboot =
            RegisterMember { boot_id: BootId(2), previous_boot_id: Some(BootId(1)), ..create_registration(0, 0, 0) };
        self.state.apply(&reboot).unwrap();
    }

    fn is_garbage(&self, number: u64) -> bool {
        self.state.is_segment_garbage(SegmentId { lease_id: self.lease_id, number })
    }
}

#[test]
fn schema_conflict_rejects_the_whole_command() {
    let mut state = Fixture::new().state;
    let before = state.clone();
    let Err(Rejection::Client(error)) = state.apply(&create_put("page", PropertyType::String)) else {
        panic!("accepted")
    };
    assert!(error.code == ErrorCode::InvalidRequest && error.message.contains("revenue"), "{error}");
    let event_order = Some(vec!["click".to_owned()]);
    assert!(state.apply(&PutDataset { event_order, ..create_put("tax", PropertyType::Decimal) }).is_err());
    for name in ["", "..", "a/b", &"x".repeat(129)] {
        assert!(state.apply(&PutDataset { name: name.into(), ..create_put("tax", PropertyType::Decimal) }).is_err());
    }
    assert_eq!(state, before);
}

#[test]
fn repeated_commit_returns_the_same_sequences_and_an_older_one_is_rejected() {
    let mut fixture = Fixture::new();
    for _ in 0..2 {
        assert_eq!(fixture.commit(0, &[Some("a"), None, Some("a")]), Ok(vec![1, 2, 1]));
    }
    let segment = fixture.state.segments.values().next().unwrap();
    assert_eq!(
        segment.batches.iter().map(|batch| batch.sequence).collect::<Vec<_>>(),
        [Some(Sequence(1)), Some(Sequence(2)), None]
    );
    assert_eq!(fixture.commit(2, &[None]), Ok(vec![3]));
    assert!(matches!(fixture.commit(1, &[None]), Err(Rejection::Stale(_))));
    assert_eq!([0, 1, 2, 3].map(|number| fixture.is_garbage(number)), [false, true, false, false]);
}

#[test]
fn a_commit_has_the_same_effect_without_its_keys() {
    let fixture = Fixture::new();
    let mut command = fixture.create_commit(0, &[Some("a"), None, Some("a"), Some("b"), Some("c"), Some("b")]);
    command.segments[0].batches[4].first_sequence = Some(Sequence(7));
    let (mut voter_state, mut follower_state) = (fixture.state.clone(), fixture.state);
    let reply = voter_state.apply(&command).unwrap();
    assert_eq!(reply, [[1, 2, 1, 3, 7, 3].map(Sequence)]);
    command.remove_keys(&reply);
    assert!(command.segments[0].batches.iter().all(|batch| batch.key == CommitKey::None));
    assert_eq!(follower_state.apply(&command), Ok(reply));
    assert_eq!(follower_state, voter_state);
}

#[test]
fn one_copy_does_not_commit() {
    let mut fixture = Fixture::new();
    for holders in [vec![NodeId(0)], vec![NodeId(0), NodeId(0)], vec![NodeId(0), NodeId(9)]] {
        let mut command = fixture.create_commit(0, &[None]);
        command.segments[0].holders = holders;
        assert!(matches!(fixture.state.apply(&command), Err(Rejection::Stale(_))));
    }
}

#[test]
fn paused_writer_cannot_commit_a_segment_that_became_garbage() {
    let mut fixture = Fixture::new();
    fixture.commit(0, &[None]).unwrap();
    fixture.state.apply(&MarkDown { boots: vec![(NodeId(0), BootId(1))] }).unwrap();
    assert_eq!((fixture.is_garbage(0), fixture.is_garbage(1)), (false, true));
    assert_eq!(fixture.commit(1, &[None]), Err(Rejection::LeaseClosed(fixture.lease_id)));
    assert!(!fixture.state.is_segment_garbage(SegmentId { lease_id: LeaseId(99), number: 0 }), "a lagging state");
}

#[test]
fn delayed_commands_of_an_earlier_boot_have_no_effect() {
    let mut fixture = Fixture::new();
    fixture.commit(0, &[None]).unwrap();
    fixture.close_epoch(1);
    fixture.state.apply(&PublishSnapshot { sequence: Sequence(1) }).unwrap();
    let floor = fixture.create_floor(Sequence(1));
    fixture.reboot_writer();
    let before = fixture.state.clone();
    assert!(fixture.state.apply(&floor).is_err());
    assert!(fixture.state.apply(&create_registration(0, 0, 0)).is_err());
    assert!(fixture.state.apply(&OpenLease { owner: NodeId(0), boot_id: BootId(1), token: 1 }).is_err());
    fixture.state.apply(&MarkDown { boots: vec![(NodeId(0), BootId(1))] }).unwrap();
    assert_eq!(fixture.state, before);
}

#[test]
fn epochs_form_a_chain_and_watermarks_never_decrease() {
    let mut fixture = Fixture::new();
    for (number, watermark) in [(0, 100), (1, 50)] {
        fixture.commit(number, &[None, None]).unwrap();
        fixture.close_epoch(watermark);
    }
    let [first, second] = [2, 4].map(|sequence| fixture.state.epochs[&Sequence(sequence)]);
    assert_eq!((second.previous_sequence.0, second.previous_hash, second.watermark), (2, first.hash, 100));
    assert_ne!(first.hash, second.hash);
    fixture.state.apply(&PublishSnapshot { sequence: Sequence(3) }).unwrap();
    fixture.close_epoch(200);
    assert_eq!(fixture.state.published, PublishedSnapshot { sequence: Sequence(2), watermark: 100 });
    fixture.state.apply(&PublishSnapshot { sequence: Sequence(4) }).unwrap();
    fixture.state.apply(&PublishSnapshot { sequence: Sequence(2) }).unwrap();
    fixture.close_epoch(300);
    assert_eq!(fixture.state.published, PublishedSnapshot { sequence: Sequence(4), watermark: 300 });
}

#[test]
fn floors_release_only_published_epochs_and_old_snapshots() {
    let mut fixture = Fixture::new();
    for number in 0..2 {
        fixture.commit(number, &[None]).unwrap();
        fixture.close_epoch(1);
    }
    fixture.state.apply(&PublishSnapshot { sequence: Sequence(1) }).unwrap();
    fixture.state.apply(&fixture.create_floor(Sequence(2))).unwrap();
    assert_eq!((fixture.state.log_floor.0, fixture.is_garbage(0), fixture.is_garbage(1)), (1, true, false));
    assert_eq!(
        fixture.state.iter_commits(Sequence::ZERO, Sequence(9)).map(|(sequence, _)| sequence.0).collect::<Vec<_>>(),
        [2]
    );
    (0..6).for_each(|_| fixture.close_epoch(1));
    assert!(
        fixture.state.get_snapshot_floor() == Sequence::ZERO && fixture.state.find_snapshot(Sequence::ZERO).is_some()
    );
    fixture.close_epoch(1);
    assert!(fixture.state.get_snapshot_floor() == Sequence(1) && fixture.state.find_snapshot(Sequence::ZERO).is_none());
}

#[test]
fn a_returned_snapshot_restarts_its_retention_and_that_of_newer_ones() {
    let mut fixture = Fixture::new();
    for number in 0..3 {
        fixture.commit(number, &[None]).unwrap();
        fixture.close_epoch(1);
        fixture.state.apply(&PublishSnapshot { sequence: Sequence(number + 1) }).unwrap();
    }
    (0..4).for_each(|_| fixture.close_epoch(1));
    fixture.state.apply(&RetainSnapshot { sequence: Sequence(1) }).unwrap();
    (0..6).for_each(|_| fixture.close_epoch(1));
    assert_eq!(
        [0, 1, 2].map(|sequence| fixture.state.find_snapshot(Sequence(sequence)).is_some()),
        [false, true, true]
    );
    fixture.close_epoch(1);
    assert_eq!(fixture.state.get_snapshot_floor(), Sequence(3));
}

#[test]
fn load_commits_once_with_the_first_attempt_of_each_part() {
    let Fixture { mut state, dataset_id, .. } = Fixture::new();
    let begin = BeginLoad { dataset_id, key: IdempotencyKey::new(dataset_id, "nightly") };
    let load_id = state.apply(&begin).unwrap().id;
    let create_part = |part_number, attempt| FinishPart {
        load_id,
        part_number,
        part: LoadPart { attempt, slice_count: 1, event_count: 5 },
    };
    assert_eq!([7, 8].map(|attempt| state.apply(&create_part(0, attempt)).unwrap().attempt), [7, 7]);
    assert!(state.apply(&CommitLoad::new(load_id, 0)).is_err(), "not sealed");
    assert_eq!(state.apply(&SealLoad { load_id }).unwrap().count_events(), 5);
    assert!(state.apply(&create_part(1, 7)).is_err());
    assert!(state.apply(&CommitLoad::new(load_id, 1)).is_err());
    assert_eq!(
        [0, 1].map(|placement_version| state.apply(&CommitLoad::new(load_id, placement_version))),
        [Ok(Sequence(1)), Ok(Sequence(1))]
    );
    assert!(state.apply(&AbortLoad { load_id }).is_err());
    assert_eq!(state.apply(&begin).unwrap().status, LoadStatus::Committed(Sequence(1)));
    assert!(!state.is_load_garbage(load_id));
}

#[test]
fn aborted_load_cannot_commit_and_frees_its_key() {
    let Fixture { mut state, dataset_id, .. } = Fixture::new();
    let begin = BeginLoad { dataset_id, key: IdempotencyKey::new(dataset_id, "nightly") };
    let load_id = state.apply(&begin).unwrap().id;
    state.apply(&SealLoad { load_id }).unwrap();
    state.apply(&AbortLoad { load_id }).unwrap();
    assert!(state.is_load_garbage(load_id) && state.apply(&CommitLoad::new(load_id, 0)).is_err());
    assert_ne!(state.apply(&begin).unwrap().id, load_id);
}

#[test]
fn wall_clock_that_jumps_ahead_advances_the_expiry_at_most_twice_as_fast() {
    let mut fixture = Fixture::new();
    let dataset_id = fixture.dataset_id;
    let time_to_live = Some(Duration::from_secs(600));
    fixture.state.apply(&SetTimeToLive { dataset_id, version: 0, time_to_live }).unwrap();
    for wall_time in [1_000_000_000, i64::MAX, i64::MAX, i64::MAX, i64::MAX] {
        fixture.state.apply(&ExpireEvents { dataset_id, wall_time }).unwrap();
        fixture.close_epoch(0);
    }
    let kinds: Vec<_> = fixture.state.deletions.values().map(|deletion| deletion.kind).collect();
    assert_eq!(kinds, [400_000_000, 440_000_000, 480_000_000].map(DeletionKind::Expiry));
}

#[test]
fn delayed_commands_delete_nothing_after_the_time_to_live_is_removed() {
    let Fixture { mut state, dataset_id, .. } = Fixture::new();
    let first_command = SetTimeToLive { dataset_id, version: 0, time_to_live: Some(Duration::from_secs(600)) };
    state.apply(&first_command).unwrap();
    state.apply(&SetTimeToLive { dataset_id, version: 1, time_to_live: None }).unwrap();
    assert!(matches!(state.apply(&first_command), Err(Rejection::Stale(_))));
    state.apply(&ExpireEvents { dataset_id, wall_time: i64::MAX }).unwrap();
    assert!(state.deletions.is_empty());
}

#[test]
fn aborting_the_last_load_drops_only_a_dataset_that_nothing_else_used() {
    let put = PutDataset { name: "new".into(), properties: Vec::new(), event_order: None };
    let begin_load = |fixture: &mut Fixture, key| {
        let dataset_id = fixture.dataset_id;
        fixture.state.apply(&BeginLoad { dataset_id, key: IdempotencyKey::new(dataset_id, key) }).unwrap().id
    };
    let survives_abort = |use_dataset: &dyn Fn(&mut Fixture)| {
        let mut fixture = Fixture::new();
        fixture.dataset_id = fixture.state.apply(&PutProvisionalDataset(put.clone())).unwrap().id;
        let load_id = begin_load(&mut fixture, "first");
        use_dataset(&mut fixture);
        fixture.state.apply(&PutProvisionalDataset(put.clone())).unwrap();
        fixture.state.apply(&AbortLoad { load_id }).unwrap();
        fixture.state.datasets.contains_key("new")
    };
    assert!(!survives_abort(&|_| {}));
    assert!(survives_abort(&|fixture| _ = fixture.state.apply(&put).unwrap()));
    assert!(survives_abort(&|fixture| _ = fixture.commit(0, &[None]).unwrap()));
    assert!(survives_abort(&|fixture| _ = begin_load(fixture, "second")));
    assert!(survives_abort(&|fixture| {
        let load_id = begin_load(fixture, "second");
        fixture.state.apply(&SealLoad { load_id }).unwrap();
        fixture.state.apply(&CommitLoad::new(load_id, 0)).unwrap();
        // The catalog forgets a committed load after a day.
        fixture.state.loads.remove(&load_id);
    }));
}

#[test]
fn an_event_order_past_the_limit_is_refused() {
    let put = PutDataset { name: "new".into(), properties: Vec::new(), event_order: Some(vec!["a".into(); 1_001]) };
    assert!(Fixture::new().state.apply(&put).unwrap_err().to_string().contains("1001 entries"));
}

#[test]
fn each_readable_snapshot_has_the_offsets_of_exactly_its_commits() {
    let mut fixture = Fixture::new();
    let advance_offset = |fixture: &mut Fixture, number, from, to| {
        let update = OffsetUpdate {
            source: "topic".into(),
            partitions: vec![OffsetRange { partition: 0, from, to, checksum: None, leader_epoch: None }],
        };
        let mut command = fixture.create_commit(number, &[]);
        command.segments[0].batches.push(NewBatch::new(fixture.dataset_id, 1, None).with_offsets(Some(update)));
        fixture.state.apply(&command).unwrap();
    };
    let publish_epoch = |fixture: &mut Fixture| {
        fixture.close_epoch(0);
        fixture.state.apply(&PublishSnapshot { sequence: Sequence::MAX }).unwrap();
    };
    let list_offsets = |Fixture { state, dataset_id, .. }: &Fixture| {
        let find_offset = |snapshot| Some(state.list_offsets(*dataset_id, Some(snapshot)).ok()?.get("topic").cloned());
        Vec::from_iter(
            (0..9).filter_map(|snapshot| Some((snapshot, find_offset(Sequence(snapshot))?.map(|offsets| offsets[&0])))),
        )
    };
    advance_offset(&mut fixture, 0, None, 10);
    advance_offset(&mut fixture, 1, Some(10), 20);
    publish_epoch(&mut fixture);
    fixture.commit(2, &[None]).unwrap();
    publish_epoch(&mut fixture);
    advance_offset(&mut fixture, 3, Some(20), 30);
    publish_epoch(&mut fixture);
    advance_offset(&mut fixture, 4, Some(30), 40);
    assert_eq!(list_offsets(&fixture), [(0, None), (2, Some(20)), (3, Some(20)), (4, Some(30))]);

    (0..8).for_each(|_| fixture.close_epoch(0));
    assert_eq!((list_offsets(&fixture), fixture.state.earlier_offsets.len()), (vec![(4, Some(30))], 1));
    publish_epoch(&mut fixture);
    assert_eq!(list_offsets(&fixture), [(4, Some(30)), (5, Some(40))]);
}

#[test]
fn each_readable_snapshot_has_the_latest_timestamp_of_exactly_its_commits() {
    let mut fixture = Fixture::new();
    for (number, timestamp) in (0..).zip([Some(10), Some(5), None, Some(30)].into_iter().chain((31..40).map(Some))) {
        let mut command = fixture.create_commit(number, &[]);
        command.segments[0].batches.push(NewBatch::new(fixture.dataset_id, 1, None).with_latest_timestamp(timestamp));
        fixture.state.apply(&command).unwrap();
        fixture.close_epoch(100);
        fixture.state.apply(&PublishSnapshot { sequence: Sequence::MAX }).unwrap();
        for snapshot in (0..20).filter_map(|sequence| fixture.state.find_snapshot(Sequence(sequence))) {
            let latest_timestamp = match snapshot.sequence.0 {
                0 => None,
                1..4 => Some(10),
                sequence => Some(26 + sequence as i64),
            };
            let expected = Completeness { latest_timestamp, unrecorded_until: None };
            assert_eq!(fixture.state.get_completeness(fixture.dataset_id, snapshot), expected);
        }
    }
}

#[test]
fn an_expiry_has_the_cutoff_that_replicas_have_prepared_unless_it_is_late() {
    let Fixture { mut state, dataset_id, .. } = Fixture::new();
    state.apply(&SetTimeToLive { dataset_id, version: 0, time_to_live: Some(Duration::from_secs(600)) }).unwrap();
    state.apply(&ExpireEvents { dataset_id, wall_time: 1_000_000_000 }).unwrap();
    let (policy, due_clock) =
        (state.get_dataset_by_id(dataset_id).unwrap().expiry, state.clock + Duration::from_secs(20));
    assert_eq!(policy.find_upcoming_cutoff(due_clock - Duration::from_secs(1)), None);
    assert_eq!(policy.find_upcoming_cutoff(due_clock - Duration::from_millis(100)), Some(420_000_000));
    let times = [1_019_900_000, 1_020_100_000, 1_030_000_000].map(|time| policy.choose_expiry_time(due_clock, time));
    assert_eq!(times, [None, Some(1_020_000_000), Some(1_030_000_000)]);
}

#[test]
fn a_snapshot_cannot_stay_pinned_long_after_an_erasure() {
    let mut fixture = Fixture::new();
    let dataset_id = fixture.dataset_id;
    fixture.commit(0, &[None]).unwrap();
    let (filter, key) = (DeletionFilter::Users(["ann".into()].into()).into(), IdempotencyKey::new(dataset_id, "erase"));
    assert_eq!(fixture.state.apply(&DeleteEvents { dataset_id, filter, key }), Ok(Sequence(2)));
    for expected in [[true, true], [false, true]] {
        fixture.state.clock += Duration::from_secs(7 * 3600);
        assert_eq!([1, 2].map(|snapshot| fixture.state.is_pin_allowed(dataset_id, Sequence(snapshot))), expected);
    }
}

#[test]
fn a_wrong_clock_is_corrected_to_within_a_minute_of_the_watermark() {
    let mut fixture = Fixture::new();
    fixture.close_epoch(1_000_000_000);
    let times = [5, 1_000_500_000, 90_000_000_000].map(|time| fixture.state.correct_wall_time(time));
    assert_eq!(times, [1_000_000_000, 1_000_500_000, 1_060_000_000]);
}
