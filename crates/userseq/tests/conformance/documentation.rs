//! Runs the examples of the query documentation: one CSV block, then pairs of JSON blocks with a query and its result.

use anyhow::{Context, Result};
use userseq_formats::Format;
use userseq_model::{PropertyType, Query, QueryResult};
use userseq_testkit::TestDataset;
use userseq_testkit::cases::create_schema;

use crate::dataset::{ClusterDataset, get_shared_cluster};

const PAGE: &str =
    concat!(include_str!("../../../../docs/queries.md"), include_str!("../../../../docs/user-lookups.md"));

fn list_code_blocks(language: &str) -> Vec<&'static str> {
    PAGE.split("```").skip(1).step_by(2).filter_map(|block| block.strip_prefix(language)).map(str::trim_start).collect()
}

#[test]
fn the_examples_of_the_query_reference_return_their_results() -> Result<()> {
    let mut schema = create_schema();
    schema.add_property("page", PropertyType::String)?;
    let mut dataset = ClusterDataset::create(get_shared_cluster()?, 0)?;
    dataset.put_schema(&schema)?;
    dataset.send_body(Format::Csv, list_code_blocks("csv")[0].into(), None)?;
    let blocks = list_code_blocks("json");
    assert!(blocks.len() >= 10, "the page has only {} JSON blocks", blocks.len());
    for pair in blocks.chunks(2) {
        let expected = QueryResult::from_json(Query::parse(pair[0], &schema)?.query_type(), pair[1])?;
        let (actual, _) = dataset.run_query(&schema, pair[0], 0).with_context(|| format!("query {}", pair[0]))?;
        assert_eq!(actual, expected, "query {}", pair[0]);
    }
    Ok(())
}
