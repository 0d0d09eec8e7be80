//! The upward direction: heartbeats to the parent, which carry changed progress and the names of silent nodes.
//!
//! A node watches only its own children, and forwards only what changed. A report lost on the way is repeated by its
//! origin: at a change of leader, while publishing is stalled, and at long intervals otherwise.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use userseq_runtime::{Encoding, NodeId, Request};

use super::{avoid_parent, choose_parent, get_call_interval, get_topology};
use crate::context::Context;
use crate::{BootId, CatalogState, Progress};

/// Bounds the calls per child under load.
const MIN_SEND_INTERVAL: Duration = Duration::from_millis(20);
/// The longest pause between two heartbeats, in failure timeouts. It exceeds an epoch, whose report then replaces them.
const IDLE_HEARTBEAT_FRACTION: f64 = 0.55;
/// How long a parent waits for further reports after the first.
const LINGER_PER_MEMBER: Duration = Duration::from_millis(1);
const MAX_LINGER: Duration = Duration::from_millis(100);
/// An unchanged report is repeated after this many failure timeouts.
const REFRESH_FACTOR: u32 = 10;
/// A heartbeat counts as delivered if it is accepted within this many failure timeouts.
const LATE_DELIVERY_FACTOR: u32 = 3;

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Report {
    /// Orders the reports of one boot.
    number: u64,
    progress: Arc<Progress>,
}

/// The newest report of each boot.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct ReportTable(imbl::OrdMap<(NodeId, BootId), Report>);

impl ReportTable {
    /// Returns the progress of `node_id`, if it is up and its current boot has reported.
    pub fn get_progress(&self, state: &CatalogState, node_id: NodeId) -> Option<&Progress> {
        let member = state.members.get(&node_id).filter(|member| member.is_up())?;
        self.0.get(&(node_id, member.boot_id)).map(|report| &*report.progress)
    }

    pub fn insert(&mut self, boot: (NodeId, BootId), number: u64, progress: Arc<Progress>) {
        if self.0.get(&boot).is_none_or(|report| report.number < number) {
            self.0.insert(boot, Report { number, progress });
        }
    }

    fn merge(&mut self, other: Self) {
        for (boot, report) in other.0 {
            self.insert(boot, report.number, report.progress);
        }
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Findings {
    reports: ReportTable,
    suspects: BTreeSet<NodeId>,
}

#[derive(Serialize, Deserialize)]
struct Heartbeat {
    sender: NodeId,
    findings: Findings,
}

impl Request for Heartbeat {
    const SERVICE: &'static str = "catalog.heartbeat";
    const ENCODING: Encoding = Encoding::Compact;
    type Response = ();
}

/// When a child was last heard from or, before its first heartbeat, when it became a child.
#[derive(Clone, Copy)]
struct Contact {
    time: Instant,
    is_heartbeat: bool,
}

#[derive(Default)]
pub(crate) struct Reports {
    own: Mutex<Option<Report>>,
    outbox: Mutex<Findings>,
    send_request: Notify,
    last_contacts: Mutex<BTreeMap<NodeId, Contact>>,
    /// When a parent, or this node as the leader, last accepted this node's findings, or else when the node started.
    last_delivery_time: Mutex<Option<Instant>>,
    /// What has reached this node as the leader of its current term.
    pub table: watch::Sender<ReportTable>,
    /// The nodes that this node, as the leader, has yet to probe.
    pub suspects: watch::Sender<BTreeSet<NodeId>>,
}

impl Reports {
    pub fn set_progress(&self, progress: Progress) {
        let mut own = self.own.lock();
        if own.as_ref().is_none_or(|report| progress.differs_from(&report.progress)) {
            if own.as_ref().is_none_or(|report| progress.is_urgent_after(&report.progress)) {
                self.send_request.notify_one();
            }
            *own = Some(Report {
                number: own.as_ref().map_or(0, |report| report.number + 1),
                progress: Arc::new(progress),
            });
        }
    }

    fn enqueue(&self, findings: Findings) {
        if !findings.reports.0.is_empty() || !findings.suspects.is_empty() {
            let mut outbox = self.outbox.lock();
            outbox.reports.merge(findings.reports);
            outbox.suspects.extend(findings.suspects);
            self.send_request.notify_one();
        }
    }

    /// Returns the `children` that have been silent for `timeout`.
    fn find_silent_children(&self, children: &[NodeId], timeout: Duration) -> BTreeSet<NodeId> {
        let mut last_contacts = self.last_contacts.lock();
        let adoption = Contact { time: Instant::now(), is_heartbeat: false };
        let get_contact = |child: &NodeId| (*child, last_contacts.get(child).copied().unwrap_or(adoption));
        *last_contacts = children.iter().map(get_contact).collect();
        last_contacts.iter().filter(|(_, contact)| contact.time.elapsed() > timeout).map(|(child, _)| *child).collect()
    }

    /// Returns the children that have been heard from within `max_age`.
    pub fn list_live_children(&self, max_age: Duration) -> Vec<NodeId> {
        let is_live = |contact: &Contact| contact.is_heartbeat && contact.time.elapsed() < max_age;
        self.last_contacts.lock().iter().filter(|(_, contact)| is_live(contact)).map(|(child, _)| *child).collect()
    }

    /// Returns whether this node's findings have been accepted within `max_age`.
    pub fn is_delivering(&self, max_age: Duration) -> bool {
        self.last_delivery_time.lock().is_some_and(|time| time.elapsed() < max_age)
    }

    fn record_delivery(&self) {
        *self.last_delivery_time.lock() = Some(Instant::now());
    }

    /// Hands `findings` to this node's leader tasks.
    fn deliver(&self, state: &CatalogState, findings: Findings) {
        if !findings.reports.0.is_empty() {
            self.table.send_modify(|table| {
                table.merge(findings.reports);
                if table.0.len() > 2 * state.members.len() {
                    let current = table.clone().0.into_iter();
                    let is_current = |(node_id, boot_id): &(NodeId, BootId)| {
                        state.members.get(node_id).is_some_and(|member| member.boot_id == *boot_id)
                    };
                    table.0 = current.filter(|(boot, _)| is_current(boot)).collect();
                }
            });
        }
        if !findings.suspects.is_empty() {
            self.suspects.send_modify(|suspects| suspects.extend(findings.suspects));
        }
    }
}

pub(super) fn start(context: &Arc<Context>) {
    context.serve(|context, heartbeat: Heartbeat| async move {
        let reports = &context.tree.reports;
        let contact = Contact { time: Instant::now(), is_heartbeat: true };
        reports.last_contacts.lock().entry(heartbeat.sender).and_modify(|previous| *previous = contact);
        reports.enqueue(heartbeat.findings);
    });
    context.tree.reports.record_delivery();
    context.environment().spawn(send_heartbeats(context.clone()));
}

async fn send_heartbeats(context: Arc<Context>) {
    let (reports, failure_timeout) = (&context.tree.reports, context.config.failure_timeout);
    let mut term = context.feed.wait_until(|state| state.members.contains_key(&context.node_id)).await.position.term;
    let mut last_sent: Option<(u64, Instant)> = None;
    loop {
        let state = context.feed.get_state();
        if state.position.term != term {
            (term, last_sent) = (state.position.term, None);
            reports.table.send_replace(ReportTable::default());
        }
        let mut findings = std::mem::take(&mut *reports.outbox.lock());
        findings
            .suspects
            .extend(reports.find_silent_children(&get_topology(&context, &state).children, failure_timeout));
        let is_publishing = state.published.sequence < state.closed_sequence;
        let refresh_interval = failure_timeout * if is_publishing { 1 } else { REFRESH_FACTOR };
        if let Some(report) = reports.own.lock().clone()
            && last_sent.is_none_or(|(number, sent_at)| number != report.number || sent_at.elapsed() > refresh_interval)
        {
            last_sent = Some((report.number, Instant::now()));
            findings.reports.insert((context.node_id, context.boot_id), report.number, report.progress);
        }
        send_findings(&context, &state, findings).await;
        sleep(get_call_interval(&state, MIN_SEND_INTERVAL)).await;
        tokio::select! {
            biased;
            () = reports.send_request.notified() => {}
            () = sleep(failure_timeout.mul_f64(IDLE_HEARTBEAT_FRACTION)) => continue,
        }
        // The children finish an epoch at about the same time, and one call carries all their reports.
        if state.leader != Some(context.node_id) && !get_topology(&context, &state).children.is_empty() {
            sleep((LINGER_PER_MEMBER * state.members.len() as u32).min(MAX_LINGER)).await;
            reports.send_request.notified().now_or_never();
        }
    }
}

async fn send_findings(context: &Arc<Context>, state: &CatalogState, findings: Findings) {
    let reports = &context.tree.reports;
    if state.leader == Some(context.node_id) {
        reports.record_delivery();
        return reports.deliver(state, findings);
    }
    // A voter has no fallback: two voters would otherwise pass findings to each other forever. If it cannot reach
    // the leader, the failure detector declares it down, which moves its children.
    let is_voter = state.voters.contains(context.node_id);
    let leader = state.leader.and_then(|leader| state.get_peer(leader)).map(|peer| peer.address.clone());
    let parent = if is_voter { leader } else { choose_parent(context, state, &BTreeSet::new()) };
    if let Some(parent) = parent {
        // The call outlives the wait, so that a node whose parents are only slow does not count as cut off.
        let call = context.environment().spawn(send_heartbeat(context.clone(), parent.clone(), findings.clone()));
        if timeout(context.config.failure_timeout / 2, call).await == Ok(Ok(true)) {
            return;
        }
        avoid_parent(context, parent);
    }
    sleep(context.config.heartbeat_interval).await;
    reports.enqueue(findings);
}

/// Returns whether `parent` has accepted `findings`.
async fn send_heartbeat(context: Arc<Context>, parent: String, findings: Findings) -> bool {
    let heartbeat = Heartbeat { sender: context.node_id, findings };
    let timeout = context.config.failure_timeout * LATE_DELIVERY_FACTOR;
    let response = context.rpc.call_address(&parent, &heartbeat, timeout).await;
    response.inspect(|()| context.tree.reports.record_delivery()).is_ok()
}
