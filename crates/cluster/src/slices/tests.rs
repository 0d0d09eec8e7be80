use bytes::Bytes;
use userseq_catalog::{LeaseId, SegmentId};
use userseq_model::{Event, EventBatch, HashRange, OwnedId, Schema};
use userseq_runtime::frame;
use userseq_storage::Slice;
use userseq_testkit::mutation::mutate_bytes;
use userseq_testkit::random::create_random;

use super::file::{FileKey, RangeSlice, decode_file, encode_file};

fn create_range_slices(user_count: u64, range_slice_count: usize) -> Vec<RangeSlice> {
    let create_event = |user: u64| Event {
        user_id: OwnedId::parse(&user.to_string()),
        timestamp: 1_700_000_000_000_000,
        event_type: "click".to_owned(),
        event_id: OwnedId::parse("1"),
        properties: Default::default(),
    };
    let events: Vec<Event> = (0..user_count).map(create_event).collect();
    let slice = Slice::from_batches(&[EventBatch::from_events(&Schema::default(), &events)]).unwrap();
    let cut_range_slice =
        |range| RangeSlice { range, slice: Some(slice.cut(range).unwrap()).filter(|slice| slice.row_count() > 0) };
    HashRange::FULL.split(range_slice_count).map(cut_range_slice).collect()
}

fn count_rows(range_slices: &[RangeSlice]) -> usize {
    range_slices.iter().flat_map(|range_slice| &range_slice.slice).map(Slice::row_count).sum()
}

#[test]
fn keys_round_trip_through_file_names() {
    let segment = FileKey(SegmentId { lease_id: LeaseId(7), number: 0 });
    assert_eq!(FileKey::parse(&segment.to_string()), Some(segment));
    assert_eq!(FileKey::parse("segment-7"), None);
}

/// The slices inside a file have a stored sample of their own, in the storage crate.
#[test]
fn format_version_1_stays_readable() {
    let file = Bytes::from_static(&[13, 0, 0, 0, 1, 2, 0, 100, 0, 101, 232, 7, 0, 157, 21, 120, 209]);
    let ranges: Vec<HashRange> =
        decode_file("file", &file).unwrap().iter().map(|range_slice| range_slice.range).collect();
    assert_eq!(ranges, [HashRange::new(0, 100), HashRange::new(101, 1000)]);
    assert_eq!(FileKey::parse("segment-7-8"), Some(FileKey(SegmentId { lease_id: LeaseId(7), number: 8 })));
}

#[test]
fn ranges_without_rows_keep_their_entry() {
    let range_slices = decode_file("file", &encode_file(&create_range_slices(3, 16))).unwrap();
    assert!(HashRange::FULL.is_tiled_by(range_slices.iter().map(|range_slice| range_slice.range)));
    assert_eq!(count_rows(&range_slices), 3);
}

#[test]
fn every_truncation_and_changed_byte_is_detected_or_harmless() {
    let file = encode_file(&create_range_slices(20, 2));
    for offset in 0..file.len() {
        assert!(decode_file("file", &file.slice(..offset)).is_err(), "length {offset}");
        let mut changed_file = file.to_vec();
        changed_file[offset] ^= 0x10;
        if let Ok(range_slices) = decode_file("file", &changed_file.into()) {
            assert_eq!(count_rows(&range_slices), 20, "offset {offset}");
        }
    }
}

#[test]
fn a_mutated_file_is_rejected_or_keeps_its_rows() {
    let (file, random) = (encode_file(&create_range_slices(20, 3)), &mut create_random(0));
    for _ in 0..10_000 {
        if let Ok(range_slices) = decode_file("file", &mutate_bytes(random, &file).into()) {
            assert_eq!(count_rows(&range_slices), 20);
        }
    }
}

#[test]
fn a_mutated_index_with_a_valid_checksum_is_rejected_or_keeps_its_rows() {
    let (file, random) = (encode_file(&create_range_slices(20, 3)), &mut create_random(0));
    let (index_length, rest) = file.split_first_chunk().unwrap();
    let (index, slices) = rest.split_at(u32::from_le_bytes(*index_length) as usize);
    for _ in 0..10_000 {
        let mut index = mutate_bytes(random, frame::verify_with_version(super::file::INDEX_VERSION, index).unwrap());
        index.insert(0, super::file::INDEX_VERSION);
        index.extend(crc32c::crc32c(&index).to_le_bytes());
        let file = [&(index.len() as u32).to_le_bytes(), &index[..], slices].concat();
        if let Ok(range_slices) = decode_file("file", &file.into()) {
            assert_eq!(count_rows(&range_slices), 20);
        }
    }
}
