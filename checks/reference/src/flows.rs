//! The `flows` of a `paths` query, summed from the list of all paths.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use userseq_model::{FlowLink, FlowNode, FlowNodeKind, Flows, PathRow};

/// Returns the flows of `rows`, which hold the path of every user. Each step names at most `label_count` labels.
pub fn compute_flows(rows: &[PathRow], depth: usize, label_count: usize) -> Flows {
    let mut nodes: Vec<FlowNode> = Vec::new();
    let mut link_users: BTreeMap<(usize, usize), u64> = BTreeMap::new();
    // For each row, the index of its node at the previous step.
    let mut source_indexes: Vec<Option<usize>> = vec![None; rows.len()];
    for step in 0..=depth {
        let first_index = nodes.len();
        nodes.extend(list_nodes(rows, step, label_count));
        for (row, source_index) in rows.iter().zip(&mut source_indexes).filter(|(row, _)| step <= row.path.len()) {
            let is_node_of_row = |node: &FlowNode| match node.kind {
                FlowNodeKind::Label => node.label.as_ref() == row.path.get(step),
                FlowNodeKind::Other => step < row.path.len(),
                FlowNodeKind::End => step == row.path.len(),
            };
            let target = first_index + nodes[first_index..].iter().position(is_node_of_row).expect("a row has a node");
            if let Some(source) = source_index.replace(target) {
                *link_users.entry((source, target)).or_default() += row.users;
            }
        }
    }
    let links = link_users.into_iter().map(|((source, target), users)| FlowLink { source, target, users });
    Flows { nodes, links: links.collect() }
}

/// Returns the nodes of `step` that have users, in result order.
fn list_nodes(rows: &[PathRow], step: usize, label_count: usize) -> Vec<FlowNode> {
    let mut label_users: BTreeMap<&String, u64> = BTreeMap::new();
    for row in rows.iter().filter(|row| step < row.path.len()) {
        *label_users.entry(&row.path[step]).or_default() += row.users;
    }
    let create_node = |kind, label, users| FlowNode { step, kind, label, users };
    let mut nodes = Vec::from_iter(
        label_users.into_iter().map(|(label, users)| create_node(FlowNodeKind::Label, Some(label.clone()), users)),
    );
    // The sort is stable, so labels with equal users stay in bytewise order.
    nodes.sort_by_key(|node| Reverse(node.users));
    let other_users = nodes.drain(label_count.min(nodes.len())..).map(|node| node.users).sum();
    let end_users = rows.iter().filter(|row| row.path.len() == step).map(|row| row.users).sum();
    nodes
        .extend([create_node(FlowNodeKind::Other, None, other_users), create_node(FlowNodeKind::End, None, end_users)]);
    nodes.retain(|node| node.users > 0);
    nodes
}
