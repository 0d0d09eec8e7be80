//! Whole loads of small files: the values that they store, or the error that they get.

use std::sync::Arc;

use arrow_array::{ArrayRef, StringArray};
use userseq_formats::{ReadOptions, Result, extend_schema, infer_schema_with_notes};
use userseq_model::{EventBatch, Schema};

use crate::support::*;

/// The declared `name=type` properties, the options, the files by path, a column, and its values or a part of the error.
/// In a file, `H` starts a header and `K` a row, each with the required columns.
type Case = (&'static str, &'static str, &'static [(&'static str, &'static str)], &'static str, &'static str);

#[rustfmt::skip]
const CASES: &[Case] = &[
    // A spreadsheet's serial dates, and numbers that resemble them.
    ("", "", &[("0", "H,signup_date\nK,\nK,46094\nK,NA")], "signup_date", "row 3, column \"signup_date\", value \"46094\""),
    ("", "skip", &[("0", "H,createdAt\nK,46094.4375")], "createdAt", "serial date"),
    ("", "", &[("0", "H,Date of birth\nK,25000\nK,36000")], "Date of birth", "serial date"),
    ("due_date=string", "", &[("0", "H,due_date\nK,46094")], "due_date", "serial date"),
    ("due=string", "date_labels=date", &[("0", "H,due\nK,46094")], "due", "46094"),
    ("due_date=integer", "", &[("0", "H,due_date\nK,46094")], "due_date", "46094"),
    ("", "date_labels=text", &[("0", "H,due_date\nK,46094")], "due_date", "46094"),
    ("", "", &[("0", "H,sold_at\nK,46094\nK,7")], "sold_at", "46094|7"),
    ("", "", &[("0", "H,due_date\nK,20525")], "due_date", "20525"),
    ("", "", &[("0", "H,candidate,spend_to_date,seat\nK,46094,46094,46094")], "candidate", "46094"),
    // A row with an invalid reserved column decides nothing.
    ("", "skip", &[("0", "H,revenue\nK,19.99\nH,revenue\nK,5")], "revenue", "19.99|5"),
    ("", "skip", &[("0", "H,day\nK,13/03/2026\nH,day")], "day", "2026-03-13"),
    ("code=unknown", "skip", &[("0", "H,code\nK,3.0\n,1800000000,click,x")], "code", "3"),
    ("", "skip", &[("0", "H,price\nK,1.125\n3,buy,web,192.168.100.200")], "price", "1.125"),
    ("", "skip", &[("0", "H,price,ip\nK,\"1,250\",\n,1800000000,view,,192.168.100.200")], "price", "is ambiguous"),
    ("", "skip", &[("0", "H\nu,01/03/2026,buy\n,13/03/2026,buy")], "timestamp", "is ambiguous"),
    ("", "", &[("0", "user_id;timestamp;event_type;price;latitude\n1;2026-11-01;buy;1.250;52.52")], "price", "is ambiguous"),
    ("code=integer", "", &[("0", "code,H\nx,,1800000000,buy")], "code", "column \"user_id\""),
    // A row that needs a setting is not skipped.
    ("day=string", "skip", &[("0", "H,day\nK,11/02/2026\nH,day")], "day", "--date-order"),
    ("code=integer", "skip", &[("0", "H,code\nK,1\nK,0800")], "code", "--zero-padding"),
    ("code=integer", "skip zero_padding=refuse", &[("0", "H,code\nK,1\nK,0800")], "code", "1"),
    // Two spellings of the id.
    ("", "", &[("0", "H,event_id,eventId\nK,x1,4624")], "event_id", "--rename"),
    ("", "skip", &[("0", "{J,\"eventId\":1}\n{J,\"eventId\":2,\"event_id\":null}")], "event_id", "--rename"),
    ("eventId=unknown", "", &[("0", "H,event_id,eventId\nK,x1,4624"), ("1", "H,eventId\nK,ab12")], "eventId", "4624|ab12"),
    ("eventId=string clicks=integer", "rename:eventId=event_id", &[("0", "H,eventId,Clicks %\nK,e2,50")], "Clicks %", "50"),
    // Labels.
    ("term=string", "", &[("0", "H,term\nK,shoes\nK,6.022e23")], "term", "shoes|6.022e23"),
    ("ad=string", "", &[("0", "H,Ad\nK,7.0\nK,101.0"), ("1", "H,ad\nK,7.0")], "ad", "7|101|7"),
    ("os=string", "", &[("0", "H,os\nK,13.0"), ("1", "H,os\nK,"), ("2", "H,os\nK,17.1")], "os", "13.0||17.1"),
    ("", "", &[("0", "H,event_id\nK,1\nK,1.0\nK,1.10")], "event_id", "--float-labels"),
    ("", "float_labels=text", &[("0", "H,event_id\nK,1\nK,1.0\nK,1.10")], "event_id", "1|1.0|1.10"),
    ("", "", &[("0", "H,event_id\nK,101.0\nK,\"101.0\"")], "event_id", "--float-labels"),
    // One load has one separator and one date order.
    ("", "", &[("0", "H,price\nK,19.99"), ("1", "H,price\nK,\"19,99\"")], "price", "--decimal-separator"),
    ("", "", &[("0", "H,price,sizes\nK,19.99,\"38,40\"")], "price", "--decimal-separator"),
    ("", "decimal_separator=point", &[("0", "H,price,sizes\nK,19.99,\"38,40\"")], "sizes", "38,40"),
    ("", "", &[("0", "H,due\nu,13/03/2026,buy,03/25/2026")], "due", "--date-order"),
    ("", "date_labels=text", &[("0", "H,due\nu,13/03/2026,buy,03/25/2026")], "due", "03/25/2026"),
    // Directories.
    ("", "", &[("country=de/0", "H,country\nK,")], "country", ""),
    ("", "", &[("size=1%2C000/0", "H\nK"), ("size=5/0", "H\nK")], "size", "1,000|5"),
    ("", "", &[("os=ios/0", "userId,timestamp,event_type,$os\nK,iPadOS")], "os", "ios"),
    ("", "", &[("os=ios/0", "userId,timestamp,event_type,$os\nK,iPadOS")], "$os", "iPadOS"),
    // An option must name a column of some input.
    ("", "rename:cots=cost", &[("0", "H,cost\nK,1")], "cost", "no column \"cots\", which --rename names"),
    ("", "rename:cots=", &[("0", "{J}")], "cost", "no column \"cots\", which --rename names"),
    ("", "user:user_id user:devise", &[("0", "{J,\"device\":1}")], "user_id", "\"devise\", which --user-id names"),
    ("", "rename:spend=cost", &[("0", "H,cost\nK,1"), ("1", "{J}\n{J,\"Spend\":2}")], "cost", "1||2"),
    ("", "rename:geo=", &[("0", "{J}\n{J,\"geo\":{\"tags\":[1]}}")], "user_id", "u|u"),
    ("", "rename:day=date", &[("day=1/0", "H\nK")], "date", "1"),
    ("", "user:account user:user_id", &[("0", "H\nK"), ("1", "H,account\nK,ana")], "user_id", "u|ana"),
    // A file that is cut between rows cannot be told from a complete one.
    ("", "", &[("0", "H\nK\n")], "user_id", "u"),
];

/// Reads `files` as `load --add-columns` does.
fn load_files(files: &[(&str, Vec<u8>)], options: &ReadOptions, mut schema: Schema) -> Result<Vec<EventBatch>> {
    let (_directory, inputs) = open_files(files, &options.clone().adapt_to_schema(&schema))?;
    let (inferred, _) = infer_schema_with_notes(&inputs, &schema)?;
    extend_schema(&mut schema, &inferred).unwrap();
    read_inputs(&inputs, &schema)
}

#[test]
fn each_load_has_its_values_or_its_error() {
    for case @ (properties, options, files, column, expected) in CASES {
        let properties = properties.split_whitespace().map(|property| property.split_once('=').unwrap());
        let properties = properties.map(|(name, type_name)| (name, serde_json::from_value(type_name.into()).unwrap()));
        let expand = |text: &str| {
            let keys = r#""user_id":"u","timestamp":1800000000,"event_type":"click""#;
            text.replace('H', HEADER).replace('K', KEYS).replace('J', keys).into_bytes()
        };
        let files = Vec::from_iter(files.iter().map(|(path, text)| (*path, expand(text))));
        let outcome = load_files(&files, &parse_options(options), Schema::with_properties(properties).unwrap());
        assert_outcome(outcome.map(|batches| format_column(&batches, column)), expected, case);
    }
}

#[test]
fn a_placeholder_is_no_user_in_any_format() {
    for placeholder in ["", "NULL", "null", "None", "undefined", "00000000-0000-0000-0000-000000000000"] {
        let create_strings = |text| Arc::new(StringArray::from(vec![text])) as ArrayRef;
        let json =
            serde_json::json!({"account": placeholder, "user_id": "u", "timestamp": 1800000000, "event_type": "a"});
        let files = [
            format!("{HEADER},account\n{KEYS},{placeholder}\n").into_bytes(),
            format!("account,{HEADER}\n\"{placeholder}\",{KEYS}\n").into_bytes(),
            json.to_string().into_bytes(),
            encode_arrow(vec![("account", create_strings(placeholder))]),
        ];
        for (index, file) in files.into_iter().enumerate() {
            for (options, expected) in
                [("user:account user:user_id", "u"), ("user:account rename:user_id=", "a placeholder")]
            {
                let outcome = load_files(&[("0", file.clone())], &parse_options(options), Schema::default());
                assert_outcome(
                    outcome.map(|it| format_column(&it, "user_id")),
                    expected,
                    (placeholder, index, options),
                );
            }
        }
    }
}
