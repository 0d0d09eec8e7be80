//! The machines of a simulation and what can happen to each. A machine is named by its index.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use userseq_catalog::CatalogState;
use userseq_cluster::{Node, NodeConfig};
use userseq_model::{Error, ErrorCode, Principal, Result, Timestamp};
use userseq_runtime::NodeId;
use userseq_service::{QueryService, Services, SpoolFile, UploadSpool, WriteService};
use userseq_storage::MemoryDisk;

use crate::host::{Clock, HostFaults, SimulatedHost};
use crate::job::YieldingDisk;
use crate::scheduler::Scheduler;
use crate::{Crash, Network, Random, ScanCost};

pub(crate) const ZONE_COUNT: usize = 3;
/// The time after which a client gives up on a node, such as a paused one.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(20);

/// What a request can call on a running machine.
#[derive(Clone)]
pub(crate) struct Endpoint {
    pub node: Node,
    pub queries: Arc<QueryService>,
    pub writes: Arc<WriteService>,
    pub principal: Principal,
}

struct Machine {
    host: Arc<SimulatedHost>,
    /// The outcome of the current boot's [`Node::start`], once there is one.
    node: Arc<Mutex<Option<Result<Endpoint>>>>,
    faults: Arc<Mutex<HostFaults>>,
    /// Outlasts a killed process, but not a power loss.
    volatile_disk: MemoryDisk,
    is_decommissioned: bool,
    restart_counts: RestartCounts,
}

/// How often a machine has restarted.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct RestartCounts {
    pub total_count: usize,
    /// The restarts that lost the machine's memory.
    pub power_loss_count: usize,
}

/// The machines and their network. Cheap to clone.
#[derive(Clone)]
pub struct Cluster {
    /// The network between the machines.
    pub network: Network,
    /// The source of every random decision.
    pub random: Random,
    pub(crate) scheduler: Scheduler,
    pub(crate) clock: Clock,
    pub(crate) config: Arc<Mutex<NodeConfig>>,
    machines: Arc<Mutex<Vec<Machine>>>,
}

impl Cluster {
    pub(crate) fn new(scheduler: Scheduler, random: Random, config: NodeConfig) -> Self {
        let clock = Clock::start();
        let network = Network::new(scheduler.clone(), random.clone(), clock);
        Self { network, random, scheduler, clock, config: Arc::new(Mutex::new(config)), machines: Arc::default() }
    }

    /// Returns the address of machine `index`.
    pub(crate) fn format_address(index: usize) -> String {
        format!("n{index}:1")
    }

    /// Returns the machine at the address of the member `node_id`.
    pub fn find_machine(&self, node_id: NodeId) -> Option<usize> {
        let address = self.get_state().get_peer(node_id)?.address.clone();
        self.list_machines().into_iter().find(|index| Self::format_address(*index) == address)
    }

    /// Changes the settings of all later boots.
    pub fn configure(&self, change: impl FnOnce(&mut NodeConfig)) {
        change(&mut self.config.lock());
    }

    /// Boots a new machine with an empty disk, in zone `index % 3`, and returns its index.
    pub fn add_machine(&self) -> usize {
        let index = self.machines.lock().len();
        let machine = self.boot(index, (MemoryDisk::new(), MemoryDisk::new()), Arc::default(), index + 1);
        self.machines.lock().push(machine);
        index
    }

    /// Returns the machines that are not decommissioned, whether or not they are running.
    pub fn list_machines(&self) -> Vec<usize> {
        let machines = self.machines.lock();
        (0..machines.len()).filter(|index| !machines[*index].is_decommissioned).collect()
    }

    /// Switches a machine off for good.
    pub fn decommission(&self, index: usize) {
        self.crash(index, Crash::PowerLoss);
        self.machines.lock()[index].is_decommissioned = true;
    }

    /// Ends the machine's current boot, unless it has ended.
    pub fn crash(&self, index: usize, crash: Crash) {
        tracing::info!("{crash:?} of machine {index}");
        self.get_host(index).crash(crash);
    }

    /// Crashes the machine after `operation_count` more disk operations.
    pub fn crash_after(&self, index: usize, operation_count: u64, crash: Crash) {
        self.get_host(index).crash_after(operation_count, crash);
    }

    /// Returns whether the machine's current boot has ended.
    pub fn has_crashed(&self, index: usize) -> bool {
        self.get_host(index).get_crash().is_some()
    }

    /// Boots a machine again on what its crash left of its disk. A running one is killed first.
    pub fn restart(&self, index: usize) {
        let host = self.get_host(index);
        host.crash(Crash::Kill);
        let disk = match host.get_crash() {
            Some(Crash::PowerLoss) if self.random.draw_bool(0.5) => host.disk.lose_power(),
            Some(Crash::PowerLoss) => host.disk.lose_power_partially(|limit| self.random.draw(0..=limit)),
            _ => host.disk.restart(),
        };
        self.restart_with_disk(index, disk);
    }

    /// Boots a machine again on another disk. A running one is killed first.
    pub fn restart_with_disk(&self, index: usize, disk: MemoryDisk) {
        let (faults, machine_count) = {
            let machines = self.machines.lock();
            (machines[index].faults.clone(), machines.len())
        };
        self.get_host(index).crash(Crash::Kill);
        if !self.machines.lock()[index].is_decommissioned {
            tracing::info!("restart of machine {index}");
            let mut restart_counts = self.machines.lock()[index].restart_counts;
            restart_counts.total_count += 1;
            let volatile_disk = match self.get_host(index).get_crash() {
                Some(Crash::PowerLoss) => {
                    restart_counts.power_loss_count += 1;
                    MemoryDisk::new()
                }
                _ => self.machines.lock()[index].volatile_disk.restart(),
            };
            let machine = self.boot(index, (disk, volatile_disk), faults, machine_count);
            self.machines.lock()[index] = Machine { restart_counts, ..machine };
        }
    }

    /// Kills the node, and exchanges the files that its next boot finds in memory, as a move to another machine does.
    pub fn replace_volatile_disk(&self, index: usize, disk: MemoryDisk) -> MemoryDisk {
        self.crash(index, Crash::Kill);
        std::mem::replace(&mut self.machines.lock()[index].volatile_disk, disk).restart()
    }

    /// Stops or resumes the machine's tasks, as `SIGSTOP` and `SIGCONT` would.
    pub fn set_paused(&self, index: usize, is_paused: bool) {
        let host = self.get_host(index);
        host.set_paused(is_paused && host.get_crash().is_none());
    }

    /// Sets the error of the machine's wall clock, in microseconds.
    pub fn set_clock_offset(&self, index: usize, offset: i64) {
        let (faults, now) = (self.machines.lock()[index].faults.clone(), self.clock.get_time());
        let faults = &mut *faults.lock();
        faults.clock_offset = offset;
        if let Some(period) = faults.wrong_clock_periods.last_mut() {
            period.end = period.end.min(now);
        }
        faults.wrong_clock_periods.extend((offset != 0).then_some(now..Timestamp::MAX));
    }

    /// Delays each of the machine's blocking jobs by up to `max_delay`.
    pub fn set_job_delay(&self, index: usize, max_delay: Duration) {
        self.machines.lock()[index].faults.lock().max_job_delay = max_delay;
    }

    /// Makes the machine's scans take simulated time. A change applies from the next unit of a running scan.
    pub fn set_scan_cost(&self, index: usize, cost: ScanCost) {
        self.machines.lock()[index].faults.lock().scan_cost = Some(cost);
    }

    /// Returns the disk of the machine's current boot.
    pub fn get_disk(&self, index: usize) -> MemoryDisk {
        self.get_host(index).disk.clone()
    }

    /// Returns the machine's node, or the reason that none runs.
    pub fn get_node(&self, index: usize) -> Result<Node> {
        self.get_endpoint(index).map(|endpoint| endpoint.node)
    }

    fn get_endpoint(&self, index: usize) -> Result<Endpoint> {
        let node = self.machines.lock()[index].node.lock().clone();
        node.filter(|_| !self.has_crashed(index)).unwrap_or_else(|| Err(create_connection_error(index)))
    }

    /// Returns whether the machine needs a restart because its node failed to start or took itself out of service.
    pub fn has_failed(&self, index: usize) -> bool {
        let node = self.machines.lock()[index].node.lock().clone();
        node.is_some_and(|node| {
            node.map_or(true, |Endpoint { node, .. }| node.catalog().get_out_of_service_reason().is_some())
        })
    }

    /// Returns the newest catalog state that a running node has.
    pub fn get_state(&self) -> Arc<CatalogState> {
        let nodes = self.list_machines().into_iter().filter_map(|index| self.get_node(index).ok());
        nodes.map(|node| node.catalog().get_state()).max_by_key(|state| state.position).unwrap_or_default()
    }

    /// Runs `request` on a machine as an operator's command would. It fails if the machine crashes or does not answer.
    pub async fn call<T, F>(&self, index: usize, request: impl FnOnce(Node) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.call_services(index, |endpoint| request(endpoint.node)).await
    }

    /// Like [`Self::call`], for the request of a client.
    pub(crate) async fn call_services<T, F>(&self, index: usize, request: impl FnOnce(Endpoint) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let task = self.get_host(index).environment.spawn(request(self.get_endpoint(index)?)).abort_on_drop();
        match tokio::time::timeout(CLIENT_TIMEOUT, task).await {
            Ok(Ok(response)) => response,
            Ok(Err(_)) | Err(_) => Err(create_connection_error(index)),
        }
    }

    pub(crate) fn list_restart_counts(&self) -> Vec<RestartCounts> {
        self.machines.lock().iter().map(|machine| machine.restart_counts).collect()
    }

    pub(crate) fn list_wrong_clock_periods(&self) -> Vec<Range<Timestamp>> {
        self.machines.lock().iter().flat_map(|machine| machine.faults.lock().wrong_clock_periods.clone()).collect()
    }

    pub(crate) fn get_clock_offset(&self, index: usize) -> i64 {
        self.machines.lock()[index].faults.lock().clock_offset
    }

    /// Frees the machines, which refer to themselves through their tasks.
    pub(crate) fn shut_down(&self) {
        let machines = std::mem::take(&mut *self.machines.lock());
        machines.iter().for_each(|machine| machine.host.crash(Crash::Kill));
        self.network.disconnect_all();
    }

    fn get_host(&self, index: usize) -> Arc<SimulatedHost> {
        self.machines.lock()[index].host.clone()
    }

    fn boot(
        &self,
        index: usize,
        (disk, volatile_disk): (MemoryDisk, MemoryDisk),
        faults: Arc<Mutex<HostFaults>>,
        machine_count: usize,
    ) -> Machine {
        let (address, scheduler, random) = (Self::format_address(index), self.scheduler.clone(), self.random.clone());
        let host = SimulatedHost::boot(&address, disk.clone(), faults.clone(), scheduler, random, self.clock);
        let rpc = self.network.connect(&address, host.clone());
        let mut config = self.config.lock().clone();
        config.catalog.zone = format!("zone{}", index % ZONE_COUNT);
        config.catalog.volatile_disk = Some(Arc::new(YieldingDisk(volatile_disk.clone())));
        config.catalog.join = (0..machine_count).map(Self::format_address).collect();
        let node = Arc::<Mutex<Option<Result<Endpoint>>>>::default();
        let (node_slot, environment, disk) = (node.clone(), host.environment.clone(), Arc::new(YieldingDisk(disk)));
        let start = async move {
            let node = Node::start(config.clone(), rpc, disk.clone()).await?;
            let Services { queries, writes, .. } =
                Services::start(&environment, &node, &config, disk, Arc::new(FullSpool), None).await;
            Ok::<_, Error>(Endpoint { node, queries, writes, principal: Principal::for_loopback() })
        };
        host.environment.spawn(async move {
            let outcome = start.await;
            *node_slot.lock() = Some(outcome.inspect_err(|error| tracing::warn!("the node did not start: {error}")));
        });
        Machine {
            host,
            node,
            faults,
            volatile_disk,
            is_decommissioned: false,
            restart_counts: RestartCounts::default(),
        }
    }
}

/// Simulated clients send each body at once, so none moves to disk.
struct FullSpool;

impl UploadSpool for FullSpool {
    fn create_file(&self, _: u64) -> BoxFuture<'_, Option<SpoolFile>> {
        Box::pin(async { None })
    }
}

fn create_connection_error(index: usize) -> Error {
    Error::new(ErrorCode::Timeout, format!("machine {index} did not answer"))
}
