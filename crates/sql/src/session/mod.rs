//! Runs the statements of one client.

mod command;
mod parameter_types;
mod settings;
mod views;

use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::datatypes::{DataType, SchemaRef};
use futures::TryFutureExt;
use parking_lot::Mutex;
use userseq_catalog::{CatalogState, DatasetId, IdempotencyKey};
use userseq_cluster::{Node, NodeConfig};
use userseq_engine::MemoryPool;
use userseq_model::{Error, ErrorCode, Namespace, Principal, Result, Sequence};
use userseq_runtime::Environment;
use userseq_service::{QueryService, SnapshotReader};

use self::command::Command;
use self::parameter_types::infer_parameter_types;
use self::settings::Settings;
pub use self::settings::is_effective_variable;
use crate::coordinator::Coordinator;
use crate::error::wrap_error;
use crate::execution::budget::Budget;
use crate::memory::connections::{ConnectionCharge, ConnectionMemory};
use crate::plan::QueryPlan;
use crate::plan::system_catalog::SystemCatalog;
use crate::scope::{DatasetScope, Scope};
use crate::slots::Slots;
use crate::{Rows, Statement};

/// The pauses before a query that found a partition unavailable starts again, with a newer snapshot and schema.
const RESTART_DELAYS: [Duration; 2] = [Duration::from_millis(200), Duration::from_millis(1000)];
/// The most bytes of rows that one stage may return, on a node with enough memory.
const MAX_OUTPUT_BYTES: u64 = 128 << 20;
const MIN_SLOT_COUNT: usize = 4;
/// After that, a statement uses the views and reports that its node knows, so that it needs no quorum.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
const PLAN_COLUMN: &str = "QUERY PLAN";
/// The pool of asyncpg sends this for each connection that it takes back.
const UNLOCK_STATEMENT: &str = "SELECT pg_advisory_unlock_all()";

/// What the sessions of one node share.
pub struct SqlService {
    pub(crate) environment: Environment,
    pub(crate) node: Node,
    pub(crate) max_output_bytes: usize,
    queries: Arc<QueryService>,
    /// These bound the threads that statements take on their coordinator, beside the scan threads.
    planning_slots: Slots,
    execution_slots: Slots,
    connection_memory: ConnectionMemory,
    max_idle_result_bytes: usize,
}

/// The variables of one client.
pub struct Session {
    service: Arc<SqlService>,
    settings: Mutex<Settings>,
    system_catalog: Arc<SystemCatalog>,
}

/// The result of a statement.
pub enum Outcome {
    /// That of a query.
    Rows(Rows),
    /// The command tag of another statement, such as `CREATE VIEW`.
    Done(&'static str),
    /// The command tag of a statement that concerns only the connection, and what the server has to do for it.
    Change(&'static str, ConnectionChange),
}

/// What a statement does to the transaction, the prepared statements and the cursors of a connection.
pub enum ConnectionChange {
    /// A transaction starts, or continues from a savepoint.
    StartTransaction,
    /// It ends, and so do its cursors.
    EndTransaction,
    /// Drops the prepared statement of this name, or all.
    Deallocate(Option<String>),
    /// Closes the cursor of this name, or all.
    Close(Option<String>),
    /// Drops all prepared statements and cursors.
    DiscardAll,
}

/// A plan, and the budget that keeps its memory reserved.
struct PlannedQuery {
    plan: Arc<QueryPlan>,
    reader: SnapshotReader,
    _budget: Arc<Budget>,
}

/// What a statement takes and returns.
#[derive(Clone, Default)]
pub struct Description {
    /// The type of each unbound parameter, if its use implies one.
    pub parameter_types: Vec<Option<DataType>>,
    /// The columns, if it returns rows.
    pub schema: Option<SchemaRef>,
}

impl SqlService {
    /// Creates the service of `node`, whose `config` must have a [`crate::FragmentLoader`].
    pub fn new(environment: Environment, node: Node, config: &NodeConfig, queries: Arc<QueryService>) -> Arc<Self> {
        let max_output_bytes = MAX_OUTPUT_BYTES.min(config.get_scan_byte_limit() / 8) as usize;
        let [planning_slots, execution_slots] =
            [(); 2].map(|()| Slots::new(MIN_SLOT_COUNT.max(config.thread_count / 4)));
        let pool_bytes = config.get_scan_byte_limit() as usize;
        let connection_memory = ConnectionMemory::new(node.query_memory_pool().clone(), pool_bytes / 8);
        Arc::new(Self {
            environment,
            node,
            max_output_bytes,
            queries,
            planning_slots,
            execution_slots,
            connection_memory,
            max_idle_result_bytes: pool_bytes / 4,
        })
    }

    /// Reserves memory that a connection of `principal` keeps between statements.
    pub fn charge_connection(&self, principal: &Principal, byte_count: usize) -> Result<ConnectionCharge> {
        self.connection_memory.create_charge(principal, byte_count)
    }

    /// The memory that the queries on this node share.
    pub fn query_memory_pool(&self) -> &MemoryPool {
        self.node.query_memory_pool()
    }

    /// The part of that memory which results may keep from other queries while their clients do not read them.
    pub fn max_idle_result_bytes(&self) -> usize {
        self.max_idle_result_bytes
    }

    /// Runs `job` in a planning slot of `principal`, under a budget of its own.
    async fn run_planning_job<T: Send + 'static>(
        &self,
        principal: &Principal,
        job: impl AsyncFnOnce(&Arc<Budget>) -> crate::error::Result<T> + Send + 'static,
    ) -> Result<T> {
        Coordinator::new(self, self.planning_slots.get_caller_slots(principal))?.run_job(job).await
    }

    /// Returns a session with the default variables.
    pub fn open_session(self: &Arc<Self>) -> Session {
        Session { service: self.clone(), settings: Mutex::default(), system_catalog: Arc::default() }
    }
}

impl Session {
    /// Sets a variable before the first statement. `RESET` returns to this value.
    pub fn set_variable(&self, name: &str, value: &str) -> Result<()> {
        self.settings.lock().set_initial_value(name, value)
    }

    /// Returns a variable, as `SHOW` does.
    pub fn get_variable(&self, name: &str) -> Result<String> {
        self.settings.lock().get_value(name).map(str::to_owned)
    }

    /// Returns the statements of `text`, or its first syntax error.
    pub async fn parse_statements(&self, principal: &Principal, text: String) -> Result<Vec<Statement>> {
        let parse = async move |_: &Arc<Budget>| Statement::parse_all(&text).map_err(wrap_error);
        self.run_with_timeout(self.service.run_planning_job(principal, parse)).await
    }

    /// Plans `statement` without running it.
    pub async fn describe_statement(&self, principal: &Principal, statement: &Statement) -> Result<Description> {
        self.run_with_timeout(self.describe_command(principal, statement)).await
    }

    async fn describe_command(&self, principal: &Principal, statement: &Statement) -> Result<Description> {
        let column_name = match self.classify_statement(principal, statement).await? {
            Command::Query => {
                let PlannedQuery { plan, _budget, .. } = self.plan_query(principal, statement).await?;
                let describe = async move |_: &Arc<Budget>| {
                    let parameter_types = infer_parameter_types(&plan.plan)?;
                    Ok(Description { parameter_types, schema: Some(plan.derive_schema()?) })
                };
                return self.service.run_planning_job(principal, describe).await;
            }
            Command::Explain => PLAN_COLUMN.to_owned(),
            Command::Show(name) => name,
            _ => return Ok(Description::default()),
        };
        Ok(Description { parameter_types: Vec::new(), schema: Some(Rows::from_lines(&column_name, []).schema) })
    }

    /// Runs `statement`. Dropping the future cancels it on every node.
    pub async fn run_statement(&self, principal: &Principal, statement: &Statement) -> Result<Outcome> {
        self.run_statement_once(principal, statement, None).await
    }

    /// Like [`Self::run_statement`], but of the statements with one `key`, only the first changes a view.
    pub async fn run_statement_once(
        &self,
        principal: &Principal,
        statement: &Statement,
        key: Option<IdempotencyKey>,
    ) -> Result<Outcome> {
        self.run_with_timeout(self.run_command(principal, statement, key)).await
    }

    /// Boxes `work` at once, or each caller's future would contain copies of it.
    fn run_with_timeout<T>(&self, work: impl Future<Output = Result<T>>) -> impl Future<Output = Result<T>> {
        let timeout = self.settings.lock().get_timeout();
        tokio::time::timeout(timeout, Box::pin(work)).unwrap_or_else(move |_| {
            Err(Error::new(ErrorCode::Timeout, format!("the statement exceeded its statement_timeout of {timeout:?}")))
        })
    }

    async fn classify_statement(&self, principal: &Principal, statement: &Statement) -> Result<Command> {
        if statement.is_query() {
            let is_unlock = statement.redact_constants() == UNLOCK_STATEMENT;
            return Ok(if is_unlock { Command::Acknowledge("SELECT 0") } else { Command::Query });
        }
        let statement = statement.clone();
        let classify = async move |_: &Arc<Budget>| Command::from_statement(&statement).map_err(wrap_error);
        self.service.run_planning_job(principal, classify).await
    }

    async fn run_command(
        &self,
        principal: &Principal,
        statement: &Statement,
        key: Option<IdempotencyKey>,
    ) -> Result<Outcome> {
        Ok(match self.classify_statement(principal, statement).await? {
            Command::Query => Outcome::Rows(self.run_query(principal, statement).await?),
            Command::Explain => {
                let PlannedQuery { plan, _budget, .. } = self.plan_query(principal, statement).await?;
                let explain = async move |budget: &Arc<Budget>| {
                    let stages = plan.split()?;
                    let stages = stages.iter().zip(1..).map(|(stage, number)| format!("Stage {number}: {stage}\n"));
                    Rows::from_lines(PLAN_COLUMN, String::from_iter(stages).lines()).with_charge(budget)
                };
                Outcome::Rows(self.service.run_planning_job(principal, explain).await?)
            }
            Command::Show(name) => Outcome::Rows(Rows::from_lines(&name, [self.get_variable(&name)?.as_str()])),
            Command::Set(name, value) => {
                self.settings.lock().set_value(&name, value.as_deref()).map(|()| Outcome::Done("SET"))?
            }
            Command::ResetAll => {
                self.settings.lock().reset_values();
                Outcome::Done("RESET")
            }
            Command::DiscardAll => {
                self.settings.lock().reset_values();
                Outcome::Change("DISCARD ALL", ConnectionChange::DiscardAll)
            }
            Command::Begin => {
                self.settings.lock().begin_transaction();
                Outcome::Change("BEGIN", ConnectionChange::StartTransaction)
            }
            Command::Commit => {
                self.settings.lock().commit_transaction();
                Outcome::Change("COMMIT", ConnectionChange::EndTransaction)
            }
            Command::Rollback => {
                self.settings.lock().roll_back_transaction();
                Outcome::Change("ROLLBACK", ConnectionChange::EndTransaction)
            }
            Command::CreateView { name, may_replace, definition } => {
                let name = self.service.node.catalog().get_state().resolve_name(principal, None, name);
                let namespace = Namespace::split_name(&principal.authorize_name(&name)?).1;
                let PlannedQuery { plan, _budget, .. } =
                    self.plan_in_namespace((principal, &namespace), statement).await?;
                if statement.reads_system_catalog() {
                    return Err(Error::invalid_request("a view cannot read pg_catalog or information_schema"));
                }
                self.service.create_view(principal, (name, may_replace), &definition, &plan.used_scope, key).await?;
                Outcome::Done("CREATE VIEW")
            }
            Command::DropView { name, may_be_absent } => self
                .service
                .drop_view(principal, (name, may_be_absent), key)
                .await
                .map(|()| Outcome::Done("DROP VIEW"))?,
            Command::Acknowledge(tag) => Outcome::Done(tag),
            Command::Change(tag, change) => Outcome::Change(tag, change),
        })
    }

    async fn run_query(&self, principal: &Principal, statement: &Statement) -> Result<Rows> {
        let mut restart_delays = RESTART_DELAYS.into_iter();
        loop {
            let (PlannedQuery { plan, reader, _budget }, coordinator) = (
                self.plan_query(principal, statement).await?,
                Coordinator::new(&self.service, self.service.execution_slots.get_caller_slots(principal))?,
            );
            let dataset_names = plan.used_scope.datasets.keys().cloned().collect();
            let execution = coordinator.run_query(statement, plan, &reader);
            match reader.run_statement(dataset_names, statement.redact_constants(), execution).await {
                Err(error) if error.code == ErrorCode::PartitionUnavailable => {
                    tokio::time::sleep(restart_delays.next().ok_or(error)?).await;
                }
                outcome => return outcome,
            }
        }
    }

    async fn plan_query(&self, principal: &Principal, statement: &Statement) -> Result<PlannedQuery> {
        self.plan_in_namespace((principal, &principal.get_namespace()), statement).await
    }

    /// A dataset, property, table or view may have been created a moment ago, so an error is confirmed against a snapshot
    /// with every acknowledged commit. So are views and reports, whose changes have no sequence that a client could await.
    async fn plan_in_namespace(&self, reader: (&Principal, &Namespace), statement: &Statement) -> Result<PlannedQuery> {
        let mut planned = match self.plan_in_snapshot(reader, statement).await {
            Err(error) if error.code == ErrorCode::InvalidRequest => {
                self.service.queries.wait_for_commits().await.map_err(|_| error)?;
                return self.plan_in_snapshot(reader, statement).await;
            }
            outcome => outcome?,
        };
        let scope = &mut Arc::get_mut(&mut planned.plan).expect("the plan is new").used_scope;
        if scope.views.is_empty() && scope.reports.is_empty() {
            return Ok(planned);
        }
        match tokio::time::timeout(CONFIRMATION_TIMEOUT, self.service.node.catalog().read_linearizable()).await {
            Ok(Ok(state)) if has_definitions(&state, reader.1, scope) => {}
            Ok(Ok(_)) => {
                drop(planned);
                self.service.queries.wait_for_commits().await?;
                return self.plan_in_snapshot(reader, statement).await;
            }
            _ => _ = scope.warnings.insert("no quorum confirmed that the views and reports are current".to_owned()),
        }
        Ok(planned)
    }

    async fn plan_in_snapshot(
        &self,
        (principal, namespace): (&Principal, &Namespace),
        statement: &Statement,
    ) -> Result<PlannedQuery> {
        let (settings, node) = (self.settings.lock().clone(), &self.service.node);
        let [snapshot, min_snapshot] = ["snapshot", "min_snapshot"].map(|name| settings.find_sequence(name));
        let reader = self.service.queries.open_snapshot(principal, snapshot, min_snapshot).await?;
        let (state, sequence) = (node.catalog().get_state(), reader.snapshot().sequence);
        let (now, time_zone) = (node.get_corrected_time(), settings.get_value("timezone")?.into());
        let (caller, statement, system_catalog) = (principal.clone(), statement.clone(), self.system_catalog.clone());
        let namespace = namespace.clone();
        let create_plan = async move |budget: &Arc<Budget>| {
            let scope = Scope { now, time_zone, ..list_names(&state, (&caller, &namespace), sequence) };
            Ok((QueryPlan::new(&statement, scope.into(), &system_catalog).await?, budget.clone()))
        };
        let (plan, budget) = self.service.run_planning_job(principal, create_plan).await?;
        Ok(PlannedQuery { plan: plan.into(), reader, _budget: budget })
    }
}

/// Returns whether `state` has the views and reports of `scope` unchanged.
fn has_definitions(state: &CatalogState, namespace: &Namespace, scope: &Scope) -> bool {
    let has_report = |((dataset_name, name), query_json): (&(String, String), &String)| {
        let mut reports = state.iter_reports(namespace, DatasetId(scope.datasets[dataset_name].id));
        reports.any(|(title, report)| title == name && report.query_json == *query_json)
    };
    scope.views.iter().all(|(name, view)| state.views.get(&namespace.qualify_name(name)) == Some(view))
        && scope.reports.iter().all(has_report)
}

/// Returns what `principal` may read in the snapshot `sequence`, by the names of its own `namespace` or one within that.
fn list_names(state: &CatalogState, (principal, namespace): (&Principal, &Namespace), sequence: Sequence) -> Scope {
    let mut scope = Scope { is_root: namespace.is_root(), ..Scope::default() };
    for dataset in state.iter_event_datasets() {
        let name = &dataset.name;
        if dataset.check_snapshot(sequence).is_err() || !principal.can_read_dataset(name, &dataset.schema) {
            continue;
        }
        let tables = state.list_tables_in(namespace, dataset.id, sequence).into_iter().filter_map(|table| {
            let storage = state.get_dataset_by_id(DatasetId(table.version.storage_id)).ok()?;
            Some((table.name.clone(), (table, Arc::new(storage.schema.clone()))))
        });
        let dataset_scope =
            DatasetScope { id: dataset.id.0, schema: dataset.schema.clone().into(), tables: tables.collect() };
        scope.datasets.insert(name.clone(), dataset_scope);
        let reports = state.iter_reports(namespace, dataset.id);
        scope
            .reports
            .extend(reports.map(|(title, report)| ((name.clone(), title.to_owned()), report.query_json.clone())));
    }
    let views = state.views.iter().filter(|(_, view)| views::covers_datasets(principal, view));
    let views = views.filter_map(|(name, view)| Some((namespace.find_local_name(name)?.to_owned(), view.clone())));
    scope.views = views.collect();
    scope
}
