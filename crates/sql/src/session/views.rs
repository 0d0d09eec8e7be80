//! Creates, lists, restores and drops views.
//!
//! A view runs with the rights of its reader. Whoever may read its datasets may create one, and only its owner or an
//! administrator of those datasets may change it. A view of constants may serve any dataset, so it needs one of all.

use std::collections::BTreeMap;
use std::sync::Arc;

use userseq_catalog::{CatalogState, Dataset, IdempotencyKey, PutView, RequestedChange, View};
use userseq_model::{Error, ErrorCode, Namespace, Principal, Result, Role};
use userseq_service::AUDIT_TARGET;

use super::SqlService;
use super::command::Command;
use crate::relations::view_binding::create_binding;
use crate::scope::Scope;

pub(super) fn covers_datasets(principal: &Principal, view: &View) -> bool {
    view.dataset_names.iter().all(|name| principal.authorize_filtered_access(name).is_ok())
}

/// Returns whether a table that `principal` cannot see has the stored `name`. A new view must neither disclose nor hide it.
fn has_hidden_table(state: &CatalogState, principal: &Principal, name: &str) -> bool {
    let mut datasets = state.iter_event_datasets().filter(|it| !principal.can_read_dataset(&it.name, &it.schema));
    datasets.any(|dataset| state.find_current_table(dataset.id, name).is_some())
}

impl SqlService {
    /// Stores `definition`, a `CREATE VIEW` statement that uses `scope`.
    pub(super) async fn create_view(
        &self,
        principal: &Principal,
        (name, may_replace): (String, bool),
        definition: &str,
        scope: &Scope,
        key: Option<IdempotencyKey>,
    ) -> Result<()> {
        let stored_name = principal.authorize_name(&name)?;
        if scope.views.contains_key(Namespace::split_name(&stored_name).0) {
            return Err(Error::invalid_request(format!("view {name:?} would refer to itself")));
        }
        let state = self.node.catalog().read_linearizable().await?;
        if key.and_then(|key| state.find_request_sequence(key)).is_some() {
            return Ok(());
        }
        let replaced_view = state.views.get(&stored_name);
        replaced_view.map_or(Ok(()), |view| authorize_change(principal, &stored_name, view))?;
        if replaced_view.is_some() && !may_replace {
            return Err(Error::new(ErrorCode::Conflict, format!("view {name:?} exists; use CREATE OR REPLACE VIEW")));
        }
        let has_table = |dataset: &Dataset| {
            // A later table must not stop the owner of a view from replacing it.
            replaced_view.is_none() && state.find_current_table(dataset.id, &stored_name).is_some()
        };
        let mut datasets = state.iter_event_datasets().filter(|it| principal.can_read_dataset(&it.name, &it.schema));
        if datasets.any(|dataset| dataset.name == name || has_table(dataset)) {
            return Err(Error::new(ErrorCode::Conflict, format!("a dataset or table has the name {name:?}")));
        }
        let view = View {
            owner: replaced_view.map_or(&principal.name, |view| &view.owner).clone(),
            definition: definition.to_owned(),
            dataset_names: scope.datasets.keys().cloned().collect(),
            table_datasets: scope.table_datasets.clone(),
            binding: Some(create_binding(scope)),
            is_shadowable: replaced_view
                .map_or_else(|| has_hidden_table(&state, principal, &stored_name), |view| view.is_shadowable),
            version: self.environment.generate_random(),
        };
        state.check_view_quota(&stored_name, &view)?;
        let replaced_version = replaced_view.map(|view| view.version);
        self.put_view(principal, PutView { name: stored_name, replaced_version, view: Some(view.into()) }, key).await
    }

    /// Returns the views that read `dataset` and no dataset that `principal` may not, and the views of constants that those
    /// read. `principal` must have no row filter.
    pub async fn list_views(&self, principal: &Principal, dataset: &str) -> Result<Vec<userseq_api::View>> {
        let state = self.node.catalog().read_linearizable().await?;
        state.get_dataset(dataset)?;
        let is_listed =
            |view: &View| view.dataset_names.iter().any(|name| name == dataset) && covers_datasets(principal, view);
        let mut pending = Vec::from_iter(state.views.iter().filter(|(_, view)| is_listed(view)));
        let mut constant_views = Vec::from_iter(state.views.iter().filter(|(_, view)| view.dataset_names.is_empty()));
        let mut views = BTreeMap::new();
        while let Some((name, view)) = pending.pop() {
            pending.extend(constant_views.extract_if(.., |(inner_name, _)| view.may_read_view(name, inner_name)));
            views.insert(name, view);
        }
        let views = views.into_iter().map(|(name, view)| userseq_api::View {
            name: name.clone(),
            owner: view.owner.clone(),
            definition: view.definition.clone(),
            datasets: view.dataset_names.clone(),
            table_datasets: view.table_datasets.clone(),
            binding: view.binding.clone(),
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
        let userseq_api::View { name, owner, definition, datasets: dataset_names, table_datasets, binding } = view;
        let session = self.open_session();
        let is_view = match &session.parse_statements(principal, definition.clone()).await?[..] {
            [statement] => {
                matches!(session.classify_statement(principal, statement).await?, Command::CreateView { .. })
                    && !statement.reads_system_catalog()
            }
            _ => false,
        };
        if !is_view || !(dataset_names.is_empty() || dataset_names.iter().any(|name| name == dataset)) {
            let message = format!(
                "definition must be one CREATE VIEW statement, and datasets must be empty or include {dataset:?}"
            );
            return Err(Error::invalid_request(message));
        }
        dataset_names.iter().try_for_each(|name| principal.authorize_dataset(Role::Read, name))?;
        let (name, state) = (principal.authorize_name(&name)?, self.node.catalog().read_linearizable().await?);
        match state.views.get(&name) {
            // A view of release 0.5.0 has no binding.
            Some(stored_view)
                if stored_view.definition == definition && (binding.is_none() || stored_view.binding == binding) =>
            {
                return Ok(());
            }
            Some(_) => return Err(Error::new(ErrorCode::Conflict, format!("another view has the name {name:?}"))),
            None => {}
        }
        // In the name of its former owner, it could supply the rows of a view of other datasets.
        let mut other_views = state.views.iter().filter(|(_, other)| !covers_datasets(principal, other));
        let keeps_owner = principal.role == Role::Admin
            && !other_views.any(|(other_name, other)| other.may_read_view(other_name, &name));
        let view = View {
            owner: if keeps_owner { owner } else { principal.name.clone() },
            definition,
            dataset_names,
            table_datasets,
            binding,
            is_shadowable: has_hidden_table(&state, principal, &name),
            version: self.environment.generate_random(),
        };
        self.put_view(principal, PutView { name, replaced_version: None, view: Some(view.into()) }, None).await
    }

    pub(super) async fn drop_view(
        &self,
        principal: &Principal,
        (name, may_be_absent): (String, bool),
        key: Option<IdempotencyKey>,
    ) -> Result<()> {
        let state = self.node.catalog().read_linearizable().await?;
        let name = principal.get_namespace().qualify_name(&state.resolve_name(principal, None, name));
        let outcome = match state
            .views
            .get(&name)
            .filter(|view| view.owner == principal.name || covers_datasets(principal, view))
        {
            // With a key, this outcome is recorded, so that a late copy drops no later view.
            None => {
                let error = Error::new(ErrorCode::NotFound, format!("view {name:?} does not exist"));
                self.node.apply_once(key, Err(error)).await.map(drop)
            }
            Some(view) => {
                authorize_change(principal, &name, view)?;
                self.put_view(principal, PutView { name, replaced_version: Some(view.version), view: None }, key).await
            }
        };
        outcome.or_else(|error| if may_be_absent && error.code == ErrorCode::NotFound { Ok(()) } else { Err(error) })
    }

    async fn put_view(&self, principal: &Principal, command: PutView, key: Option<IdempotencyKey>) -> Result<()> {
        let action = if command.view.is_some() { "CREATE VIEW" } else { "DROP VIEW" };
        tracing::info!(target: AUDIT_TARGET, caller = principal.name, action, view = command.name);
        self.node.apply_once(key, Ok(RequestedChange::PutView(command))).await.map(drop)
    }
}

fn authorize_change(principal: &Principal, name: &str, view: &View) -> Result<()> {
    let is_administrator = principal.role == Role::Admin
        && principal.row_filter.is_empty()
        && (principal.datasets.is_empty() || !view.dataset_names.is_empty() && covers_datasets(principal, view));
    if view.owner != principal.name && !is_administrator {
        return Err(Error::new(ErrorCode::Forbidden, format!("view {name:?} has another owner; choose another name")));
    }
    Ok(())
}
