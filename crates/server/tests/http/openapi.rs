//! The OpenAPI document. The Python client's tests also validate it, and real queries and answers against it.

use std::collections::{BTreeMap, BTreeSet};

use reqwest::Method;
use serde_json::{Value, json};
use userseq_model::{Query, Schema};

use crate::harness::TestCluster;

/// Returns the schema of each field of the objects that `schema` allows, in a query of `query_type`.
fn list_fields<'a>(document: &'a Value, schema: &'a Value, query_type: &Value) -> BTreeMap<&'a str, &'a Value> {
    if let Some(reference) = schema["$ref"].as_str() {
        return list_fields(document, document.pointer(&reference[1..]).unwrap(), query_type);
    }
    let own_fields = schema["properties"].as_object().into_iter().flatten().map(|(name, field)| (name.as_str(), field));
    let list_parts = |keyword: &str| schema[keyword].as_array().into_iter().flatten();
    let resolve_part = |part| list_fields(document, part, query_type);
    let variants = list_parts("oneOf").map(resolve_part);
    let variants = variants.filter(|fields| fields.get("type").is_none_or(|tag| tag["enum"][0] == *query_type));
    let parts = list_parts("allOf").chain(list_parts("anyOf")).chain(schema.get("items")).map(resolve_part);
    own_fields.chain(parts.chain(variants).flatten()).collect()
}

/// Returns the fields that the parser accepts in the object of `query` at `pointer`. Its error lists them.
fn list_accepted_fields(query: &Value, pointer: &str) -> BTreeSet<String> {
    let mut query = query.clone();
    query.pointer_mut(pointer).unwrap()["unknown"] = json!(1);
    let message = Query::parse(&query.to_string(), &Schema::default()).unwrap_err().message;
    let (_, names) = message.split_once("unknown field; expected one of ").expect(&message);
    names.split(", ").map(str::to_owned).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_query_schema_has_exactly_the_fields_that_the_parser_accepts() {
    let cluster = TestCluster::start_nodes(1, false).await;
    let document = cluster.send(Method::GET, "/v1/openapi.json", "").await.expect_json();
    // Between them, these have every kind of nested object.
    let queries = [
        json!({"type": "count", "events": {"where": [{"property": "event_type", "op": "is_null"}]}}),
        json!({"type": "funnel", "steps": [{}, {}], "exclude": [{"after_step": 1}],
               "hold_constant": {"property": "event_type"}}),
        json!({"type": "retention", "start": {}, "return": {}, "user_filters": [{}]}),
        json!({"type": "paths", "anchor": {}, "sample": {"cell": "/users", "rows": [{}]}}),
        json!({"type": "attribution", "conversion": {}, "touches": [{}], "position_weights": {}}),
        json!({"type": "frequency"}),
        json!({"type": "users"}),
        json!({"type": "timeline", "user_id": 1}),
    ];
    let query_schema = &document["components"]["schemas"]["Query"];
    assert_eq!(query_schema["oneOf"].as_array().unwrap().len(), queries.len());
    for query in queries {
        let mut pending_objects = vec![(String::new(), query_schema)];
        while let Some((pointer, schema)) = pending_objects.pop() {
            let fields = list_fields(&document, schema, &query["type"]);
            let names = BTreeSet::from_iter(fields.keys().map(ToString::to_string));
            assert_eq!(names, list_accepted_fields(&query, &pointer), "at {pointer:?} of {query}");
            for (name, field_schema) in fields {
                let pointers = [format!("{pointer}/{name}"), format!("{pointer}/{name}/0")].into_iter();
                let objects = pointers.filter(|pointer| query.pointer(pointer).is_some_and(Value::is_object));
                pending_objects.extend(objects.map(|pointer| (pointer, field_schema)));
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_openapi_document_describes_routes_bodies_and_errors() {
    let cluster = TestCluster::start_nodes(1, false).await;
    let document = cluster.send(Method::GET, "/v1/openapi.json", "").await.expect_json();
    let route = &document["paths"]["/v1/datasets/{dataset}/events"];
    assert_eq!(route["parameters"][0]["name"], "dataset");
    for (status, field) in [("200", "/allOf/0/properties/sequence"), ("default", "/properties/error")] {
        let reference = &route["post"]["responses"][status]["content"]["application/json"]["schema"]["$ref"];
        let schema = document.pointer(&reference.as_str().unwrap()[1..]).unwrap();
        assert!(schema.pointer(field).is_some_and(|field| field.is_object()), "{schema}");
    }
}
