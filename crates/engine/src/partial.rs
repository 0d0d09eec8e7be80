//! The aggregate that a node returns for one round.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use userseq_model::{Result, Timestamp};

use crate::Reservation;
use crate::analyses::paths::PathPartial;
use crate::lookups::{Page, UserRanking};
use crate::top_groups::GroupPartial;
use crate::warnings::Observations;

/// The aggregate of the users in some hash ranges.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Partial {
    pub(crate) aggregate: Aggregate,
    pub(crate) summary: ScanSummary,
    #[serde(skip)]
    pub(crate) memory: Reservation,
}

/// What every scan reports, whatever its analysis.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ScanSummary {
    /// The number of events in the hash ranges, whether or not the query read them.
    pub event_count: u64,
    pub observations: Observations,
    /// The greatest timestamp up to the request's bound, if it has one.
    pub latest_timestamp: Option<Timestamp>,
}

/// The shapes of aggregates. All nodes return the same one for a request.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum Aggregate {
    /// The aggregate of no users, of any shape.
    #[default]
    Empty,
    Groups(GroupPartial),
    Paths(PathPartial),
    Users(UserRanking),
    Page(Page),
    /// The outputs of a [`crate::Program`].
    Outputs(Vec<Bytes>),
}

impl Partial {
    /// Returns the number of events of the users, whether or not the query read them.
    pub fn event_count(&self) -> u64 {
        self.summary.event_count
    }

    /// Returns what [`crate::ScanRequest::with_timestamp_bound`] asked for.
    pub fn latest_timestamp(&self) -> Option<Timestamp> {
        self.summary.latest_timestamp
    }

    /// Returns the size in memory of the parts that grow with the number of groups, paths or events.
    pub fn byte_count(&self) -> usize {
        match &self.aggregate {
            Aggregate::Groups(groups) => groups.byte_count(),
            Aggregate::Paths(paths) => paths.byte_count(),
            Aggregate::Page(page) => page.byte_count(),
            Aggregate::Outputs(outputs) => outputs.iter().map(Bytes::len).sum(),
            Aggregate::Empty | Aggregate::Users(_) => 0,
        }
    }

    /// Merging or encoding the aggregate may copy it.
    pub(crate) fn get_peak_bytes(&self) -> usize {
        2 * self.byte_count()
    }

    /// Makes `memory` the reservation of an aggregate that was received, and fits it to that.
    pub fn with_reservation(self, memory: Reservation) -> Result<Self> {
        Self { memory, ..self }.fit_reservation()
    }

    pub(crate) fn fit_reservation(mut self) -> Result<Self> {
        self.memory.resize(self.get_peak_bytes())?;
        Ok(self)
    }

    /// Adds the aggregate of other users for the same request. A malformed reply cannot panic: counters wrap, and an
    /// aggregate of another shape is dropped.
    pub fn merge(&mut self, other: Self) {
        self.summary.event_count = self.summary.event_count.wrapping_add(other.summary.event_count);
        self.summary.observations.merge(other.summary.observations);
        self.summary.latest_timestamp = self.summary.latest_timestamp.max(other.summary.latest_timestamp);
        match (&mut self.aggregate, other.aggregate) {
            (Aggregate::Groups(groups), Aggregate::Groups(other)) => groups.merge(other),
            (Aggregate::Paths(paths), Aggregate::Paths(other)) => paths.merge(other),
            (Aggregate::Users(users), Aggregate::Users(other)) => users.merge(other),
            (Aggregate::Page(page), Aggregate::Page(other)) => page.merge(other),
            (Aggregate::Outputs(outputs), Aggregate::Outputs(other)) => outputs.extend(other),
            (empty @ Aggregate::Empty, other) => *empty = other,
            _ => {}
        }
        self.memory.merge(other.memory);
        self.memory.shrink_to(self.get_peak_bytes());
    }
}

impl Aggregate {
    /// Returns whether another round is likely to follow this reply to the first.
    pub fn is_incomplete(&self) -> bool {
        match self {
            Self::Groups(groups) => groups.is_incomplete(),
            Self::Paths(_) => true,
            Self::Empty | Self::Users(_) | Self::Page(_) | Self::Outputs(_) => false,
        }
    }
}

/// Each of these returns the aggregate of no users if the shape is another one.
impl Aggregate {
    pub fn into_groups(self) -> GroupPartial {
        if let Self::Groups(groups) = self { groups } else { GroupPartial::default() }
    }

    pub fn into_paths(self) -> PathPartial {
        if let Self::Paths(paths) = self { paths } else { PathPartial::default() }
    }

    pub fn into_users(self) -> UserRanking {
        if let Self::Users(users) = self { users } else { UserRanking::default() }
    }

    pub fn into_page(self) -> Page {
        if let Self::Page(page) = self { page } else { Page::default() }
    }
}
