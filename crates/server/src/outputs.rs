//! Writes the files of schedules to S3-compatible storage with this node's credentials.
//!
//! Invariant: every write is below a location that the operator has allowed for output, and replaces no object.

use bytes::Bytes;
use userseq_model::{Error, ErrorCode, Principal, Result, Role};
use userseq_s3::{Bucket, S3Error, S3Url};

use crate::objects::{AllowedLocation, RETRY_TIMEOUT, classify_error};

/// The allowed locations, each with a client of its bucket.
pub(crate) struct OutputWriter {
    locations: Vec<(AllowedLocation, Bucket)>,
}

impl OutputWriter {
    pub fn new(allowed_locations: &[AllowedLocation]) -> Result<Self, S3Error> {
        let open_location =
            |location: &AllowedLocation| Ok((location.clone(), location.prefix.open_bucket(RETRY_TIMEOUT)?));
        Ok(Self { locations: allowed_locations.iter().map(open_location).collect::<Result<_, S3Error>>()? })
    }

    /// Checks that `principal`, which may read `dataset`, may write its results below the prefix or to the object `text`.
    pub fn authorize_url(&self, principal: &Principal, dataset: &str, text: &str) -> Result<(S3Url, &Bucket)> {
        let url: S3Url = text.parse().map_err(|error: S3Error| Error::invalid_request(error.to_string()))?;
        let covers_all_datasets = principal.authorize_cluster(Role::Read).is_ok();
        let location =
            self.locations.iter().find(|(location, _)| location.allows_url(&url, dataset, covers_all_datasets));
        let Some((_, bucket)) = location else {
            let message = format!(
                "{url} is outside this node's --allow-output for this token and dataset; an operator can add it on every node"
            );
            return Err(Error::new(ErrorCode::Forbidden, message));
        };
        Ok((url, bucket))
    }

    /// Creates the object at the URL `text`, unless it exists.
    pub async fn create_object(&self, principal: &Principal, dataset: &str, text: &str, content: Bytes) -> Result<()> {
        let (url, bucket) = self.authorize_url(principal, dataset, text)?;
        let outcome = bucket.create_object(&url.path, content).await;
        outcome.map_err(|error| Error::new(classify_error(&error), format!("cannot write {url}: {error}")))
    }
}
