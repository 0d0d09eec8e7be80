//! The column types that other programs write to Parquet and Arrow.

use std::sync::Arc;

use arrow_array::types::{Int8Type, Int32Type};
use arrow_array::*;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use userseq_formats::{ReadOptions, Result, check_inputs};
use userseq_model::{Event, OwnedId, Value};

use crate::support::*;

/// Returns a Parquet file with two rows per row group, and an Arrow IPC file, in which `name` is `array`.
pub fn encode_column(name: &str, array: impl Array + 'static) -> [Vec<u8>; 2] {
    let row_count = array.len();
    let mut columns: Vec<(&str, ArrayRef)> = vec![
        ("user_id", Arc::new(Int32Array::from(vec![7; row_count]))),
        ("timestamp", Arc::new(Int64Array::from(vec![1_800_000_000; row_count]))),
        ("event_type", Arc::new(LargeStringArray::from(vec!["click"; row_count]))),
    ];
    columns.retain(|(other, _)| *other != name);
    columns.push((name, Arc::new(array)));
    let batch =
        RecordBatch::try_from_iter_with_nullable(columns.into_iter().map(|(name, array)| (name, array, true))).unwrap();
    let properties = WriterProperties::builder().set_max_row_group_row_count(Some(2)).build();
    let mut parquet = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    parquet.write(&batch).unwrap();
    let mut ipc = arrow_ipc::writer::FileWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    ipc.write(&batch).unwrap();
    [parquet.into_inner().unwrap(), ipc.into_inner().unwrap()]
}

fn load_column(name: &str, array: impl Array + 'static) -> Result<Vec<Event>> {
    let [parquet, ipc] = encode_column(name, array).map(|bytes| load(bytes).map(|(_, events)| events));
    assert_eq!(format!("{parquet:?}"), format!("{ipc:?}"));
    parquet
}

fn load_values(array: impl Array + 'static) -> Vec<Value> {
    get_values(&load_column("value", array).unwrap())
}

#[test]
fn numbers_convert_exactly() {
    assert_eq!(
        load_values(Float32Array::from(vec![19.99, f32::NAN])),
        [Value::from_millionths(19_990_000), Value::Null]
    );
    assert_eq!(
        load_values(Float64Array::from(vec![None, Some(0.1234565), Some(f64::NAN)])),
        [Value::Null, Value::parse_decimal("0.1234565").unwrap(), Value::Null]
    );
    let build_decimals =
        |scale| Decimal128Array::from(vec![1_234_567_895]).with_precision_and_scale(38, scale).unwrap();
    assert_eq!(load_values(build_decimals(0)), [Value::Integer(1_234_567_895)]);
    assert_eq!(load_values(build_decimals(2)), [Value::from_millionths(12_345_678_950_000)]);
    assert_eq!(load_values(build_decimals(7)), [Value::parse_decimal("123.4567895").unwrap()]);
    assert_eq!(load_values(UInt64Array::from(vec![1])), [Value::Integer(1)]);
    assert_eq!(
        load_values(UInt64Array::from(vec![1, 2, u64::MAX])),
        ["1", "2", "18446744073709551615"].map(Value::from)
    );
}

#[test]
fn strings_convert_from_every_encoding() {
    let (texts, expected) =
        (vec![Some("a"), None, Some(""), Some("a")], ["a".into(), Value::Null, "".into(), "a".into()]);
    assert_eq!(load_values(StringViewArray::from(texts.clone())), expected);
    assert_eq!(load_values(DictionaryArray::<Int8Type>::from_iter(texts.clone())), expected);
    assert_eq!(load_values(BinaryArray::from_iter(texts)), expected);
    assert_eq!(load_values(NullArray::new(1)), [Value::Null]);
    assert_eq!(load_values(Date32Array::from(vec![1])), ["1970-01-02".into()]);
}

#[test]
fn ids_equal_their_spelling() {
    let get_ids = |events: Vec<Event>| Vec::from_iter(events.into_iter().map(|event| event.event_id));
    let events = load_column("event_id", Int64Array::from(vec![Some(-1), Some(5), None])).unwrap();
    assert_eq!(get_ids(events), [OwnedId::parse("-1"), OwnedId::Integer(5), OwnedId::MISSING]);
    assert_eq!(get_ids(load_column("event_id", Float64Array::from(vec![5.0])).unwrap()), [OwnedId::Integer(5)]);
    assert_error(load_column("user_id", Float64Array::from(vec![1e17])), &["row 1", "lost digits"]);
}

#[test]
fn timestamps_convert_from_every_unit() {
    let get_timestamp = |events: Result<Vec<Event>>| events.unwrap()[0].timestamp;
    assert_eq!(get_timestamp(load_column("timestamp", TimestampSecondArray::from(vec![1]))), 1_000_000);
    assert_eq!(
        get_timestamp(load_column("timestamp", TimestampNanosecondArray::from(vec![-1]).with_timezone("Asia/Tokyo"))),
        -1
    );
    assert_eq!(get_timestamp(load_column("timestamp", StringArray::from(vec!["1970-01-01 00:00:02"]))), 2_000_000);
    assert_error(load_column("timestamp", TimestampSecondArray::from(vec![i64::MAX])), &["row 1", "9000"]);
}

#[test]
fn errors_number_rows_across_row_groups() {
    let user_ids = StringArray::from(vec![Some("a"), Some("b"), Some("c"), None, Some("")]);
    assert_error(load_column("user_id", user_ids.clone()), &["events: row 4", "\"user_id\"", "required"]);
    let [parquet, _] = encode_column("user_id", user_ids);
    let report =
        check_inputs(&[open_bytes(parquet, &ReadOptions::default())], None, &Default::default(), Default::default())
            .unwrap();
    assert_eq!((report.event_count, report.problem_count), (3, 2));
    let lists = ListArray::from_iter_primitive::<Int32Type, _, _>([Some([Some(1)])]);
    assert_error(load_column("value", lists), &["row 1", "\"value\"", "[1]", "flatten"]);
}

#[test]
fn many_distinct_strings_keep_their_rows() {
    let texts = Vec::from_iter((0..3_000).map(|row| (row % 7 != 0).then(|| format!("text {}", row % 2_000))));
    let expected = Vec::from_iter(texts.iter().map(|text| text.as_deref().map_or(Value::Null, Value::from)));
    assert_eq!(load_values(StringArray::from(texts.clone())), expected);
    // The dictionary of this array has more entries than it has rows.
    let array = DictionaryArray::<Int32Type>::from_iter(texts.iter().map(Option::as_deref)).slice(1_990, 20);
    assert_eq!(load_values(array), expected[1_990..2_010]);
}
