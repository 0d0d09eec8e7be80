//! Data that an operator has given up because all its copies are gone.
//!
//! [`AbandonNodes`] removes the lost nodes, and [`AbandonSegments`] the holders whose copies are all damaged, which
//! leaves some segments without a holder. No replica applies such a segment any more, so the replicas can then report
//! what they lack for good. [`RecordLosses`] commits that.
//!
//! Invariants:
//! - A replica omits exactly the commits that a [`Loss`] of its range names, so replicas still agree.
//! - A loss is kept for as long as its dataset.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, HashRange};
use userseq_runtime::NodeId;

use super::{
    CatalogState, Commit, DatasetId, HistoryId, Lifecycle, LogRecord, Member, Proposal, REPLICA_COUNT, SegmentId,
    Sequence,
};
use crate::Rejection;

/// Acknowledged events that one dataset no longer has.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The commit that recorded the loss. Later commits are complete.
    pub sequence: Sequence,
    /// The users concerned.
    pub range: HashRange,
    /// The commits whose events of those users are lost.
    pub commits: LostCommits,
}

impl Loss {
    /// Returns whether [`InheritLoss`] recorded it. It then names no commit of this cluster.
    pub fn is_inherited(&self) -> bool {
        matches!(&self.commits, LostCommits::Only(sequences) if sequences.is_empty())
    }
}

/// Some of the commits before a [`Loss`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LostCommits {
    /// The live batches and loads with these sequences, in order.
    Only(Vec<Sequence>),
    /// All of them.
    All,
    /// Consecutive ones.
    Interval(LostInterval),
}

/// The commits above `after` and up to `through`. The replicas follow the log from `through` on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostInterval {
    /// The last commit that is known to be kept.
    pub after: Sequence,
    /// The last lost commit.
    pub through: Sequence,
    /// The history and the snapshot whose events the replicas have at `through`. Without one they are empty there.
    pub source: Option<(HistoryId, Sequence)>,
}

impl CatalogState {
    /// Returns the losses of a dataset, oldest first.
    pub fn get_losses(&self, dataset_id: DatasetId) -> &[Loss] {
        self.dataset_records.get(&dataset_id).map_or(&[], |records| &records.losses)
    }

    /// Returns the losses that may have cost a dataset events. An interval after a table's last commit costs it none.
    pub fn iter_effective_losses(&self, dataset_id: DatasetId) -> impl DoubleEndedIterator<Item = &Loss> {
        let load_sequence = self.find_stored_table(dataset_id).and_then(|table| Some(table.sequences.as_ref()?.start));
        self.get_losses(dataset_id).iter().filter(move |loss| match (&loss.commits, load_sequence) {
            // A later snapshot than `after` is of a lost history, and may lack the users that this one has erased.
            (LostCommits::Interval(LostInterval { after, source: Some((_, snapshot)), .. }), Some(load_sequence)) => {
                load_sequence > *after || snapshot != after
            }
            _ => true,
        })
    }

    /// Returns the sequence up to which `range` of a dataset has lost all its events, or 0.
    pub fn get_lost_sequence(&self, dataset_id: DatasetId, range: HashRange) -> Sequence {
        let find_total_loss = |loss: &Loss| match loss.commits {
            LostCommits::All => Some(loss.sequence),
            LostCommits::Interval(LostInterval { through, source: None, .. }) => Some(through),
            LostCommits::Interval(_) | LostCommits::Only(_) => None,
        };
        self.iter_range_losses(dataset_id, range).rev().find_map(find_total_loss).unwrap_or(Sequence::ZERO)
    }

    /// Returns the last interval that `range` of a dataset has lost, and the commit that recorded it.
    pub fn find_lost_interval(&self, dataset_id: DatasetId, range: HashRange) -> Option<(Sequence, LostInterval)> {
        self.iter_range_losses(dataset_id, range).rev().find_map(|loss| match loss.commits {
            LostCommits::Interval(interval) => Some((loss.sequence, interval)),
            LostCommits::All | LostCommits::Only(_) => None,
        })
    }

    /// Returns whether the snapshot `sequence` of `range` of a dataset may have had events that were lost after it.
    pub fn is_snapshot_lost(&self, dataset_id: DatasetId, range: HashRange, sequence: Sequence) -> bool {
        self.iter_range_losses(dataset_id, range).any(|loss| {
            sequence < loss.sequence
                && !matches!(&loss.commits, LostCommits::Only(sequences) if sequences.first() > Some(&sequence))
        })
    }

    fn iter_range_losses(&self, dataset_id: DatasetId, range: HashRange) -> impl DoubleEndedIterator<Item = &Loss> {
        self.get_losses(dataset_id).iter().filter(move |loss| loss.range.covers(range))
    }

    /// Returns whether the replicas of `range` omit the live batch or load `sequence` of a dataset.
    pub fn is_commit_lost(&self, dataset_id: DatasetId, range: HashRange, sequence: Sequence) -> bool {
        self.iter_range_losses(dataset_id, range).any(|loss| match &loss.commits {
            LostCommits::Only(sequences) => sequences.binary_search(&sequence).is_ok(),
            LostCommits::All => sequence < loss.sequence,
            LostCommits::Interval(interval) => interval.after < sequence && sequence <= interval.through,
        })
    }

    /// Returns whether `range` of a dataset has events of `commit` that the log no longer has.
    pub fn is_unreadable(&self, commit: Commit, dataset_id: DatasetId, range: HashRange) -> bool {
        let is_needed =
            |&(id, sequence): &(DatasetId, Sequence)| id == dataset_id && !self.is_commit_lost(id, range, sequence);
        matches!(commit, Commit::Gap(batches) if batches.iter().any(is_needed))
    }

    /// Returns the lowest sequence from which a replica of `range` of a dataset can follow the log.
    pub fn find_replay_floor(&self, dataset_id: DatasetId, range: HashRange) -> Sequence {
        let commits = self.iter_commits(self.log_floor, self.last_sequence);
        let last_unreadable = commits.filter(|(_, commit)| self.is_unreadable(*commit, dataset_id, range)).last();
        last_unreadable.map_or(self.log_floor, |(sequence, _)| sequence)
    }
}

/// Records that a dataset is restored from one that had lost events.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct InheritLoss {
    /// The restored dataset.
    pub dataset_id: DatasetId,
}

impl Proposal for InheritLoss {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let losses = Arc::make_mut(&mut state.get_records_mut(self.dataset_id)?.losses);
        // No snapshot precedes sequence 0, so replicas and queries omit nothing for this loss.
        let loss = Loss { sequence: Sequence::ZERO, range: HashRange::FULL, commits: LostCommits::Only(Vec::new()) };
        if !losses.contains(&loss) {
            losses.insert(0, loss);
        }
        Ok(())
    }
}

/// Removes nodes at once, without moving their data. A partition that loses every replica gets new, empty ones.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AbandonNodes {
    /// Exactly the members that are down, since any of them may have data that would otherwise count as lost.
    pub node_ids: Vec<NodeId>,
}

impl Proposal for AbandonNodes {
    /// The resulting [`CatalogState::member_version`].
    type Reply = u64;

    fn apply(&self, state: &mut CatalogState) -> Result<u64, Rejection> {
        self.check_members(state)?;
        for &node_id in &self.node_ids {
            if state.members.get(&node_id).is_some_and(is_present) {
                state.update_member(node_id, |member| member.lifecycle = Lifecycle::Removed);
            }
        }
        let previous = state.clone();
        for segment in
            previous.segments.values().filter(|segment| segment.holders.iter().any(|id| !previous.is_up(*id)))
        {
            Arc::make_mut(&mut state.segments[&segment.id]).holders.retain(|node_id| previous.is_up(*node_id));
        }
        // The voters are spread over the zones, and most of them are up. Rebalancing takes over from there.
        let spares =
            Vec::from_iter(previous.voters.list_node_ids().into_iter().filter(|node_id| previous.is_up(*node_id)));
        if spares.is_empty() {
            return Err(Rejection::Stale("no voter is up".to_owned()));
        }
        let placement = Arc::make_mut(&mut state.placement);
        for partition in &mut placement.partitions {
            partition.replicas.retain(|node_id| previous.is_up(*node_id));
            partition.incoming.retain(|incoming| previous.is_up(incoming.target));
            if partition.replicas.is_empty() {
                // The group includes every move target, and a target may have a complete copy.
                let group = placement.groups[partition.group_index].iter().copied();
                partition.replicas = group.filter(|node_id| previous.is_up(*node_id)).collect();
                for spare in &spares {
                    if partition.replicas.len() < REPLICA_COUNT && !partition.replicas.contains(spare) {
                        partition.replicas.push(*spare);
                    }
                }
                partition.incoming.clear();
            }
        }
        placement.version += 1;
        state.member_version += 1;
        Ok(state.member_version)
    }
}

fn is_present(member: &Member) -> bool {
    matches!(member.lifecycle, Lifecycle::Active | Lifecycle::Draining)
}

impl AbandonNodes {
    /// Fails unless `node_ids` has exactly the members that are down.
    pub fn check_members(&self, state: &CatalogState) -> Result<(), Error> {
        for (is_up, problem) in [(true, "up, so not lost"), (false, "down; start each one or name it as lost")] {
            let is_misjudged = |member: &&Member| {
                is_present(member) && member.is_up() == is_up && self.node_ids.contains(&member.peer.id) == is_up
            };
            let addresses: Vec<&str> =
                state.members.values().filter(is_misjudged).map(|member| &*member.peer.address).collect();
            if !addresses.is_empty() {
                return Err(Error::invalid_request(format!("these nodes are {problem}: {}", addresses.join(", "))));
            }
        }
        Ok(())
    }
}

/// Removes all holders of segments of which none has an intact copy. Segments below the log floor are skipped.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AbandonSegments {
    /// The reply to [`AbandonNodes`].
    pub member_version: u64,
    /// The segments.
    pub segment_ids: Vec<SegmentId>,
}

impl Proposal for AbandonSegments {
    /// The resulting [`CatalogState::member_version`], which rejects the repairs that are in progress.
    type Reply = u64;

    fn apply(&self, state: &mut CatalogState) -> Result<u64, Rejection> {
        state.check_member_version(self.member_version)?;
        for segment_id in &self.segment_ids {
            if let Some(segment) = state.segments.get_mut(segment_id) {
                Arc::make_mut(segment).holders.clear();
            }
        }
        state.member_version += 1;
        Ok(state.member_version)
    }
}

/// Commits losses, and replaces each segment without a holder by a [`Commit::Gap`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordLosses {
    /// The reply to [`AbandonSegments`]. It also stands for the boot ids of the nodes that reported the losses.
    pub member_version: u64,
    /// What no replica of each range has.
    pub losses: Vec<(DatasetId, HashRange, LostCommits)>,
}

impl Proposal for RecordLosses {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        state.check_member_version(self.member_version)?;
        state.member_version += 1;
        for (sequence, commit) in state.clone().iter_commits(state.log_floor, state.last_sequence) {
            if let Commit::Segment(segment) = commit
                && segment.holders.is_empty()
            {
                let batches = segment.batches.iter().filter_map(|batch| Some((batch.dataset_id, batch.sequence?)));
                state.log.insert(sequence, LogRecord::Gap(batches.collect()));
                state.segments.remove(&segment.id);
            }
        }
        // A snapshot without the lost events needs a sequence of its own.
        let sequence = state.commit_gap();
        for (dataset_id, range, commits) in self.losses.iter().cloned() {
            if let Ok(records) = state.get_records_mut(dataset_id) {
                Arc::make_mut(&mut records.losses).push(Loss { sequence, range, commits });
            }
        }
        Ok(())
    }
}
