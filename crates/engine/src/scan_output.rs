//! The output of one scan, from which a node answers every round of the query.

use crate::ScanRequest;
use crate::analyses::paths::HashedPaths;
use crate::group_partial::GroupOutput;
use crate::partial::Aggregate;
use crate::request::Round;

pub(crate) enum ScanOutput {
    /// An aggregate whose size the query bounds.
    Bounded(Aggregate),
    Groups(GroupOutput),
    Paths(HashedPaths),
}

impl ScanOutput {
    /// Returns the reply to the first round if that is the whole output, so that a later round is unlikely.
    pub fn try_into_reply(self) -> Result<Aggregate, Box<Self>> {
        match self {
            Self::Bounded(aggregate) => Ok(aggregate),
            Self::Groups(groups) if groups.fits_one_reply() => Ok(Aggregate::Groups(groups.into_partial())),
            output => Err(Box::new(output)),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            Self::Bounded(_) => 0,
            Self::Groups(groups) => groups.memory_bytes(),
            Self::Paths(paths) => paths.memory_bytes(),
        }
    }

    pub fn answer_round(&self, request: &ScanRequest) -> Aggregate {
        match (self, &request.round) {
            (Self::Bounded(aggregate), _) => aggregate.clone(),
            (Self::Groups(groups), _) => Aggregate::Groups(groups.answer_round(request)),
            (Self::Paths(paths), Round::Paths(round)) => Aggregate::Paths(paths.answer_later_round(round)),
            (Self::Paths(paths), _) => Aggregate::Paths(paths.answer_first_round()),
        }
    }
}
