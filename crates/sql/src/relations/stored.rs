//! A dataset or one of its tables as a relation. It can be scanned only within a [`Unit`].

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::datatypes::{DataType, Field, Schema as ArrowSchema, SchemaRef, TimeUnit};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Statistics, not_impl_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_expr::expressions::Column as PhysicalColumn;
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr, PhysicalSortExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};
use userseq_engine::Unit;
use userseq_model::{Amount, Property, PropertyType, Schema, Table, USER_KEY};

use super::pruning::Selection;
use super::reader::Reader;
use crate::error::Result;
use crate::execution::budget::Budget;

/// The type of a `decimal` property. It holds every sum.
pub(crate) const DECIMAL_TYPE: DataType = DataType::Decimal128(38, Amount::PLACE_COUNT as i8);

pub(crate) fn convert_type(property_type: PropertyType) -> DataType {
    match property_type {
        PropertyType::String => DataType::Utf8View,
        PropertyType::Integer => DataType::Int64,
        PropertyType::Decimal => DECIMAL_TYPE,
        PropertyType::Boolean => DataType::Boolean,
        PropertyType::Unknown => DataType::Null,
    }
}

/// Where the values of a column are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Column {
    UserId,
    Timestamp,
    EventType,
    EventId,
    Property(usize, PropertyType),
    /// A `string` property whose values are dates.
    Date(usize),
}

#[derive(Debug)]
pub(crate) struct StoredRelation {
    /// The id of the dataset that stores the rows.
    pub storage_id: u64,
    pub storage_schema: Arc<Schema>,
    pub has_events: bool,
    /// Indexed like `schema`.
    pub columns: Vec<Column>,
    schema: SchemaRef,
}

/// The extension of a session whose scans read `unit`.
pub(crate) struct CurrentUnit {
    pub unit: Unit,
    /// Indexed like the sources of `unit`.
    pub storage_ids: Vec<u64>,
    pub budget: Arc<Budget>,
}

impl StoredRelation {
    pub fn for_events(storage_id: u64, schema: &Arc<Schema>, time_zone: &Arc<str>) -> Self {
        let time_type = DataType::Timestamp(TimeUnit::Microsecond, Some(time_zone.clone()));
        let reserved_columns = [
            (Column::UserId, Field::new("user_id", DataType::Utf8View, false)),
            (Column::Timestamp, Field::new("timestamp", time_type, false)),
            (Column::EventType, Field::new("event_type", DataType::Utf8View, false)),
            (Column::EventId, Field::new("event_id", DataType::Utf8View, true)),
        ];
        Self::new(storage_id, schema, reserved_columns.into_iter().chain(list_properties(schema)), true)
    }

    /// The key of a row is stored as its user id.
    pub fn for_table(table: &Table, storage_schema: &Arc<Schema>) -> Self {
        let key = (Column::UserId, Field::new(&table.key, DataType::Utf8View, false));
        let convert_column = |(column, field): (Column, Field)| match column {
            Column::Property(index, _) if table.is_date_column(field.name()) => {
                (Column::Date(index), field.with_data_type(DataType::Date32))
            }
            _ => (column, field),
        };
        let properties = list_properties(storage_schema).filter(|(_, field)| !table.is_marker_column(field.name()));
        let columns = (!table.is_standalone()).then_some(key).into_iter().chain(properties.map(convert_column));
        Self::new(table.version.storage_id, storage_schema, columns, false)
    }

    pub fn is_user_table(&self) -> bool {
        !self.has_events && self.columns.first() == Some(&Column::UserId) && self.schema.field(0).name() == USER_KEY
    }

    fn new(
        storage_id: u64,
        schema: &Arc<Schema>,
        columns: impl Iterator<Item = (Column, Field)>,
        has_events: bool,
    ) -> Self {
        let (columns, fields): (_, Vec<_>) = columns.unzip();
        Self {
            storage_id,
            storage_schema: schema.clone(),
            has_events,
            columns,
            schema: ArrowSchema::new(fields).into(),
        }
    }
}

fn list_properties(schema: &Schema) -> impl Iterator<Item = (Column, Field)> {
    schema.properties.iter().enumerate().map(|(index, Property { name, property_type, .. })| {
        (
            Column::Property(index, *property_type),
            Field::new(schema.get_current_name(name), convert_type(*property_type), true),
        )
    })
}

#[async_trait]
impl TableProvider for StoredRelation {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        let classify = |filter: &&Expr| match self.has_events && Selection::from_filter(filter) != Selection::ALL {
            true => TableProviderFilterPushDown::Inexact,
            false => TableProviderFilterPushDown::Unsupported,
        };
        Ok(filters.iter().map(classify).collect())
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let Some(current) = session.config().get_extension::<CurrentUnit>() else {
            return not_impl_err!("a dataset in this kind of subquery; write it as a join");
        };
        let indexes = projection.cloned().unwrap_or_else(|| (0..self.columns.len()).collect());
        let schema = Arc::new(self.schema.project(&indexes)?);
        let columns = Vec::from_iter(indexes.iter().map(|&index| self.columns[index]));
        let ordering = [Column::UserId, Column::Timestamp].into_iter().map_while(|sort_column| {
            let index = columns.iter().position(|column| *column == sort_column)?;
            let column = PhysicalColumn::new(schema.field(index).name(), index);
            Some(PhysicalSortExpr::new_default(Arc::new(column)).nulls_last())
        });
        let properties = PlanProperties::new(
            EquivalenceProperties::new_with_orderings(schema.clone(), [ordering]),
            Partitioning::UnknownPartitioning(1),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        let source_index = current.storage_ids.iter().position(|id| *id == self.storage_id);
        let snapshots = &current.unit.sources[source_index.expect("a request lists the sources of its plan")];
        let selection = Selection::from_filters(filters);
        let reader = Reader::open(snapshots, current.unit.range, &selection, columns, schema);
        let reader = reader.map_err(|error| current.budget.record_failure(error.into()))?;
        Ok(Arc::new(ScanExec { reader, properties: properties.into(), budget: current.budget.clone() }))
    }
}

struct ScanExec {
    reader: Reader,
    properties: Arc<PlanProperties>,
    budget: Arc<Budget>,
}

impl fmt::Debug for ScanExec {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl DisplayAs for ScanExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl ExecutionPlan for ScanExec {
    fn name(&self) -> &str {
        Self::static_name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    /// The row count lets a join build its hash table from the smaller side.
    fn partition_statistics(&self, _: Option<usize>) -> Result<Arc<Statistics>> {
        Ok(Statistics::new_unknown(&self.schema()).with_num_rows(Precision::Inexact(self.reader.count_rows())).into())
    }

    fn execute(&self, _: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let budget = self.budget.clone();
        let batches = self.reader.clone().map(move |batch| batch.map_err(|error| budget.record_failure(error.into())));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), futures::stream::iter(batches))))
    }
}
