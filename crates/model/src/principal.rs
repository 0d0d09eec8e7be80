//! The caller of a request, and its permissions.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Error, ErrorCode, Result, Timestamp};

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
}

impl Principal {
    /// Returns the principal of every caller of a node that has no secret.
    pub fn for_loopback() -> Self {
        Self { name: "loopback".to_owned(), role: Role::Admin, datasets: Vec::new(), expires_at: None }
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
        Self { name: "report link".to_owned(), role: Role::Read, datasets: vec![String::new()], expires_at: None }
    }

    /// Checks that the bearer has `role` on `dataset`.
    pub fn authorize_dataset(&self, role: Role, dataset: &str) -> Result<()> {
        if !self.datasets.is_empty() && !self.datasets.iter().any(|allowed| allowed == dataset) {
            return Err(self.create_forbidden_error(format!("does not cover dataset {dataset:?}")));
        }
        self.require_role(role)
    }

    /// Checks that the bearer has `role` and is not limited to some datasets.
    pub fn authorize_cluster(&self, role: Role) -> Result<()> {
        if !self.datasets.is_empty() {
            return Err(self.create_forbidden_error(format!("is limited to datasets {:?}", self.datasets)));
        }
        self.require_role(role)
    }

    fn require_role(&self, role: Role) -> Result<()> {
        if self.role < role {
            return Err(self.create_forbidden_error(format!("has role {}, and the request requires {role}", self.role)));
        }
        Ok(())
    }

    fn create_forbidden_error(&self, reason: String) -> Error {
        Error::new(ErrorCode::Forbidden, format!("token {:?} {reason}", self.name))
    }
}
