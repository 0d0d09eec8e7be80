//! The endpoints of tables and audiences. Their rows are sent as a bulk load, with [`LoadRequest::table`].
//!
//! [`LoadRequest::table`]: crate::wire::LoadRequest::table

use std::convert::identity;

use bytes::Bytes;
use reqwest::{Method, RequestBuilder};

use crate::wire::{DeletionCommit, TableCommit, TableList, TableSelection, TableSummary};
use crate::{Client, ClientError, Export};

impl Client {
    /// Returns the tables of `snapshot`, or else those of every acknowledged commit.
    pub async fn list_tables(&self, dataset: &str, snapshot: Option<u64>) -> Result<TableList, ClientError> {
        self.select_tables(dataset, &TableSelection { snapshot, ..TableSelection::default() }).await
    }

    /// Returns the tables that `selection` names.
    pub async fn select_tables(&self, dataset: &str, selection: &TableSelection) -> Result<TableList, ClientError> {
        self.fetch((Method::GET, &["datasets", dataset, "tables"]), |request| request.query(selection)).await
    }

    /// Returns the table `name` with every acknowledged commit, if it exists.
    pub async fn find_table(&self, dataset: &str, name: &str) -> Result<Option<TableSummary>, ClientError> {
        let selection = TableSelection { name: Some(name.to_owned()), ..TableSelection::default() };
        Ok(self.select_tables(dataset, &selection).await?.tables.pop())
    }

    /// Creates or replaces the audience `name` with all users of `query_json`. `owner` is as in a
    /// [`crate::wire::TableDefinition`].
    pub async fn save_audience(
        &self,
        dataset: &str,
        name: &str,
        owner: Option<&str>,
        query_json: &str,
    ) -> Result<TableCommit, ClientError> {
        self.fetch_once((Method::PUT, &["datasets", dataset, "audiences", name]), |request| {
            request.query(&[("owner", owner)]).body(query_json.to_owned())
        })
        .await
    }

    /// Starts to download the rows of a table as a file of `format`, such as `csv`.
    pub async fn export_table(&self, dataset: &str, name: &str, format: &str) -> Result<Export, ClientError> {
        let path = ["datasets", dataset, "tables", name, "export"];
        self.start_download((Method::GET, &path), |request| request.query(&[("format", format)])).await
    }

    /// Like [`Self::export_part`], for the rows of a table.
    pub async fn export_table_part(
        &self,
        (dataset, name): (&str, &str),
        snapshot: u64,
        part: u32,
        part_count: u32,
    ) -> Result<Bytes, ClientError> {
        let parameters = [("snapshot", snapshot), ("part", part.into()), ("part_count", part_count.into())];
        let (path, customize) =
            (["datasets", dataset, "tables", name, "export"], |request: RequestBuilder| request.query(&parameters));
        self.connection.prefer_url(part as usize).send((Method::GET, &path), customize).await
    }

    /// Removes a table or an audience.
    pub async fn drop_table(&self, dataset: &str, name: &str) -> Result<DeletionCommit, ClientError> {
        self.fetch_once((Method::DELETE, &["datasets", dataset, "tables", name]), identity).await
    }
}
