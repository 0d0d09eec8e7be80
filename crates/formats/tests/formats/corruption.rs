//! Truncated and damaged inputs are errors, never panics or fewer events.

use std::io::Write;

use arrow_array::{ArrayRef, Int64Array, RecordBatch};
use arrow_ipc::writer::{IpcWriteOptions, StreamWriter};
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::{WriterProperties, WriterVersion};
use proptest::prelude::*;
use userseq_formats::{BodyBudget, Error, Format, read_body};

use crate::round_trip::{build_schema, encode_events, generate_events, get_proptest_config};

pub fn compress_with_gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

proptest! {
    #![proptest_config(get_proptest_config(2))]

    #[test]
    fn every_prefix_of_a_binary_input_is_an_error(events in generate_events(16)) {
        let csv = encode_events(&events, Format::Csv);
        let inputs = [
            (Format::Parquet, encode_events(&events, Format::Parquet)),
            (Format::Arrow, encode_events(&events, Format::Arrow)),
            (Format::Csv, compress_with_gzip(&csv)),
            (Format::Csv, zstd::encode_all(&csv[..], 1).unwrap()),
        ];
        for (format, bytes) in inputs {
            let bytes = bytes::Bytes::from(bytes);
            prop_assert!(read_body(bytes.clone(), format, &build_schema()).is_ok());
            for length in 1..bytes.len() {
                prop_assert!(read_body(bytes.slice(..length), format, &build_schema()).is_err(), "{:?} {}", format, length);
            }
        }
    }
}

proptest! {
    #![proptest_config(get_proptest_config(500))]

    #[test]
    fn damaged_bodies_yield_an_error_or_consistent_batches(
        events in generate_events(16),
        changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        for format in Format::ALL {
            let mut bytes = encode_events(&events, format);
            for (index, byte) in changes.iter().filter(|_| !events.is_empty()) {
                *index.get_mut(&mut bytes) = *byte;
            }
            for batch in read_body(bytes.into(), format, &build_schema()).map_or(Vec::new(), |body| body.batches) {
                prop_assert!(batch.iter_events().all(|event| !event.event_type.is_empty()));
            }
        }
    }
}

#[test]
fn compression_cannot_hide_the_size_of_a_body() {
    let zeros: ArrayRef = std::sync::Arc::new(Int64Array::from(vec![0; 1 << 20]));
    let batch = RecordBatch::try_from_iter([("user_id", zeros)]).unwrap();
    let options = IpcWriteOptions::default().try_with_compression(Some(arrow_ipc::CompressionType::ZSTD)).unwrap();
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), &batch.schema(), options).unwrap();
    (0..33).for_each(|_| writer.write(&batch).unwrap());
    let result = read_body(writer.into_inner().unwrap().into(), Format::Arrow, &build_schema());
    assert!(matches!(result, Err(Error::TooLarge { .. })), "{result:?}");
    let result = read_body(compress_with_gzip(&compress_with_gzip(b"\n")).into(), Format::Csv, &build_schema());
    assert!(result.unwrap_err().to_string().contains("compressed twice"));
}

#[test]
fn a_page_header_cannot_declare_more_than_the_body_limit() {
    let csv = "user_id,timestamp,event_type\nuser,2026-11-01,click\n";
    let batches = read_body(csv.into(), Format::Csv, &build_schema()).unwrap().batches;
    let mut bytes = encode_events(&Vec::from_iter(batches[0].iter_events()), Format::Parquet);
    // After the file's magic, the first page's type and the tag of its size: `i32::MAX` as a zigzag varint.
    bytes[7..12].copy_from_slice(&[0xfe, 0xff, 0xff, 0xff, 0x0f]);
    let error = read_body(bytes.into(), Format::Parquet, &build_schema()).unwrap_err().to_string();
    assert!(error.contains("a page declares 2147483647 bytes"), "{error}");
}

/// Returns a Parquet file of `row_count` equal events, with one page for each column.
fn encode_compressed_pages(row_count: usize, compression: Compression, version: WriterVersion) -> Vec<u8> {
    let numbers: ArrayRef = std::sync::Arc::new(Int64Array::from(vec![1_780_000_000; row_count]));
    let columns = ["user_id", "timestamp", "event_type"].map(|name| (name, numbers.clone()));
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let properties = WriterProperties::builder()
        .set_compression(compression)
        .set_writer_version(version)
        .set_dictionary_enabled(false)
        .set_encoding(Encoding::PLAIN)
        .set_write_page_header_statistics(true);
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build())).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn a_page_is_not_decompressed_past_its_declared_size() {
    for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
        for compression in [Compression::GZIP(Default::default()), Compression::BROTLI(Default::default())] {
            let mut bytes = encode_compressed_pages(1000, compression, version);
            read_body(bytes.clone().into(), Format::Parquet, &build_schema()).unwrap();
            // After the file's magic, the first page's type and the tag of its size: 64 as a zigzag varint.
            bytes[7..9].copy_from_slice(&[0x80, 0x01]);
            let error = read_body(bytes.into(), Format::Parquet, &build_schema()).unwrap_err().to_string();
            assert!(error.contains("a page expands beyond its declared 64 bytes"), "{error}");
        }
    }
}

#[test]
fn decoded_bodies_share_a_budget() {
    let budget = BodyBudget::new(1_000_000);
    let read_rows = |row_count| {
        let bytes = encode_compressed_pages(row_count, Compression::LZ4, WriterVersion::PARQUET_1_0);
        budget.read_body(bytes.into(), Format::Parquet, &build_schema())
    };
    assert!(matches!(read_rows(10_000), Err(Error::TooLarge { .. })));
    let large_body = read_rows(6500).unwrap();
    assert!(matches!(read_rows(6500), Err(Error::Overloaded)));
    read_rows(700).unwrap();
    drop(large_body);
    read_rows(6500).unwrap();
    let blank_lines = compress_with_gzip(&vec![b'\n'; 2_000_000]);
    let outcome = budget.read_body(blank_lines.into(), Format::Csv, &build_schema());
    assert!(matches!(outcome, Err(Error::TooLarge { .. })), "{outcome:?}");
}
