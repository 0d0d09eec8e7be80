//! The endpoints that pin a snapshot and download it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use reqwest::{Method, RequestBuilder, Response};

use crate::connection::{Connection, Json, Route, parse_header};
use crate::wire::{
    Dataset, ExportFilter, Pin, PinRenewal, PinRequest, SNAPSHOT_HEADER, TileList, TileSelection, WARNING_HEADER,
};
use crate::{Client, ClientError};

/// An export in progress.
pub struct Export {
    /// The snapshot that the file holds.
    pub snapshot: u64,
    connection: Arc<Connection>,
    response: Response,
}

impl Export {
    /// Returns the remarks on the file's content.
    pub fn list_warnings(&self) -> Vec<String> {
        let values = self.response.headers().get_all(WARNING_HEADER);
        values.iter().map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned()).collect()
    }

    /// Returns the next bytes of the file, or `None` once it is complete. After an error, the file is incomplete.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, ClientError> {
        self.connection.read_chunk(&mut self.response).await
    }
}

impl Client {
    /// Returns the row filter of the token, which restricts every export.
    pub fn get_row_filter(&self) -> userseq_model::RowFilter {
        self.connection.get_row_filter()
    }

    /// Returns whether the token is limited to some datasets, and so does not see the views that also read others.
    pub fn has_dataset_restriction(&self) -> bool {
        self.connection.parse_principal().is_some_and(|principal| !principal.datasets.is_empty())
    }

    /// Starts to download `snapshot`, or the newest one, as a Parquet file.
    pub async fn export(&self, dataset: &str, snapshot: Option<u64>) -> Result<Export, ClientError> {
        self.export_with_filter(dataset, snapshot, &ExportFilter::default()).await
    }

    /// Like [`Self::export`], for the events and columns that `filter` selects.
    pub async fn export_with_filter(
        &self,
        dataset: &str,
        snapshot: Option<u64>,
        filter: &ExportFilter,
    ) -> Result<Export, ClientError> {
        let (filter, body) = filter.split_request(None);
        let method = if body.is_some() { Method::POST } else { Method::GET };
        let customize = |request: RequestBuilder| {
            body.iter().fold(request.query(&[("snapshot", snapshot)]).query(&filter), RequestBuilder::json)
        };
        self.start_download((method, &["datasets", dataset, "export"]), customize).await
    }

    pub(crate) async fn start_download(
        &self,
        route: Route<'_>,
        customize: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Export, ClientError> {
        let response = self.connection.send(route, customize).await?;
        let snapshot = parse_header(&response, SNAPSHOT_HEADER).ok_or_else(|| ClientError::InvalidResponse {
            url: response.url().to_string(),
            reason: format!("header {SNAPSHOT_HEADER} is missing"),
        })?;
        Ok(Export { snapshot, connection: self.connection.clone(), response })
    }

    /// Downloads one of `part_count` disjoint sets of users of a pinned snapshot as a Parquet file. Consecutive parts
    /// go to different URLs, and a download that fails midway is repeated. The file omits the properties that were
    /// added after `dataset` was read, and the events outside `tiles`, if those are given. Its columns have
    /// the names of the first `rename_count` renames.
    pub async fn export_part(
        &self,
        (dataset, rename_count): (&Dataset, usize),
        (filter, tiles): (&ExportFilter, Option<&TileSelection>),
        snapshot: u64,
        part: u32,
        part_count: u32,
    ) -> Result<Bytes, ClientError> {
        let parameters = [
            ("snapshot", snapshot),
            ("part", part.into()),
            ("part_count", part_count.into()),
            ("property_count", dataset.properties.len() as u64),
            ("rename_count", rename_count as u64),
        ];
        let connection = self.connection.prefer_url(part as usize);
        let (filter, body) = filter.split_request(tiles);
        let method = if body.is_some() { Method::POST } else { Method::GET };
        connection
            .send((method, &["datasets", &dataset.name, "export"]), |request| {
                body.iter().fold(request.query(&parameters).query(&filter), RequestBuilder::json)
            })
            .await
    }

    /// Returns the tiles of the part that [`Self::export_part`] downloads.
    pub async fn list_tiles(
        &self,
        dataset: &str,
        snapshot: u64,
        part: u32,
        part_count: u32,
    ) -> Result<TileList, ClientError> {
        let parameters = [("snapshot", snapshot), ("part", part.into()), ("part_count", part_count.into())];
        let (connection, path) = (self.connection.prefer_url(part as usize), ["datasets", dataset, "tiles"]);
        connection.send((Method::GET, &path), |request| request.query(&parameters)).await.map(|Json(body)| body)
    }

    /// Keeps `snapshot`, or the newest one, readable by [`Self::export_part`] for `duration`. `pin_id` is random.
    pub async fn create_pin(
        &self,
        dataset: &str,
        pin_id: u64,
        snapshot: Option<u64>,
        duration: Duration,
    ) -> Result<Pin, ClientError> {
        let (path, seconds) = (["datasets", dataset, "pins", &pin_id.to_string()], duration.as_secs());
        self.fetch((Method::PUT, &path), |request| request.json(&PinRequest { snapshot, seconds })).await
    }

    /// Makes a pin expire `duration` from now. Fails with `snapshot_expired` if it has expired already.
    pub async fn renew_pin(&self, dataset: &str, pin_id: u64, duration: Duration) -> Result<Pin, ClientError> {
        let (path, seconds) = (["datasets", dataset, "pins", &pin_id.to_string()], duration.as_secs());
        self.fetch((Method::PATCH, &path), |request| request.json(&PinRenewal { seconds })).await
    }
}
