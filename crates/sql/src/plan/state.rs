//! Configures DataFusion for one statement.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::temporal_conversions::timestamp_us_to_datetime;
use datafusion::catalog::{CatalogProvider, CatalogProviderList, MemoryCatalogProviderList};
use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder};
use datafusion::logical_expr::planner::RelationPlanner;
use datafusion::prelude::{SessionConfig, SessionContext};
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use datafusion_pg_catalog::setup_pg_catalog;

use super::derived_tables::DerivedTables;
use super::rules::list_logical_rules;
use super::system_catalog::{SYSTEM_SCHEMA_NAME, SystemCatalog};
use crate::error::Result;
use crate::execution::physical_rules::list_physical_rules;
use crate::functions::casts::TypeNames;
use crate::functions::install_functions;
use crate::relations::analysis::AnalysisFunction;
use crate::relations::names::{DATABASE_NAME, DEFAULT_SCHEMA_NAME, Names};
use crate::relations::series::{SERIES_FUNCTION_NAME, SeriesFunction};
use crate::relations::touches::TouchesFunction;
use crate::relations::view_times::SeriesBinder;

/// The functions and options that all statements share. A node that gets no SQL never builds it.
static BASE_STATE: LazyLock<SessionState> = LazyLock::new(|| {
    // Units, not DataFusion's partitions, make a scan parallel.
    let mut config = SessionConfig::new()
        .with_default_catalog_and_schema(DATABASE_NAME, DEFAULT_SCHEMA_NAME)
        .with_information_schema(true)
        .with_target_partitions(1);
    let options = config.options_mut();
    options.sql_parser.parse_float_as_decimal = true;
    options.sql_parser.collect_spans = true;
    options.execution.enable_recursive_ctes = false;
    // Every column of a stage's output is nullable.
    options.execution.skip_physical_aggregate_schema_check = true;
    // `count_users` requires that a partial aggregation emits each group once.
    options.execution.skip_partial_aggregation_probe_rows_threshold = usize::MAX;
    options.optimizer.enable_dynamic_filter_pushdown = false;
    let builder = SessionStateBuilder::new_with_default_features()
        .with_optimizer_rules(list_logical_rules())
        .with_physical_optimizer_rules(list_physical_rules());
    let context = SessionContext::new_with_state(builder.with_config(config).build());
    setup_pg_catalog(&context, DATABASE_NAME, EmptyContextProvider).expect("the default catalog exists");
    context.register_udtf(SERIES_FUNCTION_NAME, Arc::new(SeriesFunction));
    install_functions(context.state()).expect("the functions are valid")
});

pub(super) fn create_state(names: &Arc<Names>, system_catalog: Option<&SystemCatalog>) -> Result<SessionState> {
    let (catalogs, catalog) = (MemoryCatalogProviderList::new(), names.create_catalog(system_catalog.is_some())?);
    if let Some(system_catalog) = system_catalog {
        catalog.register_schema(SYSTEM_SCHEMA_NAME, system_catalog.describe_scope(names.scope.clone())?)?;
    }
    catalogs.register_catalog(DATABASE_NAME.to_owned(), Arc::new(catalog));
    let mut config = BASE_STATE.config().clone().with_create_default_catalog_and_schema(false);
    config.options_mut().execution.time_zone = Some(names.scope.time_zone.to_string());
    // `sorts` decides for datasets. It would refuse some statements that clients send for the system catalog.
    config.options_mut().sql_parser.enable_subquery_sort_elimination = system_catalog.is_some();
    let builder = SessionStateBuilder::new_from_existing(BASE_STATE.clone());
    let type_names =
        TypeNames { time_zone: names.scope.time_zone.clone(), reads_system_catalog: system_catalog.is_some() };
    // A view from 0.5.0 may name or sort its columns by the positions that they had in that release.
    let derived_tables = DerivedTables { reorders_join_columns: !names.is_in_unbound_view() };
    let mut relation_planners: Vec<Arc<dyn RelationPlanner>> = vec![Arc::new(derived_tables)];
    relation_planners.extend(names.find_view_zone()?.map(|zone| Arc::new(SeriesBinder(zone)) as _));
    let builder = builder.with_type_planner(Arc::new(type_names)).with_relation_planners(relation_planners);
    let mut state = builder.with_config(config).with_catalog_list(Arc::new(catalogs)).build();
    for function in BASE_STATE.scalar_functions().values() {
        if let Some(function) = function.inner().with_updated_config(state.config_options()) {
            state.register_udf(function.into())?;
        }
    }
    state.mark_start_execution();
    state.execution_props_mut().query_execution_start_time =
        timestamp_us_to_datetime(names.scope.now).map(|time| time.and_utc());
    for (name, is_report) in [("analysis", false), ("report", true)] {
        state.register_udtf(name, Arc::new(AnalysisFunction { names: names.clone(), is_report }));
    }
    state.register_udtf("attributed_touches", Arc::new(TouchesFunction(names.clone())));
    Ok(state)
}
