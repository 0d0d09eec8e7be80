//! Flows, by naming the node of every user at every step.

use std::collections::BTreeSet;

use userseq_model::{FlowLink, FlowNode, FlowNodeKind, Flows};

/// `paths` has one entry per user.
pub fn compute_flows(paths: &[Vec<String>], depth: usize, label_count: usize) -> Flows {
    // A node is its step, its position in the step, its kind and its label.
    let find_node = |path: &Vec<String>, step: usize| {
        let Some(label) = path.get(step) else {
            return (step == path.len()).then_some((step, label_count + 1, FlowNodeKind::End, None));
        };
        let labels = paths.iter().filter_map(|path| path.get(step));
        let get_sort_key = |label| (-(labels.clone().filter(|other| *other == label).count() as i64), label);
        let rank = BTreeSet::from_iter(labels.clone().filter(|other| get_sort_key(*other) < get_sort_key(label))).len();
        Some(match rank < label_count {
            true => (step, rank, FlowNodeKind::Label, Some(label.clone())),
            false => (step, label_count, FlowNodeKind::Other, None),
        })
    };
    let user_nodes: Vec<Vec<_>> =
        paths.iter().map(|path| (0..=depth).filter_map(|step| find_node(path, step)).collect()).collect();
    let mut nodes = user_nodes.concat();
    nodes.sort_by_key(|node| (node.0, node.1));
    nodes.dedup();
    let count_users = |source: usize, target: usize| {
        user_nodes.iter().filter(|user| user.contains(&nodes[source]) && user.contains(&nodes[target])).count() as u64
    };
    let pairs = (0..nodes.len()).flat_map(|source| (0..nodes.len()).map(move |target| (source, target)));
    let links = pairs
        .filter(|(source, target)| nodes[*source].0 + 1 == nodes[*target].0)
        .map(|(source, target)| FlowLink { source, target, users: count_users(source, target) });
    let flow_nodes = nodes.iter().cloned().enumerate().map(|(index, (step, _, kind, label))| FlowNode {
        step,
        kind,
        label,
        users: count_users(index, index),
    });
    Flows { nodes: flow_nodes.collect(), links: links.filter(|link| link.users > 0).collect() }
}
