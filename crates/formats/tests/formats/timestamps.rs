//! The spellings of timestamps.

use userseq_formats::{ReadOptions, Result};
use userseq_model::format_timestamp;

use crate::support::*;

fn read_timestamps(texts: &[&str], options: &ReadOptions) -> Result<Vec<String>> {
    let rows: String = texts.iter().map(|text| format!("u\tclick\t{text}\n")).collect();
    let (_, events) = load_with(format!("user_id\tevent_type\ttimestamp\n{rows}"), options)?;
    Ok(events.iter().map(|event| format_timestamp(event.timestamp)).collect())
}

fn read_default(texts: &[&str]) -> Result<Vec<String>> {
    read_timestamps(texts, &ReadOptions::default())
}

#[test]
fn spellings_of_one_instant_agree() {
    let spellings = [
        "2024-03-13T15:21:00Z",
        "2024-03-13t15:21:00.000z",
        "2024-03-13 15:21",
        "2024-03-13 15:21:00 UTC",
        "2024-03-13 15:21:00+00",
        "2024-03-13 07:21:00.000 -0800",
        "2024-03-13T20:51:00+05:30",
        "2024-03-13 16:21:00 +0100 CET",
        "2024-03-13 11:21:00.000 America/New_York",
        "2024-03-13T16:21:00+01:00[Europe/Paris]",
        "20240313T152100Z",
        "2024/3/13 15:21:00",
        "13.03.2024 15:21:00",
        "13/03/2024, 15:21",
        "3/13/2024 3:21:00 PM",
        "3/13/2024 3:21\u{202f}pm",
        "13 Mar 2024 15:21:00",
        "13-MAR-24 03.21.00.000000 PM",
        "March 13, 2024 3:21 PM",
        "Wed, 13 Mar 2024 15:21:00 GMT",
        "13/Mar/2024:15:21:00 +0000",
        "1710343260",
        "1710343260.0",
        "1.71034326e12",
        "1710343260000000",
        "1710343260000000999",
    ];
    for spelling in spellings {
        assert_eq!(read_default(&[spelling]).unwrap(), ["2024-03-13T15:21:00Z"], "{spelling}");
    }
}

#[test]
fn fractions_midnight_and_noon_are_exact() {
    let cases = [
        ("2024-03-13 10:00:00,5", "2024-03-13T10:00:00.5Z"),
        ("1969-12-31T23:59:59.1234569Z", "1969-12-31T23:59:59.123456Z"),
        ("1710343260.123456", "2024-03-13T15:21:00.123456Z"),
        ("2024-03-13", "2024-03-13T00:00:00Z"),
        ("3/13/2024 12:05 AM", "2024-03-13T00:05:00Z"),
        ("3/13/2024 12:05 PM", "2024-03-13T12:05:00Z"),
    ];
    for (text, expected) in cases {
        assert_eq!(read_default(&[text]).unwrap(), [expected]);
    }
}

#[test]
fn invalid_timestamps_name_their_cause() {
    let cases = [
        ("2024-02-30 10:00:00", "expected a timestamp"),
        ("2024-03-13 10:2", "expected a timestamp"),
        ("2024-03-1", "expected a timestamp"),
        ("2024-03-13 13:00 PM", "expected a timestamp"),
        ("2024-03-13 10:00:00 CST", "time zone"),
        ("2024-03-13 10:00:00+0", "time zone"),
        ("2024-11-03 01:30:00 America/New_York", "clock change"),
        ("9999-01-01", "9000"),
        ("315532799", "1980"),
        ("99999999999", "2100"),
        ("20240313", "1980"),
        ("45364.43", "spreadsheet"),
    ];
    for (text, cause) in cases {
        assert_error(read_default(&[text]), &["row 2", text, cause]);
    }
}

#[test]
fn other_rows_or_an_option_settle_the_date_order() {
    assert_eq!(read_default(&["01/02/2024", "13/02/2024"]).unwrap()[0], "2024-02-01T00:00:00Z");
    assert_eq!(read_default(&["01/02/2024", "02/13/2024"]).unwrap()[0], "2024-01-02T00:00:00Z");
    for texts in [&["01/02/2024"][..], &["01/02/2024", "13/02/2024", "02/13/2024"], &["24/03/13"]] {
        assert_error(read_default(texts), &["row 2", "--date-order"]);
    }
    let options = parse_options("date_order=mdy");
    assert_eq!(read_timestamps(&["1/2/24 9:30"], &options).unwrap(), ["2024-01-02T09:30:00Z"]);
    assert_error(read_timestamps(&["13/02/2024"], &options), &["--date-order"]);
}

#[test]
fn timezone_applies_only_without_an_offset() {
    let options = ReadOptions { timezone: jiff::tz::TimeZone::get("Asia/Tokyo").ok(), ..ReadOptions::default() };
    let timestamps = read_timestamps(&["2024-03-14 00:21", "2024-03-13 15:21Z", "1710343260"], &options).unwrap();
    assert_eq!(timestamps, ["2024-03-13T15:21:00Z"; 3]);
}
