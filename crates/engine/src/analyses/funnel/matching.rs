//! Bipartite matching, grown one vertex at a time by augmenting paths. It gives steps distinct events, or events
//! distinct steps.

use std::ops::Range;

const NO_OWNER: u8 = u8::MAX;

/// Assigns distinct candidates, which are small indexes, to up to 64 vertices.
#[derive(Clone, Default)]
pub(super) struct Matching {
    candidates: Vec<usize>,
    /// The range of `candidates` of each vertex, and the candidate that it has now.
    vertices: Vec<(Range<usize>, usize)>,
    /// Per candidate: the vertex that has it.
    owners: Vec<u8>,
}

impl Matching {
    /// Removes all vertices. The candidates of the next ones must be below `candidate_count`.
    #[inline]
    pub fn reset(&mut self, candidate_count: usize) {
        self.vertices.drain(..).for_each(|(_, candidate)| self.owners[candidate] = NO_OWNER);
        self.candidates.clear();
        if self.owners.len() < candidate_count {
            self.owners.resize(candidate_count, NO_OWNER);
        }
    }

    /// Adds a vertex that accepts `candidates`, and returns true, if all vertices can then have distinct ones.
    #[inline]
    pub fn add_vertex(&mut self, candidates: impl Iterator<Item = usize>) -> bool {
        let start = self.candidates.len();
        self.candidates.extend(candidates);
        self.vertices.push((start..self.candidates.len(), 0));
        let is_assigned = self.assign_candidate(self.vertices.len() - 1, &mut 0);
        self.vertices.truncate(self.vertices.len() - usize::from(!is_assigned));
        is_assigned
    }

    pub fn iter_assigned_candidates(&self) -> impl Iterator<Item = usize> {
        self.vertices.iter().map(|(_, candidate)| *candidate)
    }

    /// Gives `vertex` a free candidate, or else one whose owner can move to another.
    fn assign_candidate(&mut self, vertex: usize, visited_vertices: &mut u64) -> bool {
        *visited_vertices |= 1 << vertex;
        let mut indexes = self.vertices[vertex].0.clone();
        let index = indexes.clone().find(|index| self.owners[self.candidates[*index]] == NO_OWNER).or_else(|| {
            indexes.find(|index| {
                let owner = self.owners[self.candidates[*index]];
                *visited_vertices >> owner & 1 == 0 && self.assign_candidate(owner.into(), visited_vertices)
            })
        });
        let Some(candidate) = index.map(|index| self.candidates[index]) else { return false };
        (self.vertices[vertex].1, self.owners[candidate]) = (candidate, vertex as u8);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_earlier_vertices_to_free_a_candidate() {
        let mut matching = Matching::default();
        let vertices: [&[usize]; 4] = [&[1, 2], &[2, 3], &[1], &[1, 3]];
        matching.reset(4);
        let are_added = vertices.map(|candidates| matching.add_vertex(candidates.iter().copied()));
        assert_eq!(are_added, [true, true, true, false]);
        assert!(matching.iter_assigned_candidates().eq([2, 3, 1]));
    }
}
