//! Resolves the names in a statement, and records which parts of the scope it has used.
//!
//! Datasets and views are in the schema `public`. A table is in the schema that has its dataset's name, and needs no
//! qualifier unless its name is ambiguous.
//!
//! Invariant: a new table neither hides a view nor changes what one reads, and a new dataset does not change that either.
//! So a view keeps the datasets of its tables, and a name is that of a dataset, a view, a writer's table or a reader's
//! table, in this order. The names in a view are those of its own namespace, whoever reads it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use async_trait::async_trait;
use datafusion::catalog::{CatalogProvider, MemoryCatalogProvider, SchemaProvider, TableProvider};
use datafusion::common::{TableReference, plan_datafusion_err, plan_err};
use datafusion::datasource::ViewTable;
use datafusion::logical_expr::{LogicalPlanBuilder, TableType};
use jiff::tz::TimeZone;
use parking_lot::Mutex;
use userseq_catalog::View;
use userseq_model::{Query, query};

use super::stored::StoredRelation;
use super::view_binding::{check_missing_columns, format_relation_key, restore_columns};
use super::view_times::bind_time_constants;
use crate::error::{Result, wrap_error};
use crate::memory::ledger::LedgerGuard;
use crate::plan::plan_view;
use crate::scope::{DatasetScope, Scope};

pub(crate) const DATABASE_NAME: &str = "userseq";
pub(crate) const DEFAULT_SCHEMA_NAME: &str = "public";
/// It also ends a cycle of views.
const MAX_VIEW_EXPANSION_COUNT: usize = 64;

#[derive(Clone, Debug)]
pub(crate) struct Names {
    pub scope: Arc<Scope>,
    /// The view in whose definition the names occur, if any.
    view: Option<Arc<View>>,
    /// That of the view, relative to the scope.
    view_namespace: userseq_model::Namespace,
    /// Whether that view, or one that reads it, was saved in another time zone than that of the scope.
    has_other_zone: bool,
    used_scope: Arc<Mutex<Scope>>,
    view_expansion_count: Arc<AtomicUsize>,
}

impl Names {
    pub fn new(scope: Arc<Scope>) -> Arc<Self> {
        let used_scope =
            Scope { is_root: scope.is_root, now: scope.now, time_zone: scope.time_zone.clone(), ..Scope::default() };
        Arc::new(Self {
            scope,
            view: None,
            view_namespace: Default::default(),
            has_other_zone: false,
            used_scope: Arc::new(used_scope.into()),
            view_expansion_count: Arc::default(),
        })
    }

    /// Returns the part of the scope in which the statements planned so far have the same plans.
    pub fn get_used_scope(&self) -> Scope {
        self.used_scope.lock().clone()
    }

    /// Records the dataset as used, without its tables.
    pub fn get_dataset(&self, name: &str) -> Result<&DatasetScope> {
        let dataset =
            self.scope.datasets.get(name).ok_or_else(|| plan_datafusion_err!("dataset {name:?} not found"))?;
        let used_dataset = DatasetScope { id: dataset.id, schema: dataset.schema.clone(), tables: Default::default() };
        let mut used_scope = self.used_scope.lock();
        used_scope.datasets.entry(name.to_owned()).or_insert(used_dataset);
        used_scope.own_datasets.extend(self.view.is_none().then(|| name.to_owned()));
        Ok(dataset)
    }

    pub fn get_report(&self, dataset_name: &str, name: &str) -> Result<&str> {
        let key = (dataset_name.to_owned(), self.view_namespace.qualify_name(name));
        let query_json =
            self.scope.reports.get(&key).ok_or_else(|| plan_datafusion_err!("report {name:?} not found"))?;
        self.used_scope.lock().reports.insert(key, query_json.clone());
        Ok(query_json)
    }

    /// Parses a native query of a dataset.
    pub fn parse_query(&self, dataset_name: &str, query_json: &str) -> Result<Query> {
        let dataset = self.get_dataset(dataset_name)?;
        let tables = Vec::from_iter(dataset.tables.values().map(|(table, _)| table.clone()));
        let scope = query::Scope { schema: &dataset.schema, tables: &tables, now: Some(self.scope.now) };
        let query = Query::parse_in_scope(query_json, scope).map_err(wrap_error)?;
        for table in query.derived_fields.iter().filter_map(|derived| derived.derivation.find_table()) {
            // The query runs with the names of its reader.
            if !self.view_namespace.is_root() {
                return plan_err!(
                    "this view has an analysis of tables in its namespace, so it needs a token with that row filter"
                );
            }
            self.find_table(dataset_name, &table.name)?;
        }
        Ok(query)
    }

    /// With `is_listing`, each view is planned by itself, and one that is no longer valid is absent.
    pub fn create_catalog(self: &Arc<Self>, is_listing: bool) -> Result<MemoryCatalogProvider> {
        let (catalog, datasets) = (MemoryCatalogProvider::new(), self.scope.datasets.iter());
        let dataset_names = datasets.filter(|(_, dataset)| !dataset.tables.is_empty()).map(|(name, _)| name.as_str());
        for name in dataset_names.chain([DEFAULT_SCHEMA_NAME]) {
            catalog.register_schema(
                name,
                Arc::new(Namespace { names: self.clone(), name: name.to_owned(), is_listing }),
            )?;
        }
        Ok(catalog)
    }

    /// Returns whether the parts of `name` in `FROM` mean a table whose key is the user.
    pub fn is_user_table(self: &Arc<Self>, name: &[String]) -> bool {
        let (schema_name, name) = match name {
            [] => return false,
            [name] => (DEFAULT_SCHEMA_NAME, name),
            [.., schema_name, name] => (schema_name.as_str(), name),
        };
        let namespace = Namespace { names: self.clone(), name: schema_name.to_owned(), is_listing: false };
        namespace.find_view(name).is_none()
            && matches!(namespace.find_stored_relation(name), Ok(Some(relation)) if relation.is_user_table())
    }

    /// Returns whether the names occur in a view that was saved without a binding.
    pub fn is_in_unbound_view(&self) -> bool {
        self.view.as_ref().is_some_and(|view| view.binding.is_none())
    }

    /// Returns the zone of the time constants, if the names occur in a view whose constants would otherwise get another one.
    pub fn find_view_zone(&self) -> Result<Option<TimeZone>> {
        let binding = self.view.as_ref().and_then(|view| view.binding.as_ref()).filter(|_| self.has_other_zone);
        let zone = binding.map(|binding| TimeZone::get(&binding.time_zone));
        zone.transpose().map_err(|error| plan_datafusion_err!("{error}"))
    }

    fn find_table(&self, dataset_name: &str, name: &str) -> Result<Option<StoredRelation>> {
        let name = self.view_namespace.qualify_name(name);
        let Some(entry @ (table, storage_schema)) = self.get_dataset(dataset_name)?.tables.get(&name) else {
            return Ok(None);
        };
        if let Some(dataset) = self.used_scope.lock().datasets.get_mut(dataset_name) {
            dataset.tables.insert(name, entry.clone());
        }
        Ok(Some(StoredRelation::for_table(table, storage_schema)))
    }

    /// Returns the datasets whose table `name` is, or is not, shadowable. A view has only the tables of its own datasets.
    fn list_table_datasets(&self, name: &str, is_shadowable: bool) -> Vec<&String> {
        let name = &self.view_namespace.qualify_name(name);
        let datasets = self.scope.datasets.iter().filter(|(dataset_name, dataset)| {
            self.view.as_ref().is_none_or(|view| view.dataset_names.contains(dataset_name))
                && dataset.tables.get(name).is_some_and(|(table, _)| table.is_shadowable == is_shadowable)
        });
        datasets.map(|(dataset_name, _)| dataset_name).collect()
    }

    fn find_table_dataset(&self, name: &str) -> Option<&String> {
        [false, true].into_iter().flat_map(|is_shadowable| self.list_table_datasets(name, is_shadowable)).next()
    }

    /// Returns a warning if the statement itself names a view that shares `name` with a dataset or a table.
    fn describe_hidden_relation(&self, name: &str) -> Option<String> {
        if self.view.is_some() || !self.scope.views.contains_key(name) {
            return None;
        }
        if self.scope.datasets.contains_key(name) {
            return Some(format!("{name:?} is the dataset, which hides the view of that name"));
        }
        let dataset_name = self.find_table_dataset(name)?;
        if self.scope.views[name].is_shadowable {
            return Some(format!("{name:?} is the table, which hides the view of that name"));
        }
        Some(format!("{name:?} is the view; write {dataset_name}.{name} for the table of that name"))
    }

    fn find_unqualified_relation(&self, name: &str) -> Result<Option<StoredRelation>> {
        if let Some(dataset_name) = self.view.as_ref().and_then(|view| view.table_datasets.get(name)) {
            return self.find_table(dataset_name, name);
        }
        if let Ok(dataset) = self.get_dataset(name) {
            return Ok(Some(StoredRelation::for_events(dataset.id, &dataset.schema, &self.scope.time_zone)));
        }
        let mut dataset_names = self.list_table_datasets(name, false);
        if dataset_names.is_empty() && self.view.is_none() {
            dataset_names = self.list_table_datasets(name, true);
        }
        match dataset_names[..] {
            [] => Ok(None),
            [dataset_name] => {
                if self.view.is_none() {
                    self.used_scope.lock().table_datasets.insert(name.to_owned(), dataset_name.clone());
                }
                self.find_table(dataset_name, name)
            }
            [first, second, ..] => plan_err!("table {name:?} is ambiguous; write {first}.{name} or {second}.{name}"),
        }
    }

    async fn expand_view(&self, name: &str, view: &Arc<View>) -> Result<Arc<dyn TableProvider>> {
        if self.view_expansion_count.fetch_add(1, Ordering::Relaxed) >= MAX_VIEW_EXPANSION_COUNT {
            return plan_err!(
                "view {name:?} refers to itself, or the statement uses over {MAX_VIEW_EXPANSION_COUNT} views"
            );
        }
        let stored_name = self.view_namespace.qualify_name(name);
        let view_namespace =
            if self.scope.is_root { userseq_model::Namespace::split_name(&stored_name).1 } else { Default::default() };
        self.used_scope.lock().views.insert(stored_name, view.clone());
        let time_zone = view.binding.as_ref().map(|binding| binding.time_zone.as_str());
        let has_other_zone = self.has_other_zone || time_zone.is_some_and(|zone| zone != &*self.scope.time_zone);
        let names = Arc::new(Self { view: Some(view.clone()), view_namespace, has_other_zone, ..self.clone() });
        let mut plan = plan_view(&names, &view.definition).await?;
        check_missing_columns(&plan)?;
        if let Some(zone) = names.find_view_zone()? {
            plan = bind_time_constants(plan, &zone)?;
        }
        // Each use copies the top operator before the statement is checked, so that must be a small one.
        let plan = LogicalPlanBuilder::from(plan).alias(TableReference::bare(name))?.build()?;
        Ok(Arc::new(ViewTable::new(plan, Some(view.definition.clone()))))
    }
}

#[derive(Debug)]
struct Namespace {
    names: Arc<Names>,
    name: String,
    is_listing: bool,
}

impl Namespace {
    fn find_view(&self, name: &str) -> Option<&Arc<View>> {
        let Names { scope, view: outer_view, view_namespace, .. } = &*self.names;
        let view = scope.views.get(&view_namespace.qualify_name(name)).filter(|_| self.name == DEFAULT_SCHEMA_NAME)?;
        let is_hidden = match outer_view {
            Some(view) => {
                view.table_datasets.contains_key(name) || view.dataset_names.iter().any(|other| other == name)
            }
            None => {
                scope.datasets.contains_key(name) || view.is_shadowable && self.names.find_table_dataset(name).is_some()
            }
        };
        (!is_hidden).then_some(view)
    }

    fn find_stored_relation(&self, name: &str) -> Result<Option<StoredRelation>> {
        match self.name == DEFAULT_SCHEMA_NAME {
            true => self.names.find_unqualified_relation(name),
            false => self.names.find_table(&self.name, name),
        }
    }

    async fn find_relation(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
        let relation = match self.find_view(name) {
            Some(view) if self.is_listing => {
                let _ledger = LedgerGuard::create_nested()?;
                return Ok(Names::new(self.names.scope.clone()).expand_view(name, view).await.ok());
            }
            Some(view) => return self.names.expand_view(name, view).await.map(Some),
            None => self.find_stored_relation(name)?,
        };
        Ok(relation.map(|relation| Arc::new(relation) as _))
    }
}

#[async_trait]
impl SchemaProvider for Namespace {
    fn table_names(&self) -> Vec<String> {
        let Scope { datasets, views, .. } = &*self.names.scope;
        if self.name == DEFAULT_SCHEMA_NAME {
            return datasets
                .keys()
                .chain(views.keys().filter(|name| self.find_view(name).is_some()))
                .cloned()
                .collect();
        }
        datasets[&self.name].tables.keys().cloned().collect()
    }

    async fn table(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
        if self.name == DEFAULT_SCHEMA_NAME {
            self.names.used_scope.lock().warnings.extend(self.names.describe_hidden_relation(name));
        }
        let (key, view_owner) =
            (format_relation_key(&self.name, name), self.find_view(name).map(|view| view.owner.clone()));
        let Some(outer_view) = &self.names.view else {
            let relation = self.find_relation(name).await?;
            self.names.used_scope.lock().relations.extend(relation.as_ref().map(|it| (key, (it.schema(), view_owner))));
            return Ok(relation);
        };
        let Some(binding) = &outer_view.binding else { return self.find_relation(name).await };
        let Some(saved) = binding.relations.get(&key).filter(|it| it.view_owner.is_some() == view_owner.is_some())
        else {
            return Ok(None);
        };
        if saved
            .view_owner
            .as_ref()
            .zip(self.find_view(name))
            .is_some_and(|(owner, view)| !outer_view.accepts_owner(owner, view))
        {
            return plan_err!(
                "view {name:?} has another owner than when a view that reads it was saved; replace that view"
            );
        }
        self.find_relation(name).await?.map(|it| restore_columns((name, it), &saved.columns, outer_view)).transpose()
    }

    async fn table_type(&self, name: &str) -> Result<Option<TableType>> {
        Ok(Some(self.find_view(name).map_or(TableType::Base, |_| TableType::View)))
    }

    fn table_exist(&self, name: &str) -> bool {
        self.table_names().iter().any(|table_name| table_name == name)
    }
}
