//! Writer leases, segments and the commit log.
//!
//! Invariants:
//! - A lease commits segments in increasing order of their number, one [`CommitSegments`] at a time.
//! - Once [`CatalogState::is_segment_garbage`] holds, it holds forever and the segment can never be committed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{OffsetUpdate, Timestamp};
use userseq_runtime::NodeId;

use super::{
    BootId, CatalogState, CommitKey, DatasetId, Deletion, IdempotencyKey, LiveRows, Load, LoadId, Member,
    OFFSET_CONFLICT, Proposal, Sequence, define_id, is_key_used,
};
use crate::Rejection;

define_id! {
    /// Identifies a writer lease. Never reused.
    LeaseId
}

/// The right of one boot of a node to commit segments. It closes when the node reboots or is declared down.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// The writer.
    pub owner: NodeId,
    /// The writer's boot.
    pub boot_id: BootId,
    /// The highest segment number of the last commit.
    pub last_number: Option<u64>,
    token: u64,
    last_reply: Arc<Vec<Vec<Sequence>>>,
}

/// Identifies a segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    /// The lease under which it was written.
    pub lease_id: LeaseId,
    /// Chosen by the writer; increases within the lease.
    pub number: u64,
}

/// A committed file of live batches.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// Its id.
    pub id: SegmentId,
    /// The nodes that have it on disk.
    pub holders: Vec<NodeId>,
    /// Its size.
    pub byte_count: u64,
    /// Its batches, in the order in which the writer listed them.
    pub batches: Vec<BatchRecord>,
    /// Whether replicas compare its batches in that order. Releases up to 0.5.0 compared them as one batch.
    #[serde(default)]
    pub has_ordered_batches: bool,
}

/// One client batch in a segment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchRecord {
    /// The dataset of its events.
    pub dataset_id: DatasetId,
    /// The number of its events.
    pub event_count: u64,
    /// `None` if the batch is void because it repeats an idempotency key, its offsets conflict or it is refused.
    pub sequence: Option<Sequence>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum LogRecord {
    Segment(SegmentId),
    Load(LoadId),
    Deletion(Sequence),
    Gap(Arc<[(DatasetId, Sequence)]>),
}

/// An element of the commit log. It never spans two epochs.
#[derive(Debug, Clone, Copy)]
pub enum Commit<'a> {
    /// Live batches.
    Segment(&'a Arc<Segment>),
    /// A bulk load.
    Load(&'a Arc<Load>),
    /// An erasure, an expiry or the removal of a dataset.
    Deletion(&'a Deletion),
    /// The batches of a segment whose copies are all lost. A gap without batches only separates two snapshots.
    Gap(&'a [(DatasetId, Sequence)]),
}

impl CatalogState {
    /// Returns the commits above `after` and up to `through` in order, each with its last sequence.
    /// The list is complete only if `after >= log_floor`.
    pub fn iter_commits(&self, after: Sequence, through: Sequence) -> impl Iterator<Item = (Sequence, Commit<'_>)> {
        let records = self.log.range((Bound::Excluded(after), Bound::Unbounded));
        records.take_while(move |(sequence, _)| **sequence <= through).map(|(sequence, record)| match record {
            LogRecord::Segment(id) => (*sequence, Commit::Segment(&self.segments[id])),
            LogRecord::Load(id) => (*sequence, Commit::Load(&self.loads[id])),
            LogRecord::Deletion(id) => (*sequence, Commit::Deletion(&self.deletions[id])),
            LogRecord::Gap(batches) => (*sequence, Commit::Gap(batches)),
        })
    }

    /// Returns whether the copies of segment `id` may be deleted: it is below the log floor or can no longer commit.
    pub fn is_segment_garbage(&self, id: SegmentId) -> bool {
        let can_commit = match self.leases.get(&id.lease_id) {
            Some(lease) => lease.last_number < Some(id.number),
            None => id.lease_id.0 > self.last_id,
        };
        !can_commit && !self.segments.contains_key(&id)
    }

    pub(super) fn allocate_sequence(&mut self) -> Sequence {
        self.last_sequence = self.last_sequence.next();
        self.last_sequence
    }

    /// Commits a gap without batches, and returns its sequence.
    pub(super) fn commit_gap(&mut self) -> Sequence {
        let sequence = self.allocate_sequence();
        self.log.insert(sequence, LogRecord::Gap(Arc::default()));
        sequence
    }

    /// Returns a sequence at which every store has a snapshot of exactly the commits so far.
    pub(super) fn create_snapshot_boundary(&mut self) -> Sequence {
        // Stores apply the live batches of an epoch together, unless another kind of commit separates them.
        if self.last_sequence > self.closed_sequence { self.commit_gap() } else { self.last_sequence }
    }

    fn check_holders(&self, holders: &[NodeId]) -> Result<(), Rejection> {
        let is_present = |node_id: &&NodeId| self.members.get(*node_id).is_some_and(Member::is_present);
        let (copy_count, min_copy_count) =
            (holders.iter().filter(is_present).collect::<BTreeSet<_>>().len(), self.get_min_copy_count());
        if copy_count < min_copy_count {
            return Err(Rejection::Stale(format!("a segment has {copy_count} copies and needs {min_copy_count}")));
        }
        Ok(())
    }
}

/// Opens a writer lease.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct OpenLease {
    /// The writer, which must be up.
    pub owner: NodeId,
    /// The writer's current boot.
    pub boot_id: BootId,
    /// A random number. A retry with the same one returns the same lease.
    pub token: u64,
}

impl Proposal for OpenLease {
    type Reply = LeaseId;

    fn apply(&self, state: &mut CatalogState) -> Result<LeaseId, Rejection> {
        let &Self { owner, boot_id, token } = self;
        if !state.members.get(&owner).is_some_and(|member| member.is_up() && member.boot_id == boot_id) {
            return Err(Rejection::Stale(format!("node {owner} is not up with boot id {boot_id}")));
        }
        if let Some((id, _)) = state.leases.iter().find(|(_, lease)| lease.owner == owner && lease.token == token) {
            return Ok(*id);
        }
        let id = LeaseId(state.allocate_id());
        state.leases.insert(id, Lease { owner, boot_id, last_number: None, token, last_reply: Arc::default() });
        Ok(id)
    }
}

/// Closes a writer lease, which makes its uncommitted segments garbage.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CloseLease {
    /// The lease.
    pub lease_id: LeaseId,
}

impl Proposal for CloseLease {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        state.leases.remove(&self.lease_id);
        Ok(())
    }
}

/// Commits durable segments. Repeating the last command of a lease returns the same reply.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CommitSegments {
    /// The writer's lease.
    pub lease_id: LeaseId,
    /// The segments, in increasing order of number.
    pub segments: Vec<NewSegment>,
}

/// A segment to commit.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NewSegment {
    /// See [`SegmentId::number`].
    pub number: u64,
    /// The distinct nodes that have synced it; at least [`CatalogState::get_min_copy_count`].
    pub holders: Vec<NodeId>,
    /// Its size.
    pub byte_count: u64,
    /// Its batches.
    pub batches: Vec<NewBatch>,
    /// The rows of its batches. Empty if they change nothing, and in a Raft log of a release up to 0.5.0.
    #[serde(default)]
    pub rows: Vec<LiveRows>,
}

/// A batch to commit.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NewBatch {
    dataset_id: DatasetId,
    event_count: u64,
    pub(crate) key: CommitKey,
    /// Set by the voters, which alone store the keys, if an earlier command used `key`.
    pub(crate) first_sequence: Option<Sequence>,
    offsets: Option<OffsetUpdate>,
    latest_timestamp: Option<Timestamp>,
    /// The index in [`NewSegment::rows`]. Batches may share an entry. `None` in a Raft log of a release up to 0.5.0.
    #[serde(default)]
    rows_index: Option<usize>,
}

impl NewBatch {
    /// Describes a batch. It is voided if `key` was used within the last hour.
    pub fn new(dataset_id: DatasetId, event_count: u64, key: impl Into<CommitKey>) -> Self {
        let (first_sequence, offsets, latest_timestamp, rows_index) = Default::default();
        Self { dataset_id, event_count, key: key.into(), first_sequence, offsets, latest_timestamp, rows_index }
    }

    /// Sets the index of the batch's entry in [`NewSegment::rows`].
    pub fn with_rows_index(self, rows_index: usize) -> Self {
        Self { rows_index: Some(rows_index), ..self }
    }

    /// Commits `offsets` with the batch, which is voided if they conflict with the stored ones.
    pub fn with_offsets(self, offsets: Option<OffsetUpdate>) -> Self {
        Self { offsets, ..self }
    }

    /// Sets the greatest timestamp of the batch's events that is not in the future.
    pub fn with_latest_timestamp(self, latest_timestamp: Option<Timestamp>) -> Self {
        Self { latest_timestamp, ..self }
    }
}

impl Proposal for CommitSegments {
    /// The sequence to acknowledge, per segment and batch. For a repeated key it is the reply to the first use.
    /// It may be [`OFFSET_CONFLICT`], [`super::KEY_CONFLICT`], [`super::AMBIGUOUS_ROWS`] or [`super::STALE_DEFINITION`].
    type Reply = Vec<Vec<Sequence>>;
    const WAITS_FOR_LOCAL_STATE: bool = false;

    fn apply(&self, state: &mut CatalogState) -> Result<Self::Reply, Rejection> {
        let mut lease = state.leases.get(&self.lease_id).ok_or(Rejection::LeaseClosed(self.lease_id))?.clone();
        if self.segments.last().is_some_and(|segment| Some(segment.number) == lease.last_number) {
            return Ok(Vec::clone(&lease.last_reply));
        }
        let mut new_keys = BTreeMap::new();
        let mut reply = Vec::new();
        for segment in &self.segments {
            if Some(segment.number) <= lease.last_number {
                return Err(Rejection::Stale(format!("lease {} is past segment {}", self.lease_id, segment.number)));
            }
            lease.last_number = Some(segment.number);
            reply.push(segment.commit(self.lease_id, &mut new_keys, state)?);
        }
        lease.last_reply = Arc::new(reply.clone());
        state.leases.insert(self.lease_id, lease);
        Ok(reply)
    }
}

impl CommitSegments {
    /// Removes the descriptions of rows that would change nothing in `state`, so that only the voters receive them.
    pub(crate) fn remove_known_rows(&mut self, state: &CatalogState) {
        for NewSegment { batches, rows, .. } in &mut self.segments {
            let dataset_id = batches.first().map(|batch| batch.dataset_id);
            if dataset_id.is_some_and(|dataset_id| rows.iter().all(|rows| state.has_live_rows(dataset_id, rows))) {
                rows.clear();
            }
        }
    }

    /// Turns an applied command into the form that other nodes need. It has the same effect, and no keys.
    pub(crate) fn remove_keys(&mut self, reply: &[Vec<Sequence>]) {
        let batches = self.segments.iter_mut().flat_map(|segment| &mut segment.batches);
        let mut new_keys = BTreeMap::new();
        for (batch, sequence) in batches.zip(reply.iter().flatten()) {
            let key = std::mem::take(&mut batch.key);
            batch.first_sequence = batch.first_sequence.or_else(|| key.find_reply_in(&new_keys));
            let is_first_use = batch.first_sequence.is_none() && is_key_used(*sequence);
            new_keys.extend(key.get_recorded_key().filter(|_| is_first_use).map(|key| (key, *sequence)));
        }
    }
}

impl NewSegment {
    fn commit(
        &self,
        lease_id: LeaseId,
        new_keys: &mut BTreeMap<IdempotencyKey, Sequence>,
        state: &mut CatalogState,
    ) -> Result<Vec<Sequence>, Rejection> {
        state.check_holders(&self.holders)?;
        let (mut batches, mut sequences, mut recorded_indexes) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (index, batch) in self.batches.iter().enumerate() {
            let &NewBatch { dataset_id, event_count, key, ref offsets, latest_timestamp, rows_index, .. } = batch;
            // The command may hold batches of other datasets, whose clients must retry.
            state.confirm_dataset(dataset_id).map_err(|error| Rejection::Stale(error.message))?;
            state.freeze_identity_precision(dataset_id);
            let first_sequence = batch.first_sequence.or_else(|| key.find_reply_in(new_keys));
            let rows =
                rows_index.and_then(|index| self.rows.get(index)).filter(|_| !recorded_indexes.contains(&rows_index));
            let later_rows = self.batches[index + 1..].iter().filter_map(|batch| self.rows.get(batch.rows_index?));
            let find_refusal =
                || state.find_batch_refusal(state.get_dataset_by_id(dataset_id).ok()?, rows?, later_rows);
            let void_reply = first_sequence.or_else(find_refusal);
            let is_new =
                void_reply.is_none() && offsets.as_ref().is_none_or(|update| state.advance_offsets(dataset_id, update));
            if let Some(rows) = rows.filter(|_| is_new) {
                if recorded_indexes.is_empty() {
                    // The rules change at a gap, which cannot lie within the segment.
                    let later_indexes = BTreeSet::from_iter(self.batches[index..].iter().map(|batch| batch.rows_index));
                    let later_rows = later_indexes.into_iter().filter_map(|index| self.rows.get(index?));
                    for rows in later_rows.filter(|rows| rows.is_from_feed()) {
                        state.raise_loaded_until(dataset_id, &rows.coverage)?;
                    }
                }
                state.record_live_rows(dataset_id, rows);
                recorded_indexes.insert(rows_index);
            }
            state.record_latest_timestamp(dataset_id, latest_timestamp.filter(|_| is_new));
            let sequence = if is_new { state.allocate_sequence() } else { void_reply.unwrap_or(OFFSET_CONFLICT) };
            let is_first_use = first_sequence.is_none() && is_key_used(sequence);
            new_keys.extend(key.get_recorded_key().filter(|_| is_first_use).map(|key| (key, sequence)));
            batches.push(BatchRecord { dataset_id, event_count, sequence: is_new.then_some(sequence) });
            sequences.push(sequence);
        }
        if batches.iter().any(|batch| batch.sequence.is_some()) {
            let id = SegmentId { lease_id, number: self.number };
            let has_ordered_batches = self.batches.iter().all(|batch| batch.rows_index.is_some());
            let segment = Segment {
                id,
                holders: self.holders.clone(),
                byte_count: self.byte_count,
                batches,
                has_ordered_batches,
            };
            state.segments.insert(id, Arc::new(segment));
            state.log.insert(state.last_sequence, LogRecord::Segment(id));
        }
        Ok(sequences)
    }
}

/// Records the new holders of re-replicated segments. Segments below the log floor are skipped.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SetSegmentHolders {
    /// The [`CatalogState::member_version`] at which the holders were seen to have the segments.
    pub member_version: u64,
    /// The complete list of holders per segment.
    pub holders: Vec<(SegmentId, Vec<NodeId>)>,
}

impl Proposal for SetSegmentHolders {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        state.check_member_version(self.member_version)?;
        for (id, holders) in &self.holders {
            state.check_holders(holders)?;
            if let Some(segment) = state.segments.get_mut(id) {
                Arc::make_mut(segment).holders = holders.clone();
            }
        }
        Ok(())
    }
}
