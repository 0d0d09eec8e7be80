//! The groups of principals, with their weights and limits for the scheduling of queries.

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode};

use super::{CatalogState, Proposal};
use crate::Rejection;

const MAX_GROUP_COUNT: usize = 256;
const MAX_MEMBER_COUNT: usize = 1000;
const MAX_NAME_BYTES: usize = 256;
const MAX_WEIGHT: u32 = 1000;

/// Principals whose queries share one weight and one set of limits.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// The names of tokens. One that ends in `*` matches every name with that prefix.
    pub members: Vec<String>,
    /// The share of the group on a busy cluster. A principal without a group has 1.
    pub weight: u32,
    /// The most queries that run at a time.
    pub max_running_queries: Option<u32>,
    /// The most queries that wait at a time.
    pub max_queued_queries: Option<u32>,
}

impl Group {
    fn validate(&self) -> Result<(), Error> {
        let refuse = |message| Err(Error::invalid_request(message));
        if !(1..=MAX_WEIGHT).contains(&self.weight) {
            return refuse(format!("weight is {}, expected 1 to {MAX_WEIGHT}", self.weight));
        }
        if self.max_running_queries == Some(0) {
            return refuse("max_running_queries is 0, expected at least 1".to_owned());
        }
        if !(1..=MAX_MEMBER_COUNT).contains(&self.members.len()) {
            return refuse(format!("members has {} names, expected 1 to {MAX_MEMBER_COUNT}", self.members.len()));
        }
        for member in &self.members {
            validate_name("member", member)?;
            if member.strip_suffix('*').unwrap_or(member).contains('*') {
                return refuse(format!("member {member:?} has a `*` before its end; only prefixes can be matched"));
            }
        }
        Ok(())
    }
}

fn validate_name(parameter: &str, name: &str) -> Result<(), Error> {
    if !(1..=MAX_NAME_BYTES).contains(&name.len()) {
        let message = format!("a {parameter} has {} bytes, expected 1 to {MAX_NAME_BYTES}", name.len());
        return Err(Error::invalid_request(message));
    }
    Ok(())
}

/// Creates or replaces a group, or with `None` deletes it if it exists.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ChangeGroup {
    /// The name of the group.
    pub name: String,
    /// Its new definition.
    pub group: Option<Group>,
}

impl Proposal for ChangeGroup {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        state.groups.remove(&self.name);
        let Some(group) = &self.group else { return Ok(()) };
        validate_name("group name", &self.name)?;
        group.validate()?;
        for (other_name, other) in &state.groups {
            if let Some(member) = other.members.iter().find(|member| group.members.contains(member)) {
                let message = format!("member {member:?} is already in group {other_name:?}");
                return Err(Error::new(ErrorCode::Conflict, message).into());
            }
        }
        if state.groups.len() >= MAX_GROUP_COUNT {
            return Err(Error::new(ErrorCode::TooLarge, format!("{MAX_GROUP_COUNT} groups exist already")).into());
        }
        state.groups.insert(self.name.clone(), group.clone());
        Ok(())
    }
}

impl CatalogState {
    /// Returns the group that names `principal_name`, or else the one with its longest prefix.
    pub fn find_group(&self, principal_name: &str) -> Option<(&String, &Group)> {
        let get_specificity = |member: &String| match member.strip_suffix('*') {
            Some(prefix) => principal_name.starts_with(prefix).then_some(prefix.len()),
            None => (member == principal_name).then_some(usize::MAX),
        };
        let matches = self.groups.iter().filter_map(|entry| {
            entry.1.members.iter().filter_map(get_specificity).max().map(|specificity| (specificity, entry))
        });
        matches.max_by_key(|(specificity, _)| *specificity).map(|(_, entry)| entry)
    }
}
