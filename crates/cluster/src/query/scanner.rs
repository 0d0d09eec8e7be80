//! The leaves of the query tree: scans of this node's own replicas.
//!
//! Cancellation: dropping the future of a scan stops the engine. The scan keeps its slot until the engine has returned.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use userseq_catalog::DatasetId;
use userseq_engine::{
    Engine, MemoryPool, Partial, PoolUsage, ProgramRequest, ProjectionState, ScanControl, ScanError, ScanRequest,
    intersect_inputs,
};
use userseq_model::{CriticalPath, Error, ErrorCode, HashRange, Schema, Sequence, coalesce_ranges, intersect_ranges};
use userseq_runtime::{Environment, JobPriority};
use userseq_storage::Snapshot;

use super::helping::{FinishedScan, Offer, ScanHistory};
use super::plan::{Share, list_stored_ranges};
use super::protocol::{Aggregate, Cost, Failure, Round, ScanRecord, ShortenScan, Work};
use super::scan_slots::{MAX_RUNNING_SCANS, Priority, ScanSlots, Slot};
use super::scan_table::{ListedScan, ScanTable};
use super::tables::TableReader;
use crate::context::Context;
use crate::replica::Replicas;

/// A snapshot is published once a majority has applied it, so the remaining replica is often slightly behind.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(300);
/// A scan waits up to this much longer, as the scans of this node fill its cores. A load or an expiry then takes seconds to
/// apply, and the other replicas would have to read the share from disk. After that has been in vain, scans do not wait
/// longer until one has found its snapshot.
const BUSY_CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);

/// The output of a scan is kept for a later round for one to two such periods.
const OUTPUT_IDLE_PERIOD: Duration = Duration::from_secs(10);
const LOAD_REPORT_INTERVAL: Duration = Duration::from_millis(250);

type Sources = Arc<[(Snapshot, HashRange)]>;

pub(super) struct Scanner {
    context: Arc<Context>,
    replicas: Arc<Replicas>,
    engine: Arc<Engine>,
    slots: Arc<ScanSlots>,
    tables: Arc<TableReader>,
    scans: ScanTable,
    history: Mutex<ScanHistory>,
    is_behind: AtomicBool,
    /// Half is divided among the scan slots. The other half goes to one scan at a time that outgrew its share.
    memory_bytes: usize,
    large_scan_slot: Arc<Semaphore>,
}

impl Scanner {
    pub fn new(context: &Arc<Context>, replicas: Arc<Replicas>) -> Self {
        let memory_bytes = context.config.get_scan_byte_limit() as usize;
        let engine = Engine::new(context.config.thread_count).with_memory_limit(memory_bytes);
        engine.memory_pool().limit_to_free_memory(context.settings().read_free_bytes);
        let engine = Arc::new(engine.with_program_loader(context.config.program_loader.clone()));
        replicas.projection_builder.set_engine(context, &engine);
        context.environment().spawn(evict_idle_outputs(Arc::clone(&engine)));
        if context.config.thread_count > 0 {
            context.environment().spawn(report_load(context.environment().clone()));
        }
        Self {
            context: Arc::clone(context),
            tables: TableReader::start(context, replicas.clone(), engine.memory_pool().clone()),
            replicas,
            engine,
            slots: ScanSlots::new(),
            scans: ScanTable::default(),
            history: Mutex::default(),
            is_behind: false.into(),
            memory_bytes,
            large_scan_slot: Arc::new(Semaphore::new(1)),
        }
    }

    pub fn memory_pool(&self) -> &MemoryPool {
        self.engine.memory_pool()
    }

    pub fn count_running_scans(&self) -> usize {
        self.slots.count_running_scans()
    }

    /// Returns offers to take over users of `ranges` for `round`, unless this node has an earlier scan to do. It offers
    /// users that it has not cached only while it has no scan at all, so their extra cost comes from idle time.
    pub fn list_offers(&self, round: &Round, ranges: &[HashRange]) -> Vec<Offer> {
        if self.slots.count_scans_until(&self.slots.get_scan_order(round.order)) > 0 {
            return Vec::new();
        }
        let has_projection = self.history.lock().has_projection(round.order.time);
        let cached_ranges = match has_projection {
            true => self.engine.list_projected_ranges(round.dataset_id.0),
            false => self.replicas.warm_up_requests.get_warm_ranges(round.dataset_id),
        };
        let placement = &self.context.catalog.get_state().placement;
        let stored_ranges = intersect_ranges(ranges, &list_stored_ranges(placement, self.context.node_id()));
        let warm_ranges = intersect_ranges(&stored_ranges, &cached_ranges);
        let offers_more = self.slots.count_running_scans() == 0 && warm_ranges != stored_ranges;
        let cold_ranges = if offers_more { stored_ranges } else { Vec::new() };
        self.history.lock().list_offers(round.order.time, warm_ranges, cold_ranges)
    }

    /// Returns the hashes that the scan has given up.
    pub fn shorten_scan(&self, ShortenScan { scan_id, offers }: &ShortenScan) -> Vec<HashRange> {
        let estimate_seconds = |control: &ScanControl| {
            let is_oldest = self.slots.count_scans_until(control.get_order()) <= 1;
            Some(control.get_pool_usage().service_time.as_secs_f64()).filter(|seconds| is_oldest && *seconds > 0.0)
        };
        let mut releases = offers.iter().map(|offer| self.scans.shorten_scan(*scan_id, offer, estimate_seconds));
        releases.find(|ranges| !ranges.is_empty()).unwrap_or_default()
    }

    /// Returns whether the cache is too small for the data that scans use.
    fn has_cache_pressure(&self) -> bool {
        let statistics = self.context.settings().store.column_cache.get_statistics();
        self.history.lock().has_cache_pressure(statistics)
    }

    /// Scans `share`, or refuses unless this node holds exactly the round's snapshot of all of it.
    pub async fn scan(&self, round: &Round, scan_id: u64, share: Share) -> Result<Aggregate, Failure> {
        // If the late node hangs, its queries soon fill the admission slots, and this one becomes idle.
        if round.priority == Priority::Hedge && self.count_running_scans() > 0 && !self.history.lock().has_cold_budget()
        {
            return Err(Failure::Node(Error::new(
                ErrorCode::Overloaded,
                "the node's hedges have read too much from disk",
            )));
        }
        let (start, ranges) = (Instant::now(), &share.ranges);
        let mut listed = self.scans.add_scan(scan_id, ranges);
        // The node may learn of an override while it waits for the snapshot.
        let check_history =
            || self.context.catalog.get_state().check_override_id(round.override_id).map_err(Failure::Node);
        check_history()?;
        let (work, mut sources) = self.pin_work(round, ranges).await?;
        check_history()?;
        let round = &Round { work, ..round.clone() };
        let snapshot_time = start.elapsed();
        let slot = self
            .slots
            .acquire_slot(round.priority, self.slots.get_scan_order(round.order))
            .await
            .map_err(Failure::Node)?;
        let slot_time = start.elapsed() - snapshot_time;
        let outcome = self.run_within_budget(round, &mut listed, &mut sources, slot).await;
        let (partial, cpu_seconds, usage) = outcome.map_err(|error| self.handle_scan_error(round, ranges, error))?;
        let mut critical_path = CriticalPath {
            node: self.context.rpc.address().to_owned(),
            snapshot_seconds: snapshot_time.as_secs_f64(),
            queue_seconds: (slot_time + usage.queue_time).as_secs_f64(),
            disk_seconds: usage.disk_time.as_secs_f64(),
            ..CriticalPath::default()
        };
        critical_path.scan_seconds = critical_path.get_remaining_seconds(start.elapsed());
        let projection_state = listed.get_projection_state();
        tracing::debug!(
            query = round.work.as_analysis().map(ScanRequest::get_log_id),
            ?critical_path,
            cpu_seconds,
            priority = ?round.priority,
            share.is_temporary,
            hash_fraction = share.sum_widths() as f64 / HashRange::FULL.width() as f64,
            kept_fraction = sources.iter().map(|(_, range)| range.width() as f64).sum::<f64>() / share.sum_widths() as f64,
            ?projection_state,
            "scanned"
        );
        let ranges = coalesce_ranges(sources.iter().map(|(_, range)| *range).collect());
        if ranges.is_empty() {
            return Ok(Aggregate { partial, ranges, cost: Cost { critical_path, ..Cost::default() } });
        }
        let has_missed_cache = !usage.disk_time.is_zero();
        // The pool does not time the scans of an engine without threads.
        let seconds = match usage.service_time.is_zero() {
            true => critical_path.scan_seconds,
            false => usage.service_time.as_secs_f64(),
        };
        // Moving a share away from a node that is merely cold would make its neighbours cold.
        let passing_disk_seconds = if self.has_cache_pressure() { 0.0 } else { critical_path.disk_seconds };
        // The time of a program says nothing about that of an analysis.
        let is_first_round = round.priority == Priority::FirstRound && round.work.as_analysis().is_some();
        // A node would look slow for lacking the projections of a wider share, which would then move on to the next.
        let shows_speed =
            is_first_round && !share.is_temporary && projection_state != Some(ProjectionState::Incomplete);
        let busy_seconds = if shows_speed { seconds - passing_disk_seconds } else { 0.0 };
        let warm_ranges = (is_first_round && share.is_divisible && !share.is_temporary)
            .then(|| self.replicas.warm_up_requests.record_scan(round.dataset_id, &share.ranges, has_missed_cache))
            .flatten();
        if round.priority.is_foreign() && has_missed_cache {
            self.history.lock().charge_cold_scan(seconds);
        }
        let share = Share { node_id: self.context.node_id(), ranges: Vec::clone(&ranges), ..share };
        if round.priority == Priority::FirstRound && share.is_divisible {
            self.history.lock().add_scan(FinishedScan {
                order_time: round.order.time,
                width: share.sum_widths(),
                seconds,
                disk_seconds: critical_path.disk_seconds,
                end_time: Instant::now(),
                has_projection: projection_state.is_some(),
            });
        }
        let wait_seconds = critical_path.snapshot_seconds + critical_path.queue_seconds;
        let scans = vec![ScanRecord { share, busy_seconds, wait_seconds, warm_ranges }];
        let cost = Cost { cpu_seconds, scans, critical_path, ..Cost::default() };
        Ok(Aggregate { partial, ranges, cost })
    }

    /// Like [`Self::run_engine`], but starts a scan again if it exceeds its budget, or if an analysis finds the memory
    /// pool full: with the large budget once that is free, and then on one thread.
    async fn run_within_budget(
        &self,
        round: &Round,
        listed: &mut ListedScan<'_>,
        sources: &mut Sources,
        slot: Slot,
    ) -> Result<(Partial, f64, PoolUsage), ScanError> {
        let (large_budget, large_scan_slot) = (self.memory_bytes / 2, Arc::clone(&self.large_scan_slot));
        // All attempts share the permit of the large budget.
        let (large_permit, was_slot_taken) = (Arc::new(OnceLock::new()), Arc::new(AtomicBool::new(false)));
        let (extension_permit, is_slot_taken) = (Arc::clone(&large_permit), Arc::clone(&was_slot_taken));
        let control = ScanControl::with_extension(large_budget / MAX_RUNNING_SCANS, move || {
            let permit = large_scan_slot.try_acquire_owned();
            is_slot_taken.store(permit.is_err(), Ordering::Relaxed);
            extension_permit.set(permit.ok()?).ok()?;
            Some((large_budget, extension_permit))
        });
        let mut outcome = self.run_engine(round, listed, sources, control, slot).await;
        let is_pool_full = |outcome: &Result<_, ScanError>| {
            round.work.as_analysis().is_some()
                && matches!(outcome, Err(ScanError::Query(error)) if error.code == ErrorCode::Overloaded)
        };
        // The scan that holds the large budget is the likeliest to have filled the pool.
        let awaits_large_scan = is_pool_full(&outcome) && large_permit.get().is_none();
        if awaits_large_scan || (outcome.is_err() && was_slot_taken.load(Ordering::Relaxed)) {
            let permit = Arc::clone(&self.large_scan_slot).acquire_owned().await;
            large_permit.get_or_init(|| permit.expect("the semaphore is never closed"));
            outcome =
                self.run_engine(round, listed, sources, ScanControl::new(large_budget), large_permit.clone()).await;
        }
        // Each thread has its own groups and its own buffers for a bot, so one thread may fit where several do not.
        let is_too_large = matches!(&outcome, Err(ScanError::Query(error)) if error.code == ErrorCode::TooLarge);
        // A sequential scan also holds the derived values of only the runs that it is reading.
        let needs_less_memory = || {
            self.context.config.thread_count > 1
                || round.work.as_analysis().is_some_and(ScanRequest::has_derived_fields)
        };
        if (is_too_large || is_pool_full(&outcome)) && large_permit.get().is_some() && needs_less_memory() {
            let control = ScanControl::new(large_budget).with_sequential_tasks();
            outcome = self.run_engine(round, listed, sources, control, large_permit).await;
        }
        outcome
    }

    /// Returns the work of `round` with all that it reads besides the returned snapshots of the round's dataset.
    async fn pin_work(&self, round: &Round, ranges: &[HashRange]) -> Result<(Work, Sources), Failure> {
        match &round.work {
            Work::Analysis(request) => {
                let sources = self.pin_sources(round.dataset_id, request.schema(), round.sequence, ranges).await?;
                let request = Arc::new(request.with_dataset_id(round.dataset_id.0));
                let request = self.tables.add_rows(&request, round.sequence, &sources, CATCH_UP_TIMEOUT).await?;
                Ok((Work::Analysis(request), sources.into()))
            }
            Work::Program { request, .. } => {
                let mut sources = Vec::new();
                for (storage_id, schema) in &request.sources {
                    self.tables.check_losses(DatasetId(*storage_id))?;
                    sources.push(self.pin_sources(DatasetId(*storage_id), schema, round.sequence, ranges).await?);
                }
                let first_sources = sources[0].as_slice().into();
                Ok((Work::Program { request: request.clone(), sources: sources.into() }, first_sources))
            }
        }
    }

    /// Combines the outputs in `partial`, the merged replies of this node's children.
    pub async fn reduce_outputs(&self, request: Arc<ProgramRequest>, partial: Partial) -> Result<Partial, Error> {
        let engine = Arc::clone(&self.engine);
        Ok(self.context.environment().run_blocking(move || engine.reduce_outputs(&request, partial)).await?)
    }

    /// Refuses runs that the types of the request cannot read. The coordinator then restarts with the wider types.
    async fn pin_sources(
        &self,
        dataset_id: DatasetId,
        schema: &Schema,
        sequence: Sequence,
        ranges: &[HashRange],
    ) -> Result<Vec<(Snapshot, HashRange)>, Failure> {
        let (mut sources, load) = (Vec::new(), 1.0 - self.context.environment().get_transfer_share());
        let busy_timeout = if self.is_behind.load(Ordering::Relaxed) { Duration::ZERO } else { BUSY_CATCH_UP_TIMEOUT };
        let (timeout, start) = (CATCH_UP_TIMEOUT + busy_timeout.mul_f64(load), Instant::now());
        for &range in ranges {
            let snapshots = self.replicas.get_snapshots(dataset_id, range, sequence, timeout).await;
            if snapshots.is_err() && start.elapsed() >= timeout {
                self.is_behind.store(true, Ordering::Relaxed);
            }
            sources.extend(snapshots.map_err(Failure::from_unavailable_node)?);
        }
        self.is_behind.store(false, Ordering::Relaxed);
        if let Some(property) = sources.iter().find_map(|(snapshot, _)| snapshot.find_widened_property(schema)) {
            let message = format!("property {:?} was widened after the query began", property.name);
            return Err(Failure::from_unavailable_node(message));
        }
        Ok(sources)
    }

    /// Returns the partial result, its CPU seconds and its use of the scan threads. Leaves in `sources` those that the
    /// scan has kept.
    async fn run_engine(
        &self,
        round: &Round,
        listed: &mut ListedScan<'_>,
        sources: &mut Sources,
        control: ScanControl,
        slot: impl Send + 'static,
    ) -> Result<(Partial, f64, PoolUsage), ScanError> {
        let control =
            control.with_order(self.slots.get_scan_order(round.order)).with_foreign_users(round.priority.is_foreign());
        if let Some(kept_ranges) = listed.start(&control) {
            *sources = intersect_inputs(sources, &kept_ranges).into();
        }
        if sources.is_empty() {
            return Ok(Default::default());
        }
        let own_control = control.clone();
        let (engine, work, inputs) = (Arc::clone(&self.engine), round.work.clone(), Arc::clone(sources));
        let job = move || {
            let _slot = slot;
            let outcome = match work {
                Work::Analysis(request) => engine.scan(&request, &inputs, &control),
                Work::Program { request, sources } => engine.run_program(&request, &inputs, sources, &control),
            };
            outcome.map(|partial| (partial, control.cpu_seconds(), control.get_pool_usage()))
        };
        let outcome = self.context.environment().run_blocking_at(JobPriority::Scan, job).await;
        *sources = own_control.list_kept_inputs(sources).into();
        outcome
    }

    fn handle_scan_error(&self, round: &Round, ranges: &[HashRange], error: ScanError) -> Failure {
        match error {
            // A panic may depend on how this replica's runs are laid out.
            ScanError::Query(error) if error.code == ErrorCode::Internal => Failure::Node(error),
            ScanError::Query(error) if error.code == ErrorCode::Overloaded => Failure::Node(error),
            ScanError::Query(error) => Failure::Final(error),
            ScanError::Storage(error) => {
                tracing::warn!(dataset_id = %round.dataset_id, %error, "a scan could not read a replica");
                if error.is_corruption() {
                    ranges.iter().for_each(|&range| self.replicas.report_corruption(round.dataset_id, range));
                }
                Failure::from_unavailable_node(error)
            }
            ScanError::Cancelled => Failure::Node(Error::new(ErrorCode::Internal, error.to_string())),
        }
    }
}

async fn report_load(environment: Environment) {
    loop {
        environment.sleep_until_tick(LOAD_REPORT_INTERVAL).await;
        let usage = userseq_engine::take_scan_thread_usage();
        environment.record_scans(usage.service_time, usage.disk_time);
    }
}

async fn evict_idle_outputs(engine: Arc<Engine>) {
    loop {
        tokio::time::sleep(OUTPUT_IDLE_PERIOD).await;
        engine.evict_idle_outputs();
    }
}
