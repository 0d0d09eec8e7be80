//! The output of one scan, from which a node answers every round of the query.

use crate::ScanError;
use crate::analyses::paths::HashedPaths;
use crate::partial::Aggregate;
use crate::request::Round;
use crate::tasks::Tasks;
use crate::top_groups::GroupOutput;

pub(crate) enum ScanOutput {
    /// An aggregate whose size the query bounds.
    Bounded(Aggregate),
    Groups(GroupOutput),
    Paths(HashedPaths),
}

impl ScanOutput {
    pub fn memory_bytes(&self) -> usize {
        match self {
            Self::Bounded(_) => 0,
            Self::Groups(groups) => groups.memory_bytes(),
            Self::Paths(paths) => paths.memory_bytes(),
        }
    }

    pub fn answer_round(&self, tasks: Tasks, round: &Round) -> Result<Aggregate, ScanError> {
        Ok(match (self, round) {
            (Self::Bounded(aggregate), _) => aggregate.clone(),
            (Self::Groups(groups), _) => Aggregate::Groups(groups.answer_round(tasks, round.as_group_round())?),
            (Self::Paths(paths), Round::Paths(round)) => {
                Aggregate::Paths(tasks.run_charged(|| paths.answer_later_round(round))?)
            }
            (Self::Paths(paths), _) => Aggregate::Paths(tasks.run_charged(|| paths.answer_first_round())?),
        })
    }
}
