//! The table functions `analysis` and `report`, whose rows are the flat result of a native query.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Field, Schema as ArrowSchema, SchemaRef};
use datafusion::catalog::{Session, TableFunctionArgs, TableFunctionImpl, TableProvider};
use datafusion::common::{ScalarValue, not_impl_err, plan_err};
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use serde_json::value::{RawValue, to_raw_value};
use userseq_model::query::{Analysis, Interval};
use userseq_model::{
    Amount, FlatLayout, Namespace, Query, QueryResponse, Timestamp, Value, format_timestamp, has_own_limit,
};

use super::names::Names;
use super::stored::convert_type;
use crate::error::{Result, wrap_error};

type JsonObject = BTreeMap<String, Box<RawValue>>;

#[derive(Debug)]
pub(crate) struct AnalysisFunction {
    pub names: Arc<Names>,
    /// Whether the second argument is the name of a report, and not JSON.
    pub is_report: bool,
}

impl TableFunctionImpl for AnalysisFunction {
    fn call_with_args(&self, arguments: TableFunctionArgs) -> Result<Arc<dyn TableProvider>> {
        let usage = if self.is_report { "report('dataset', 'name')" } else { "analysis('dataset', 'JSON query')" };
        let (dataset_name, text) = read_arguments(&arguments, usage)?;
        let dataset = self.names.get_dataset(dataset_name)?;
        let query_json = if self.is_report { self.names.get_report(dataset_name, text)? } else { text };
        let query = self.names.parse_query(dataset_name, query_json)?;
        if self.is_report && self.names.scope.is_root {
            Namespace::check_report_tables(text, &query).map_err(wrap_error)?;
        }
        if query.snapshot.or(query.min_snapshot).is_some() {
            return plan_err!(
                "a statement reads one snapshot; use SET snapshot or SET min_snapshot instead of that field"
            );
        }
        let layout = FlatLayout::new(&query, &dataset.schema, has_own_limit(query_json), false);
        let date_column = find_date_column(&query);
        let fields = layout.columns.iter().map(|column| {
            let is_date = date_column == Some(&column.name);
            Field::new(&column.name, if is_date { DataType::Date32 } else { convert_type(column.property_type) }, true)
        });
        let schema = Arc::new(ArrowSchema::new(Vec::from_iter(fields)));
        Ok(Arc::new(AnalysisRelation {
            dataset_name: dataset_name.to_owned(),
            query_json: resolve_bounds(query_json, &query),
            layout: layout.into(),
            schema,
        }))
    }
}

/// Returns `query_json` with the instants of `query` as its bounds, so that `now` and `today` are those of the statement.
fn resolve_bounds(query_json: &str, query: &Query) -> String {
    let mut fields: JsonObject = serde_json::from_str(query_json).expect("the query was parsed");
    replace_bounds(&mut fields, &query.range);
    if let Some(json) = fields.get_mut("user_filters")
        && let Ok(mut filters) = serde_json::from_str::<Vec<JsonObject>>(json.get())
    {
        filters.iter_mut().zip(&query.user_filters).for_each(|(fields, filter)| replace_bounds(fields, &filter.range));
        *json = to_raw_value(&filters).expect("the filters serialize");
    }
    serde_json::to_string(&fields).expect("the fields serialize")
}

fn replace_bounds(fields: &mut JsonObject, range: &Range<Timestamp>) {
    for (name, time) in [("from", range.start), ("to", range.end)] {
        if let Some(bound) = fields.get_mut(name).filter(|bound| bound.get() != "null") {
            *bound = to_raw_value(&format_timestamp(time)).expect("a string serializes");
        }
    }
}

/// Returns the two strings that a table function takes.
pub(super) fn read_arguments<'a>(arguments: &'a TableFunctionArgs, usage: &str) -> Result<(&'a str, &'a str)> {
    let texts = arguments.exprs().iter().map(|argument| argument.as_literal()?.try_as_str()?);
    match Vec::from_iter(texts)[..] {
        [Some(dataset_name), Some(text)] => Ok((dataset_name, text)),
        _ => plan_err!("expected two constant strings, as in {usage}"),
    }
}

fn find_date_column(query: &Query) -> Option<&'static str> {
    let (name, interval) = match &query.analysis {
        Analysis::Count(count) => ("period", count.interval?),
        Analysis::Funnel(funnel) => ("period", funnel.interval?),
        Analysis::Attribution(attribution) => ("period", attribution.interval?),
        Analysis::Retention(retention) => ("cohort", retention.interval),
        _ => return None,
    };
    (interval != Interval::Hour).then_some(name)
}

/// A placeholder, which the split of a plan replaces by the output of a stage.
#[derive(Clone, Debug)]
pub(crate) struct AnalysisRelation {
    pub dataset_name: String,
    pub query_json: String,
    layout: Arc<FlatLayout>,
    schema: SchemaRef,
}

impl AnalysisRelation {
    /// Returns the rows of `response`, the answer to this query.
    pub fn convert_response<'a>(&'a self, response: &'a QueryResponse) -> impl Iterator<Item = Result<RecordBatch>> {
        const BATCH_ROW_COUNT: usize = 8192;
        let mut records = (0..).map_while(|index| self.layout.expand_row(response, index)).fuse().flatten();
        std::iter::from_fn(move || {
            let records = Vec::from_iter(records.by_ref().take(BATCH_ROW_COUNT));
            (!records.is_empty()).then(|| self.convert_records(&records))
        })
    }

    fn convert_records(&self, records: &[Vec<Value>]) -> Result<RecordBatch> {
        let convert_column = |index: usize| {
            let null = ScalarValue::try_from(convert_type(self.layout.columns[index].property_type))?;
            let values = records.iter().map(|record| match &record[index] {
                Value::Null => null.clone(),
                Value::Boolean(value) => (*value).into(),
                Value::Integer(value) => (*value).into(),
                Value::Decimal(amount) => ScalarValue::Decimal128(Some(amount.0), 38, Amount::PLACE_COUNT as i8),
                Value::String(text) => ScalarValue::Utf8View(Some(text.clone())),
            });
            Ok(cast(&ScalarValue::iter_to_array(values)?, self.schema.field(index).data_type())?)
        };
        let arrays = (0..self.layout.columns.len()).map(convert_column).collect::<Result<_>>()?;
        Ok(RecordBatch::try_new(self.schema.clone(), arrays)?)
    }
}

#[async_trait]
impl TableProvider for AnalysisRelation {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(
        &self,
        _: &dyn Session,
        _: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        not_impl_err!("an analysis in this kind of subquery; write it as a join")
    }
}
