//! Files as other programs write them give the result of a clean file, or an error that names the cause.

use std::sync::Arc;

use arrow_array::*;
use parquet::data_type::{Int32Type, Int96, Int96Type};
use parquet::file::writer::SerializedFileWriter;
use serde_json::{Value, json};
use userseq_testkit::cluster::wait_until;

use crate::shell::{Shell, assert_contains, wait_for_success};

/// Written by release 0.2.0: the directory `node`, in which each dataset was loaded from `files/DATASET`.
const SAMPLE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/readings-0.2.0.tar.gz");
const MARCH_FIRST_DAY_NUMBER: i32 = 20_513;

/// Replaces `H` by the required columns, and `R` by values for them.
fn expand_text(text: &str) -> Vec<u8> {
    let header = ["user_id", "timestamp", "event_type"];
    let row = ["u", "2026-03-01T10:00:00Z", "buy"];
    let json_members = r#"{"user_id":"u","timestamp":1772359200,"event_type":"buy","#;
    let expand = |text: String, delimiter: &str| {
        text.replace(&format!("H{delimiter}"), &(header.join(delimiter) + delimiter))
            .replace(&format!("R{delimiter}"), &(row.join(delimiter) + delimiter))
    };
    [",", "\t"].into_iter().fold(text.replace("{R,", json_members), expand).into_bytes()
}

fn build_batch<const N: usize>(columns: [(&str, ArrayRef); N]) -> RecordBatch {
    let constant = |value| Arc::new(Int64Array::from(vec![value; columns[0].1.len()])) as ArrayRef;
    let keys = [("user_id", constant(7)), ("timestamp", constant(1_772_359_200)), ("event_type", constant(1))];
    RecordBatch::try_from_iter(keys.into_iter().chain(columns.clone())).unwrap()
}

fn encode_parquet(batch: &RecordBatch) -> Vec<u8> {
    let mut writer = parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(batch).unwrap();
    writer.into_inner().unwrap()
}

fn encode_column(array: impl Array + 'static) -> Vec<u8> {
    encode_parquet(&build_batch([("v", Arc::new(array))]))
}

/// Polars frames the first message of a file in its own way, so that only the footer leads to the batches.
fn encode_polars_file() -> Vec<u8> {
    let batch = build_batch([("v", Arc::new(StringViewArray::from(vec!["a"])))]);
    let mut writer = arrow_ipc::writer::FileWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    writer.write(&batch).unwrap();
    let mut bytes = writer.into_inner().unwrap();
    bytes[8..16].copy_from_slice(b"\x04\0\0\0\xf2\xff\xff\xff");
    bytes
}

/// Returns one event at midnight of `julian_day`, without an event type.
fn encode_int96_file(julian_day: u32) -> Vec<u8> {
    let schema =
        parquet::schema::parser::parse_message_type("message m {required int32 user_id; required int96 timestamp;}");
    let mut writer = SerializedFileWriter::new(Vec::new(), schema.unwrap().into(), Default::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<Int32Type>().write_batch(&[7], None, None).unwrap();
    column.close().unwrap();
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<Int96Type>().write_batch(&[Int96::from(vec![0, 0, julian_day])], None, None).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    writer.into_inner().unwrap()
}

/// Writes `files` below the directory `name`.
fn write_files(shell: &Shell, name: &str, files: &[(&str, Vec<u8>)]) {
    for (file, content) in files {
        std::fs::create_dir_all(shell.get_path(name).join(file).parent().unwrap()).unwrap();
        shell.write_file(&format!("{name}/{file}"), content);
    }
}

/// Returns the groups of the property `v`, each as `value:events/users`.
fn summarize_groups(shell: &Shell, dataset: &str) -> String {
    let rows = shell.query_rows(dataset, json!({"type": "count", "breakdown": ["v"]}));
    let format_row = |row: &Value| format!("{}:{}/{}", row["group"][0], row["events"], row["users"]);
    Vec::from_iter(rows.as_array().unwrap().iter().map(format_row)).join(" ")
}

/// Returns the text of the field `name` where it first occurs in the answer to `query`, with all its digits.
fn query_number(shell: &Shell, dataset: &str, query: Value, name: &str) -> String {
    let answer: String = shell.run(&format!("query {dataset} {query} --format json")).split_whitespace().collect();
    answer.split_once(&format!("\"{name}\":")).unwrap().1.split([',', '}']).next().unwrap().to_owned()
}

#[test]
fn files_of_other_writers_give_the_clean_result_and_reload_as_the_same_events() {
    let text = |name, content| vec![(name, expand_text(content))];
    let binary = |content| vec![("a", content)];
    let midnight = i64::from(MARCH_FIRST_DAY_NUMBER) * 86_400;
    let members =
        StructArray::try_from(vec![("revenue", Arc::new(Float64Array::from(vec![19.99])) as ArrayRef)]).unwrap();
    let cases = [
        (
            text("a.csv", "H,v\n101.0,2026-03-01,click,a\n101,2026-03-01,buy,a\n1.01E2,2026-03-02,buy,a"),
            "",
            r#""a":3/1"#,
        ),
        (
            text(
                "a.csv",
                "H,v\n\"101.0\",\"2026-03-01\",click,a\n101,2026-03-01,buy,a\n\"101.0\",2026-03-01,buy,b\n101,2026-03-02,buy,b",
            ),
            "--float-labels integer",
            r#""a":2/1 "b":2/1"#,
        ),
        (text("a.csv", "H,v\nR,101.0\nR,101\nR,brand"), "", r#""101":2/1 "brand":1/1"#),
        (text("a.csv", "H,v\nR,2.0\nR,2.0.1"), "", r#""2.0":1/1 "2.0.1":1/1"#),
        (text("a.csv", "H,v\nR,7.0\nR,\nR,x"), "--float-labels integer", r#"null:1/1 "7":1/1 "x":1/1"#),
        (text("a.json", "{R,\"v\":101.0}\n{R,\"v\":\"101\"}"), "", r#""101":2/1"#),
        (text("a.csv", "H,event_id,v\nR,NULL,5\nR,NULL,7\nR,NA,8\nR,NA,9"), "", "5:1/1 7:1/1 8:1/1 9:1/1"),
        (
            binary(encode_parquet(&build_batch([
                ("event_id", Arc::new(StringArray::from(vec!["nan"; 2]))),
                ("v", Arc::new(Int8Array::from(vec![5, 7]))),
            ]))),
            "",
            "5:1/1 7:1/1",
        ),
        (
            text("a.tsv", "H\tv\nR\t\"red shoes\nR\thats\nR\ttv 55\"\n"),
            "",
            r#""\"red shoes":1/1 "hats":1/1 "tv 55\"":1/1"#,
        ),
        (
            text("a.tsv", "H\tv\nR\tit\\'s\nR\ta\\tb\\\\\nR\tc\\\nd\nR\t\"q\"\n"),
            "",
            r#""\"q\"":1/1 "a\tb\\":1/1 "c\nd":1/1 "it's":1/1"#,
        ),
        (text("a.tsv", "H\tv\nR\tC:\\new\\data\nR\t\"a\tb\n\"\"c\"\n"), "", r#""C:\\new\\data":1/1 "a\tb\n\"c":1/1"#),
        (text("a.csv", "H,v\nR,\"tv 55\\\"\"\nR,\"a \\\"b\\\", c\"\n"), "", r#""a \"b\", c":1/1 "tv 55\"":1/1"#),
        (text("a.csv", "H,v\nR,\"C:\\dir\\\"\nR,\"a \"\"b\"\"\"\n"), "", r#""C:\\dir\\":1/1 "a \"b\"":1/1"#),
        (text("a.csv", "H,v\nR,\"red\nR,55\"\n"), "--quoting none", r#""\"red":1/1 "55\"":1/1"#),
        (
            binary(encode_column(Date32Array::from(vec![MARCH_FIRST_DAY_NUMBER]))),
            "--timezone Asia/Tokyo",
            r#""2026-03-01":1/1"#,
        ),
        (binary(encode_column(TimestampSecondArray::from(vec![midnight]))), "", r#""2026-03-01":1/1"#),
        (binary(encode_column(Date32Array::from(vec![2_932_896]))), "", r#""9999-12-31":1/1"#),
        (
            text("a.csv", "H,v\nR,01/03/2026\nR,13/03/2026\nR,14 Mar 2026"),
            "",
            r#""2026-03-01":1/1 "2026-03-13":1/1 "2026-03-14":1/1"#,
        ),
        (text("a.csv", "H,v\nu,2018-11-04,buy,1"), "--timezone America/Sao_Paulo", "1:1/1"),
        (
            vec![
                ("v=de/0", encode_parquet(&build_batch([("w", Arc::new(Int8Array::from(vec![1])))]))),
                ("d=1/v=f%2Fr/0.csv", expand_text("H,w\nR,1")),
            ],
            "",
            r#""de":1/1 "f/r":1/1"#,
        ),
        (text("event_type=buy/v=__HIVE_DEFAULT_PARTITION__/0.csv", "user_id,timestamp\nu,2026-03-01"), "", "null:1/1"),
        (vec![("0.csv", Vec::new()), ("1.csv", expand_text("H,v\nR,1")), ("_SUCCESS", b"{}".to_vec())], "", "1:1/1"),
        (
            vec![("0", encode_column(StringArray::new_null(1))), ("1", encode_column(Float64Array::from(vec![0.5])))],
            "",
            "null:1/1 0.5:1/1",
        ),
        (binary(encode_polars_file()), "", r#""a":1/1"#),
        (text("a.json", "{R,\"v\":NaN,\"w\":\"NaN\"}\n{R,\"v\":1.5}"), "", "null:1/1 1.5:1/1"),
        (
            text(
                "a.json",
                "{R,\"p\":{\"revenue\":19.99,\"tags\":[1]},\"c\":null}\n{R,\"p\":{},\"c\":{\"os\":{\"name\":\"x\"}}}",
            ),
            "--rename p.revenue=v --rename p=",
            "null:1/1 19.99:1/1",
        ),
        (binary(encode_parquet(&build_batch([("p", Arc::new(members))]))), "--rename p.revenue=v", "19.99:1/1"),
    ];
    let shell = Shell::start_cluster(1);
    std::thread::scope(|scope| {
        for (index, (files, options, expected)) in cases.iter().enumerate() {
            let (shell, name) = (&shell, format!("case{index}"));
            scope.spawn(move || {
                write_files(shell, &name, files);
                shell.run(&format!("load {name} {name} {options}"));
                assert_eq!(summarize_groups(shell, &name), *expected, "{name}");
                let (last_file, _) = files.iter().rfind(|(file, _)| *file != "_SUCCESS").unwrap();
                shell.run(&format!("load {name} {name}/{last_file} {options}"));
                shell.run(&format!("ingest {name} {name} {options}"));
                shell.run(&format!("export {name} {name}-export --generated-ids"));
                shell.run(&format!("load {name} {name}-export"));
                assert_eq!(summarize_groups(shell, &name), *expected, "{name}, loaded again");
            });
        }
    });
    shell.write_file("date", encode_column(Date32Array::from(vec![MARCH_FIRST_DAY_NUMBER])));
    shell.run("load dates date");
    for (operator, expected) in [("eq", 1), ("le", 1), ("gt", 0)] {
        let events = json!({"where": [{"property": "v", "op": operator, "value": "2026-03-01"}]});
        assert_eq!(shell.query_rows("dates", json!({"type": "count", "events": events}))[0]["events"], expected);
    }
}

#[test]
fn ambiguous_and_impossible_files_are_refused_with_their_cause() {
    let text = |name, content| vec![(name, expand_text(content))];
    let table = |log| vec![("data/0.csv", expand_text("H,v\nR,1")), (log, b"{}".to_vec())];
    let cases = [
        (text("a.csv", "H,v\nNULL,2026-03-01,buy,1"), "", ["user_id", "means null"]),
        (text("a.csv", "H,v\n9007199254740994.0,2026-03-01,buy,1"), "", ["user_id", "lost digits"]),
        (text("a.csv", "H,v\nR,1.2021e+17"), "", ["\"v\"", "lost digits"]),
        (text("a.csv", "H,v\nR,7.0\nR,"), "", ["7.0", "--float-labels"]),
        (text("a.csv", "H,v\nR,\"red\nR,hats\nR,55\"\n"), "", ["row 2", "--quoting none"]),
        (text("a.tsv", "H\tv\nR\tC:\\temp\n"), "", ["escapes", "--quoting escaped"]),
        (text("a.tsv", "H\tv\nR\t\"red shoes\"\n"), "", ["quotes", "--quoting none"]),
        (text("a.csv", "H,v\nR,01/03/2026"), "", ["\"v\"", "--date-order"]),
        (text("a.csv", "H,v\nu,2026030210,buy,1"), "", ["2026030210", "date and hour"]),
        (text("a.csv", "H,v\nu,1.77236E+12,buy,1"), "", ["timestamp", "lost digits"]),
        (vec![("a", encode_int96_file(5_373_484))], "--event-type buy", ["9999-12-31", "years 1 to 9000"]),
        (text("a.json", "{R,\"w\":-Infinity}"), "", ["column \"w\"", "range"]),
        (table("_delta_log/00000000000000000000.json"), "", ["Delta", "replaced"]),
        (table("metadata/v1.metadata.json"), "/data/0.csv", ["Iceberg", "replaced"]),
        (table(".hoodie/hoodie.properties"), "/data", ["Hudi", "replaced"]),
        (text("a.csv", ""), "", ["a.csv", "empty"]),
    ];
    let shell = Shell::start_cluster(1);
    shell.run("dataset put ads v=string w=decimal");
    for (index, (files, suffix, expected_parts)) in cases.iter().enumerate() {
        write_files(&shell, &format!("case{index}"), files);
        assert_contains(
            &shell.run_failing(&format!("load ads case{index}{}", suffix.replace("--", " --"))),
            expected_parts,
        );
    }
    assert_eq!(shell.count_events("ads"), 0);
}

#[test]
fn types_widen_and_decimals_stay_exact() {
    let shell = Shell::start_cluster(1);
    let days = [
        ("load", "", "unknown", "0"),
        ("ingest", "20", "integer", "20"),
        ("load", "9007199254740993", "integer", "9007199254741013"),
        ("ingest", "19.99", "decimal", "9007199254741032.99"),
        ("load", "0.0000124", "decimal", "9007199254741032.9900124"),
        ("ingest", "-9000000000000.0000000000014", "decimal", "8998199254741032.990012399999"),
    ];
    let query_sum =
        |dataset, events| query_number(&shell, dataset, json!({"type": "count", "sum": "v", "events": events}), "sum");
    for (day, (command, value, expected_type, expected_sum)) in (1..).zip(days) {
        shell.write_file(&format!("{day}.csv"), expand_text(&format!("H,v\nu,2026-03-0{day},buy,{value}\n")));
        let report = shell.run_json(&format!("{command} ads {day}.csv"));
        assert_eq!(report["rounded_value_count"].as_u64().unwrap_or(0), u64::from(day == 6));
        assert_eq!(shell.run_json("dataset list")["datasets"][0]["properties"]["v"], expected_type);
        assert_eq!(query_sum("ads", json!({})), expected_sum);
    }
    let total = days[5].3;
    let attribution =
        json!({"type": "attribution", "conversion": {}, "touches": [{}], "models": ["last_touch"], "value": "v"});
    let commands = [
        "ingest ads 2.csv",
        "load ads 1.csv 2.csv 3.csv 5.csv",
        "dataset compact ads",
        "export ads exported",
        "backup ads saved",
    ];
    for command in commands {
        shell.run(command);
        assert_eq!((shell.count_events("ads"), query_sum("ads", json!({})).as_str()), (6, total), "{command}");
        assert_eq!(
            query_sum("ads", json!({"where": [{"property": "v", "op": "in", "value": [20, 0.0000124, 0.000012]}]})),
            "20.0000124"
        );
        assert_eq!(query_number(&shell, "ads", attribution.clone(), "value"), total);
    }
    for command in ["load copy exported", "restore restored saved"] {
        shell.run(command);
        assert_eq!(query_sum(command.split(' ').nth(1).unwrap(), json!({})), total);
    }

    shell.write_file("costs.csv", expand_text(&("H,v\nR,0.0000004\n".to_owned() + &"R,0.0000124\n".repeat(100_000))));
    shell.run("load costs costs.csv");
    assert_eq!(query_sum("costs", json!({})), "1.2400004");
}

#[test]
fn words_for_null_give_no_type_and_add_no_event_when_loaded_again_as_text() {
    let shell = Shell::start_cluster(1);
    shell.write_file("1.csv", expand_text("H,v,w\nR,N/A,NULL"));
    shell.write_file("2.csv", expand_text("H,v,w\nu,2026-03-02,buy,19.99,brand"));
    for file in ["1.csv", "1.csv", "2.csv"] {
        shell.run(&format!("load ads {file}"));
    }
    assert_eq!(shell.run_json("load ads 1.csv")["replaced_count"], 1);
    assert_eq!(summarize_groups(&shell, "ads"), "null:1/1 19.99:1/1");
}

#[test]
fn a_load_warns_of_amounts_that_are_text_and_of_similar_event_types() {
    let shell = Shell::start_cluster(1);
    shell.write_file("a.csv", expand_text("H,v\nR,$5\nu,2026-03-01,Ｂuy,$7\n"));
    let warnings = String::from_utf8(shell.run_to_exit("load ads a.csv").stderr).unwrap();
    assert_contains(&warnings, &["\"$5\" in row 2", "are different event types"]);
    assert_eq!(shell.count_events("ads"), 2);
}

#[test]
fn files_that_each_have_a_few_of_many_properties_load() {
    let shell = Shell::start_cluster(1);
    for file in 0..30 {
        let names: [String; 10] = std::array::from_fn(|index| format!("p{}", 10 * file + index));
        let values: ArrayRef = Arc::new(Int64Array::from_iter_values((0..6_000).map(|row: i64| row.pow(5))));
        let batch = build_batch(names.each_ref().map(|name| (name.as_str(), values.clone())));
        write_files(&shell, "parts", &[(&file.to_string(), encode_parquet(&batch))]);
    }
    assert_eq!(shell.run_json("load ads parts")["event_count"], 180_000);
}

#[test]
fn reloading_what_the_previous_release_loaded_adds_nothing() {
    let mut shell = Shell::create_offline();
    shell.variables.push(("SAMPLE_PATH", SAMPLE_PATH.to_owned()));
    wait_for_success(shell.spawn_script(r#"tar -xzf "$SAMPLE_PATH" && mv node node-0"#));
    let _nodes = shell.start_nodes(1, "");
    wait_until("the node answers", || Ok(shell.run_to_exit(r#"query costs {"type":"count"}"#).status.success()))
        .unwrap();
    for dataset in ["ids", "nulls", "labels", "quotes", "dates", "partitions", "ties"] {
        let event_count = shell.count_events(dataset);
        assert_contains(&shell.run_failing(&format!("load {dataset} files/{dataset}")), &["duplicate", "--append"]);
        assert_eq!(shell.count_events(dataset), event_count);
    }
    assert_contains(&shell.run_failing("ingest ids files/ids"), &["--append"]);
    let post = "curl --silent -H 'Content-Type: text/csv' --data-binary @files/ids $USERSEQ_URL/v1/datasets/ids/events";
    assert_contains(&wait_for_success(shell.spawn_script(post)), &["earlier release", "--append"]);

    shell.write_file("next.csv", expand_text("H,v\n101.0,2026-03-09,buy,0.5"));
    shell.run("load ids next.csv");
    assert_contains(&shell.run_failing("ingest costs files/costs"), &["--append"]);
    shell.run("load costs files/costs --replace-from 2026-01-01 --replace-to 2027-01-01 --yes");
    assert_eq!(shell.count_events("costs"), 3);
    assert_eq!(query_number(&shell, "costs", json!({"type": "count", "sum": "v"}), "sum"), "0.0000251");
}
