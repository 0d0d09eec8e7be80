//! The `pg_catalog` of one session, through which clients list tables and columns.

use std::sync::{Arc, LazyLock, OnceLock};

use datafusion::catalog::{
    CatalogProvider, CatalogProviderList, MemoryCatalogProviderList, MemorySchemaProvider, SchemaProvider,
};
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use datafusion_pg_catalog::pg_catalog::{PgCatalogSchemaProvider, PgCatalogStaticTables};

use crate::error::Result;
use crate::relations::names::{DATABASE_NAME, Names};
use crate::scope::Scope;

pub(crate) const SYSTEM_SCHEMA_NAME: &str = "pg_catalog";

static STATIC_TABLES: LazyLock<Arc<PgCatalogStaticTables>> =
    LazyLock::new(|| PgCatalogStaticTables::try_new().expect("the embedded tables are valid").into());

/// It outlives a statement, because a client finds an object id in one statement and uses it in the next.
#[derive(Default)]
pub(crate) struct SystemCatalog {
    catalogs: Arc<MemoryCatalogProviderList>,
    schema: OnceLock<Arc<dyn SchemaProvider>>,
}

impl SystemCatalog {
    /// Returns the schema, which from now on lists the relations of `scope`.
    pub(super) fn describe_scope(&self, scope: Arc<Scope>) -> Result<Arc<dyn SchemaProvider>> {
        let catalog = Names::new(scope).create_catalog(true)?;
        // The real schema would form a cycle of references.
        catalog.register_schema(SYSTEM_SCHEMA_NAME, Arc::new(MemorySchemaProvider::new()))?;
        self.catalogs.register_catalog(DATABASE_NAME.to_owned(), Arc::new(catalog));
        let catalogs: Arc<dyn CatalogProviderList> = self.catalogs.clone();
        let schema = PgCatalogSchemaProvider::try_new(catalogs, STATIC_TABLES.clone(), EmptyContextProvider)?;
        Ok(self.schema.get_or_init(|| Arc::new(schema)).clone())
    }
}
