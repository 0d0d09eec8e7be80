//! Lets restarted voters continue without one silent voter, if there are at least four.
//!
//! At most one disk is an old copy, so the logs of the others include every finished quorum. Only a quorum that the silent
//! voter is still collecting can be missing from them. The others rule that out by saving an *exclusion*, a
//! [`Generation`] that supersedes every process of the silent voter. It takes part again after a restart.
//!
//! Invariants:
//! - A silent voter is not awaited only if every other voter holds its log, and saved the exclusion before it reported that.
//! - No voter is excluded while another awaits the outcome of a quorum override, which the silent one may have continued.

use std::io;

use super::generations::{Generation, Generations, save_generations};
use super::recovery::VoterStatuses;
use super::restart_record::Lineage;
use crate::VoterId;
use crate::context::Context;

/// From this size on, every majority includes a voter other than the restarted and the silent one.
const MIN_VOTER_COUNT: usize = 4;
/// How long a restarted voter waits for a silent one before it excludes it, in failure timeouts.
pub(super) const EXCLUSION_TIMEOUT_FACTOR: u32 = 2;

impl VoterStatuses {
    /// Returns the silent voter that every other one has excluded, if any.
    pub fn find_excluded_voter(&self) -> Option<VoterId> {
        let id = self.find_excludable_voter()?;
        let mut generations = self.iter_voter_statuses().map(|(_, status)| status.generations.get(&id));
        let exclusion = generations.next()?.filter(|generation| generation.is_exclusion())?;
        generations.all(|generation| generation == Some(exclusion)).then_some(id)
    }

    /// Saves the exclusion of a silent voter, which the next round of statuses passes on. Does nothing while there is a
    /// leader, which replaces a dead voter and may still reach this one.
    pub async fn exclude_silent_voter(&self, context: &Context) -> io::Result<()> {
        let Some(id) = self.find_excludable_voter().filter(|_| !self.has_leader()) else { return Ok(()) };
        self.save_generations(context).await?;
        let newest = context.voter.generations.get(id);
        if newest.as_ref().is_some_and(Generation::is_exclusion) {
            return Ok(());
        }
        tracing::warn!(peer = %self.voters.nodes[&id].peer, "excluding a voter that does not answer");
        let exclusion = Generation::create_successor(newest, Lineage::EXCLUDED, self.voters.position);
        save_generations(context, &Generations::from([(id, exclusion)])).await
    }

    fn find_excludable_voter(&self) -> Option<VoterId> {
        let has_answered = |id: &VoterId| self.iter_voter_statuses().any(|(other_id, _)| other_id == *id);
        let voter_sets = self.find_voter_sets()?;
        let mut silent_ids = voter_sets.iter().flatten().copied().filter(|id| !has_answered(id));
        let id = silent_ids.next()?;
        let awaits_override = |generations: &Generations| {
            generations.iter().any(|(id, it)| it.lineage == Lineage::FENCED && self.voters.nodes.contains_key(id))
        };
        let is_excludable = silent_ids.all(|other_id| other_id == id)
            && voter_sets.iter().all(|ids| ids.len() >= MIN_VOTER_COUNT || !ids.contains(&id))
            && self
                .iter_voter_statuses()
                .all(|(_, status)| !status.is_read_only && !awaits_override(&status.generations));
        is_excludable.then_some(id)
    }
}
