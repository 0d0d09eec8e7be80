//! Creates, lists, restores and drops views.
//!
//! A view runs with the rights of its reader. Whoever may read its datasets may create one, and only its owner or an
//! administrator of those datasets may change it.

use std::sync::Arc;

use userseq_catalog::{Dataset, PutView, View};
use userseq_model::{Error, ErrorCode, Principal, Result, Role};
use userseq_service::AUDIT_TARGET;

use super::SqlService;
use super::command::Command;
use crate::scope::Scope;

pub(super) fn covers_datasets(principal: &Principal, view: &View) -> bool {
    view.dataset_names.iter().all(|name| principal.authorize_filtered_access(name).is_ok())
}

impl SqlService {
    /// Stores `definition`, a `CREATE VIEW` statement that uses `scope`.
    pub(super) async fn create_view(
        &self,
        principal: &Principal,
        (name, may_replace): (String, bool),
        definition: &str,
        scope: &Scope,
    ) -> Result<()> {
        if scope.views.contains_key(&name) {
            return Err(Error::invalid_request(format!("view {name:?} would refer to itself")));
        }
        let stored_name = principal.authorize_name(&name)?;
        let replaced_version = self.find_own_view(principal, &stored_name).await?;
        if replaced_version.is_some() && !may_replace {
            return Err(Error::new(ErrorCode::Conflict, format!("view {name:?} exists; use CREATE OR REPLACE VIEW")));
        }
        let (state, namespace) = (self.node.catalog().get_state(), principal.get_namespace());
        let has_table = |dataset: &Dataset| {
            // A later table must not stop the owner of a view from replacing it.
            replaced_version.is_none() && state.find_current_table(dataset.id, &stored_name).is_some()
        };
        let mut datasets = state
            .iter_event_datasets()
            .filter(|dataset| namespace.is_root() || principal.can_read_dataset(&dataset.name, &dataset.schema));
        if datasets.any(|dataset| dataset.name == name || has_table(dataset)) {
            return Err(Error::new(ErrorCode::Conflict, format!("a dataset or table has the name {name:?}")));
        }
        let view = View {
            owner: principal.name.clone(),
            definition: definition.to_owned(),
            dataset_names: scope.datasets.keys().cloned().collect(),
            table_datasets: scope.table_datasets.clone(),
            version: self.environment.generate_random(),
        };
        state.check_view_quota(&stored_name, &view)?;
        self.put_view(principal, PutView { name: stored_name, replaced_version, view: Some(view.into()) }).await
    }

    /// Returns the views that read `dataset` and no dataset that `principal` may not. It must have no row filter.
    pub async fn list_views(&self, principal: &Principal, dataset: &str) -> Result<Vec<userseq_api::View>> {
        let state = self.node.catalog().read_linearizable().await?;
        state.get_dataset(dataset)?;
        let is_listed =
            |view: &View| view.dataset_names.iter().any(|name| name == dataset) && covers_datasets(principal, view);
        let views = state.views.iter().filter(|(_, view)| is_listed(view)).map(|(name, view)| userseq_api::View {
            name: name.clone(),
            owner: view.owner.clone(),
            definition: view.definition.clone(),
            datasets: view.dataset_names.clone(),
            table_datasets: view.table_datasets.clone(),
        });
        Ok(views.collect())
    }

    /// Stores `view` of `dataset` as it was listed, unless it exists. It is not planned, since it may read what is restored later.
    pub async fn restore_view(
        self: &Arc<Self>,
        principal: &Principal,
        dataset: &str,
        view: userseq_api::View,
    ) -> Result<()> {
        let userseq_api::View { name, owner, definition, datasets: dataset_names, table_datasets } = view;
        let session = self.open_session();
        let is_view = match &session.parse_statements(principal, definition.clone()).await?[..] {
            [statement] => {
                matches!(session.classify_statement(principal, statement).await?, Command::CreateView { .. })
                    && !statement.reads_system_catalog()
            }
            _ => false,
        };
        if !is_view || !dataset_names.iter().any(|name| name == dataset) {
            let message =
                format!("definition must be one CREATE VIEW statement, and datasets must include {dataset:?}");
            return Err(Error::invalid_request(message));
        }
        dataset_names.iter().try_for_each(|name| principal.authorize_dataset(Role::Read, name))?;
        let (name, state) = (principal.authorize_name(&name)?, self.node.catalog().read_linearizable().await?);
        match state.views.get(&name) {
            Some(stored_view) if stored_view.definition == definition => return Ok(()),
            Some(_) => return Err(Error::new(ErrorCode::Conflict, format!("another view has the name {name:?}"))),
            None => {}
        }
        let owner = if principal.role == Role::Admin { owner } else { principal.name.clone() };
        let view =
            View { owner, definition, dataset_names, table_datasets, version: self.environment.generate_random() };
        self.put_view(principal, PutView { name, replaced_version: None, view: Some(view.into()) }).await
    }

    pub(super) async fn drop_view(&self, principal: &Principal, name: String, may_be_absent: bool) -> Result<()> {
        let name = principal.get_namespace().qualify_name(&name);
        match self.find_own_view(principal, &name).await? {
            None if may_be_absent => Ok(()),
            None => Err(Error::new(ErrorCode::NotFound, format!("view {name:?} does not exist"))),
            replaced_version => self.put_view(principal, PutView { name, replaced_version, view: None }).await,
        }
    }

    async fn put_view(&self, principal: &Principal, command: PutView) -> Result<()> {
        let action = if command.view.is_some() { "CREATE VIEW" } else { "DROP VIEW" };
        tracing::info!(target: AUDIT_TARGET, caller = principal.name, action, view = command.name);
        Ok(self.node.catalog().propose(command).await?)
    }

    /// Returns the version of the view `name`, if it exists. Fails unless `principal` may change it.
    async fn find_own_view(&self, principal: &Principal, name: &str) -> Result<Option<u64>> {
        let state = self.node.catalog().read_linearizable().await?;
        let Some(view) = state.views.get(name) else { return Ok(None) };
        let is_administrator = principal.role == Role::Admin && principal.row_filter.is_empty();
        if view.owner != principal.name && !(is_administrator && covers_datasets(principal, view)) {
            return Err(Error::new(
                ErrorCode::Forbidden,
                format!("view {name:?} has another owner; choose another name"),
            ));
        }
        Ok(Some(view.version))
    }
}
