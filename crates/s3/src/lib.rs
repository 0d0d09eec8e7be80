//! Locations in S3-compatible storage, and the one way to open a bucket.
//!
//! Invariant: the endpoint and the credentials come from the `AWS_*` variables of this process, never from a URL or a
//! request, and no source of credentials is contacted unless a variable names it.

mod bucket;
mod transport;

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;

pub use self::bucket::{Bucket, UPLOAD_PART_BYTES, is_transient};
use self::transport::{escape_key, unescape_key};

/// Each entry is a set of options that selects a source of credentials.
const CREDENTIAL_SOURCES: [&[AmazonS3ConfigKey]; 5] = [
    &[AmazonS3ConfigKey::AccessKeyId],
    &[AmazonS3ConfigKey::WebIdentityTokenFile, AmazonS3ConfigKey::RoleArn],
    &[AmazonS3ConfigKey::ContainerCredentialsRelativeUri],
    &[AmazonS3ConfigKey::ContainerCredentialsFullUri, AmazonS3ConfigKey::ContainerAuthorizationTokenFile],
    &[AmazonS3ConfigKey::MetadataEndpoint],
];

/// The reason that a location cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum S3Error {
    /// The text is not an S3 URL.
    #[error("invalid location {0:?}: expected s3://BUCKET/KEY, without `.` or `..` segments")]
    Url(String),
    /// No variable selects a source of credentials.
    #[error("S3 requires AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_METADATA_ENDPOINT for an instance role")]
    MissingCredentials,
    /// A variable has an invalid value.
    #[error("invalid S3 configuration: {0}")]
    Configuration(Box<object_store::Error>),
}

/// An object, or a prefix of whole path segments.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct S3Url {
    bucket: String,
    /// The key or prefix. It is empty for the whole bucket.
    pub path: Path,
}

impl S3Url {
    /// What every S3 URL starts with.
    pub const SCHEME: &str = "s3://";

    /// Returns whether `other` is this location or lies below it.
    pub fn contains(&self, other: &Self) -> bool {
        self.bucket == other.bucket && other.path.prefix_matches(&self.path)
    }

    /// Returns the location of `path` in the same bucket.
    pub fn with_path(&self, path: Path) -> Self {
        Self { bucket: self.bucket.clone(), path }
    }

    /// Creates a client of the whole bucket. It does not connect yet. A request that is throttled or fails is repeated
    /// for `retry_timeout` from its first failure.
    pub fn open_bucket(&self, retry_timeout: Duration) -> Result<Bucket, S3Error> {
        let builder = AmazonS3Builder::from_env().with_bucket_name(&self.bucket);
        if !has_credentials(&builder) {
            return Err(S3Error::MissingCredentials);
        }
        Bucket::open(builder, retry_timeout).map_err(|error| S3Error::Configuration(Box::new(error)))
    }
}

/// Without credentials the library would ask the link-local metadata address for some.
fn has_credentials(builder: &AmazonS3Builder) -> bool {
    CREDENTIAL_SOURCES.iter().any(|keys| keys.iter().all(|key| builder.get_config_value(key).is_some()))
}

impl FromStr for S3Url {
    type Err = S3Error;

    fn from_str(text: &str) -> Result<Self, S3Error> {
        let parse = || {
            let address = text.strip_prefix(Self::SCHEME)?;
            let (bucket, key) = address.split_once('/').unwrap_or((address, ""));
            let is_valid_bucket = bucket.starts_with(|character: char| character.is_ascii_alphanumeric())
                && bucket.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
            is_valid_bucket.then_some(Self { bucket: bucket.to_owned(), path: Path::parse(escape_key(key)).ok()? })
        };
        parse().ok_or_else(|| S3Error::Url(text.to_owned()))
    }
}

impl fmt::Display for S3Url {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // The empty last segment of `a//` leaves `a/`, which is another prefix.
        let key = unescape_key(self.path.as_ref());
        write!(formatter, "{}{}/{key}{}", Self::SCHEME, self.bucket, if key.ends_with('/') { "/" } else { "" })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_contains_only_whole_segments_of_its_bucket() {
        let prefix: S3Url = "s3://logs/ads/".parse().unwrap();
        let is_contained = |text: &str| prefix.contains(&text.parse().unwrap());
        assert!(["s3://logs/ads", "s3://logs/ads/day=1/a.csv"].into_iter().all(is_contained));
        assert!(!["s3://logs", "s3://logs/ads-private/a.csv", "s3://logs2/ads/a.csv"].into_iter().any(is_contained));
    }

    #[test]
    fn malformed_urls_are_refused() {
        for text in ["logs/ads", "s3://", "s3://../a", "s3://a@b/c", "s3://a:1/c", "s3://a/b/../c"] {
            assert!(text.parse::<S3Url>().is_err(), "{text}");
        }
    }

    /// Builds no client, so it opens no socket.
    #[test]
    fn credentials_must_be_configured_completely() {
        let builder = AmazonS3Builder::new();
        assert!(!has_credentials(&builder));
        assert!(!has_credentials(&builder.clone().with_config(AmazonS3ConfigKey::RoleArn, "role")));
        assert!(has_credentials(&builder.with_access_key_id("key")));
    }
}
