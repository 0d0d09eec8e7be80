//! Arranges nodes in replica groups.
//!
//! Few distinct groups make it unlikely that three simultaneous failures hit one partition. The members of a group are
//! on different machines and in different zones as far as the cluster allows. Existing groups change as little as
//! possible, since every change moves data.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use userseq_runtime::NodeId;

use crate::{Member, REPLICA_COUNT};

/// Returns how many of `others` share the machine of `member`, and how many its zone.
pub(super) fn count_conflicts<'a>(member: &Member, others: impl Iterator<Item = &'a Member>) -> (usize, usize) {
    others.fold((0, 0), |(machine_count, zone_count), other| {
        (
            machine_count + usize::from(other.machine == member.machine),
            zone_count + usize::from(other.zone == member.zone),
        )
    })
}

/// Rearranges `groups` to consist of `members`. Returns the new index of each former group, `None` if dissolved.
pub(super) fn arrange(groups: &mut Vec<Vec<NodeId>>, members: &[&Member]) -> Vec<Option<usize>> {
    let member_indexes: BTreeMap<NodeId, usize> =
        members.iter().enumerate().map(|(index, member)| (member.peer.id, index)).collect();
    let keep_members =
        |group: &Vec<NodeId>| group.iter().filter_map(|node_id| member_indexes.get(node_id).copied()).collect();
    let mut layout =
        Layout { members, groups: groups.iter().map(keep_members).collect(), group_counts: vec![0; members.len()] };
    layout.groups.iter().flatten().for_each(|&member| layout.group_counts[member] += 1);
    let new_indexes = layout.resize(count_groups(members));
    for group_index in 0..layout.groups.len() {
        while layout.groups[group_index].len() < REPLICA_COUNT.min(members.len()) {
            layout.add_best_member(group_index, None);
        }
    }
    while layout.improve_groups() || layout.insert_unused_member() {}
    *groups = layout.groups.iter().map(|group| group.iter().map(|&member| members[member].peer.id).collect()).collect();
    new_indexes
}

/// Returns the fewest groups in which every node can appear, given how many of one zone or machine fit in a group.
fn count_groups(members: &[&Member]) -> usize {
    let count_for = |get_domain: fn(&Member) -> &String| {
        let mut sizes: BTreeMap<&String, usize> = BTreeMap::new();
        members.iter().for_each(|member| *sizes.entry(get_domain(member)).or_default() += 1);
        sizes.values().max().map_or(0, |size| size.div_ceil(REPLICA_COUNT.div_ceil(sizes.len())))
    };
    if members.len() <= REPLICA_COUNT {
        return 1;
    }
    members.len().div_ceil(REPLICA_COUNT).max(count_for(|member| &member.zone)).max(count_for(|member| &member.machine))
}

/// The index of a group, and an index within it.
type Position = (usize, usize);

/// Groups of indexes into `members`.
struct Layout<'a> {
    members: &'a [&'a Member],
    groups: Vec<Vec<usize>>,
    /// The number of groups that each member is in.
    group_counts: Vec<usize>,
}

impl Layout<'_> {
    /// Dissolves the groups that have the fewest members of their own, or adds empty ones.
    fn resize(&mut self, group_count: usize) -> Vec<Option<usize>> {
        let old_count = self.groups.len();
        let mut old_indexes: Vec<usize> = (0..old_count).collect();
        while self.groups.len() > group_count {
            let get_value = |index: &usize| {
                let group = &self.groups[*index];
                (group.iter().filter(|&&member| self.group_counts[member] == 1).count(), group.len())
            };
            let index = (0..self.groups.len()).rev().min_by_key(get_value).expect("there is a group to dissolve");
            old_indexes.remove(index);
            self.groups.remove(index).into_iter().for_each(|member| self.group_counts[member] -= 1);
        }
        self.groups.resize(group_count, Vec::new());
        (0..old_count).map(|old_index| old_indexes.binary_search(&old_index).ok()).collect()
    }

    /// Adds the member with the fewest conflicts, then the fewest groups. `current_member` wins ties.
    fn add_best_member(&mut self, group_index: usize, current_member: Option<usize>) -> usize {
        let group = &self.groups[group_index];
        let get_cost = |&member: &usize| {
            let conflicts = count_conflicts(self.members[member], group.iter().map(|&other| self.members[other]));
            // A second group goes to the last member to join, because the first ones are the voters.
            let order = (self.group_counts[member] > 0).then_some(Reverse(member));
            (conflicts, self.group_counts[member], Some(member) != current_member, order)
        };
        let candidates = (0..self.members.len()).filter(|member| !group.contains(member));
        // Nearly every search of a new cluster ends at the first member without a group or a conflict.
        let is_ideal = |member: &usize| self.group_counts[*member] == 0 && get_cost(member).0 == (0, 0);
        let ideal_member = current_member.into_iter().chain(candidates.clone()).find(is_ideal);
        let member =
            ideal_member.or_else(|| candidates.min_by_key(get_cost)).expect("a group is never larger than the cluster");
        self.groups[group_index].push(member);
        self.group_counts[member] += 1;
        member
    }

    /// Reconsiders every member that has a conflict or a second group. Each replacement lowers the total of conflicts,
    /// or keeps it and evens out the group counts, so repeating this terminates.
    fn improve_groups(&mut self) -> bool {
        let mut has_changed = false;
        for group_index in 0..self.groups.len() {
            for _ in 0..self.groups[group_index].len() {
                // Every member is removed from the front and appended, which preserves their order.
                let member = self.groups[group_index].remove(0);
                let others = self.groups[group_index].iter().map(|&other| self.members[other]);
                if self.group_counts[member] == 1 && count_conflicts(self.members[member], others) == (0, 0) {
                    self.groups[group_index].push(member);
                    continue;
                }
                self.group_counts[member] -= 1;
                has_changed |= self.add_best_member(group_index, Some(member)) != member;
            }
        }
        has_changed
    }

    /// Gives a member without a group the position of another, which in turn replaces a member that has two groups.
    /// With more than three zones, the direct replacement that [`Self::improve_groups`] looks for may not exist.
    fn insert_unused_member(&mut self) -> bool {
        let Some((unused, (first_group, first_index), (second_group, second_index))) = self.find_exchange() else {
            return false;
        };
        let moved = std::mem::replace(&mut self.groups[first_group][first_index], unused);
        let released = std::mem::replace(&mut self.groups[second_group][second_index], moved);
        self.group_counts[unused] += 1;
        self.group_counts[released] -= 1;
        true
    }

    fn find_exchange(&self) -> Option<(usize, Position, Position)> {
        let positions =
            (0..self.groups.len()).flat_map(|group| (0..self.groups[group].len()).map(move |index| (group, index)));
        let get_member = |(group, index): Position| self.groups[group][index];
        let fits = |member: usize, position: Position| {
            let others = self.groups[position.0].iter().filter(|&&other| other != get_member(position));
            count_conflicts(self.members[member], others.map(|&other| self.members[other])) == (0, 0)
        };
        let shared: Vec<Position> =
            positions.clone().filter(|&position| self.group_counts[get_member(position)] > 1).collect();
        (0..self.members.len()).filter(|&member| self.group_counts[member] == 0).find_map(|unused| {
            positions.clone().rev().filter(|&first| fits(unused, first)).find_map(|first| {
                let second = shared.iter().find(|&&second| second.0 != first.0 && fits(get_member(first), second))?;
                Some((unused, first, *second))
            })
        })
    }
}
