//! The caller of a request, and its permissions.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Error, ErrorCode, Namespace, Result, RowFilter, Schema, Timestamp};

/// A level of access. Each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Queries, exports and status.
    Read,
    /// Also creates datasets and commits events.
    Write,
    /// Also compacts, changes the membership and cancels the queries of others.
    Admin,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        })
    }
}

impl FromStr for Role {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let role = [Self::Read, Self::Write, Self::Admin].into_iter().find(|role| role.to_string() == text);
        role.ok_or_else(|| Error::invalid_request(format!("unknown role {text:?}, expected read, write or admin")))
    }
}

/// An authenticated caller, and the claims of its token. Unknown fields are refused, since a later release may use
/// them to restrict access.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Principal {
    /// The name of the bearer in the audit log, by which the token is revoked.
    pub name: String,
    /// The level of access.
    pub role: Role,
    /// The datasets that the token is limited to. An empty list allows all.
    pub datasets: Vec<String>,
    /// When the token stops being valid.
    pub expires_at: Option<Timestamp>,
    /// The events that the bearer may read.
    #[serde(default)]
    pub row_filter: RowFilter,
}

impl Principal {
    /// Returns a principal that has `role` on all events of all datasets, and never expires.
    pub fn new(name: &str, role: Role) -> Self {
        Self { name: name.to_owned(), role, datasets: Vec::new(), expires_at: None, row_filter: RowFilter::default() }
    }

    /// Returns the principal of every caller of a node that has no secret.
    pub fn for_loopback() -> Self {
        Self::new("loopback", Role::Admin)
    }

    /// Like [`Self::for_loopback`], but a caller at another than the usual `address` has a name, and so a share, of its own.
    pub fn for_address(address: IpAddr) -> Self {
        let (address, principal) = (address.to_canonical(), Self::for_loopback());
        let is_usual = address == Ipv4Addr::LOCALHOST || address == Ipv6Addr::LOCALHOST;
        if is_usual { principal } else { Self { name: address.to_string(), ..principal } }
    }

    /// Returns the principal of the queries that a node runs for itself.
    pub fn for_node() -> Self {
        Self { name: "node".to_owned(), ..Self::for_loopback() }
    }

    /// Returns the principal of a request for the link of a report. It covers no dataset, since none has an empty name.
    pub fn for_report_link() -> Self {
        Self { datasets: vec![String::new()], ..Self::new("report link", Role::Read) }
    }

    /// Returns the namespace of the bearer's tables, reports and other saved objects.
    pub fn get_namespace(&self) -> Namespace {
        Namespace::new(&self.row_filter)
    }

    /// Checks that the bearer has `role` on all events of `dataset`.
    pub fn authorize_dataset(&self, role: Role, dataset: &str) -> Result<()> {
        self.authorize_filtered_access(dataset)?;
        self.require_role(role)
    }

    /// Checks that the bearer may read `dataset`, perhaps only in part. The caller must apply [`Self::row_filter`].
    pub fn authorize_filtered_access(&self, dataset: &str) -> Result<()> {
        if !self.datasets.is_empty() && !self.datasets.iter().any(|allowed| allowed == dataset) {
            return Err(self.create_forbidden_error(format!("does not cover dataset {dataset:?}")));
        }
        Ok(())
    }

    /// Returns whether the bearer may read events of the dataset `name`, which has `schema`.
    pub fn can_read_dataset(&self, name: &str, schema: &Schema) -> bool {
        self.authorize_filtered_access(name).is_ok() && self.row_filter.to_matcher(schema).is_ok()
    }

    /// Checks that the bearer has `role` and is not limited to some datasets.
    pub fn authorize_cluster(&self, role: Role) -> Result<()> {
        if !self.datasets.is_empty() {
            return Err(self.create_forbidden_error(format!("is limited to datasets {:?}", self.datasets)));
        }
        self.require_role(role)
    }

    /// Returns the stored name of the object that the bearer saves as `name`. Whoever saves one in the namespace of a row
    /// filter discloses it to the tokens with that filter, which needs the role `write`.
    pub fn authorize_name(&self, name: &str) -> Result<String> {
        if self.row_filter.is_empty() && !Namespace::split_name(name).1.is_root() {
            let context = || format!("{name:?} is in the namespace of a row filter");
            self.require_role(Role::Write).map_err(|error| error.with_context(context()))?;
        }
        Ok(self.get_namespace().qualify_name(name))
    }

    /// Like [`Self::authorize_name`], for an object that discloses what the bearer's queries return, such as an audience.
    pub fn authorize_result_name(&self, name: &str) -> Result<String> {
        if self.row_filter.is_empty() && !Namespace::split_name(name).1.is_root() {
            return Err(self.create_forbidden_error(format!("lacks the row filter that {name:?} belongs to")));
        }
        Ok(self.get_namespace().qualify_name(name))
    }

    fn require_role(&self, role: Role) -> Result<()> {
        if !self.row_filter.is_empty() {
            let reason =
                format!("has the row filter {}, and the request requires a token without one", self.row_filter);
            return Err(self.create_forbidden_error(reason));
        }
        if self.role < role {
            return Err(self.create_forbidden_error(format!("has role {}, and the request requires {role}", self.role)));
        }
        Ok(())
    }

    fn create_forbidden_error(&self, reason: String) -> Error {
        Error::new(ErrorCode::Forbidden, format!("token {:?} {reason}", self.name))
    }
}
